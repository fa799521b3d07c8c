package pay.tessaly.money.reconcile;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** An exact signed total for each currency. Adding to one allocates nothing until it passes 63 bits. */
public final class Sums implements Encodable {
    private static final class Sum {
        long low;
        BigInteger rest = BigInteger.ZERO;
    }

    private final Map<String, Sum> byCurrency = new HashMap<>();

    public void add(String currency, long amount) {
        Sum sum = sumOf(currency);
        if (Math.abs(sum.low) > Long.MAX_VALUE / 2) {
            sum.rest = sum.rest.add(BigInteger.valueOf(sum.low));
            sum.low = 0;
        }
        sum.low += amount;
    }

    public void add(String currency, BigInteger amount) {
        Sum sum = sumOf(currency);
        sum.rest = sum.rest.add(amount);
    }

    public void add(Sums other) {
        other.currencies().forEach(currency -> add(currency, other.of(currency)));
    }

    private Sum sumOf(String currency) {
        return byCurrency.computeIfAbsent(currency, _ -> new Sum());
    }

    public BigInteger of(String currency) {
        Sum sum = byCurrency.get(currency);
        return sum == null ? BigInteger.ZERO : sum.rest.add(BigInteger.valueOf(sum.low));
    }

    public List<String> currencies() {
        return byCurrency.keySet().stream().sorted().toList();
    }

    @Override
    public void write(Encoder out) {
        out.list(
                currencies(),
                (currency, to) -> to.text(currency).bytes(of(currency).toByteArray()));
    }

    public static Sums read(Decoder in) {
        Sums sums = new Sums();
        for (int left = in.count(); left > 0; left--) {
            sums.add(in.text(), in.bigInteger());
        }
        return sums;
    }
}
