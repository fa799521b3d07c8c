package pay.tessaly.money.journal;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * What one ledger shard has lent to the others at each gateway, and borrowed from them. Its slice of a gateway's funds, with these, is its
 * <b>allowance</b>, which it spends without asking. A loan is committed by its lender first, so the allowances never add up to more than
 * the funds. Both sides keep running totals, so a command that comes twice or late does no harm.
 */
public final class Loans implements Encodable {
    /**
     * All that has ever gone between two shards in one direction. It may wrap around, so totals are compared by their difference.
     *
     * @param shard the other one
     */
    public record Total(int shard, GatewayNumber gateway, long amount) implements Encodable {
        public int place() {
            return gateway.number() - 1;
        }

        @Override
        public void write(Encoder out) {
            out.number(shard).number(gateway.number()).number(amount);
        }

        public static Total read(Decoder in) {
            var total = new Total(in.count(), GatewayNumber.of(in.count()), in.number());
            if (!total.gateway.isRecorded()) {
                throw new MalformedException("a loan names no gateway");
            }
            return total;
        }
    }

    private record Key(String currency, int shard, int gateway) {
        static final Comparator<Key> ORDER =
                Comparator.comparing(Key::currency).thenComparingInt(Key::shard).thenComparingInt(Key::gateway);

        Key(String currency, Total total) {
            this(currency, total.shard, total.gateway.number());
        }
    }

    private final Map<Key, Total> lent = new TreeMap<>(Key.ORDER);
    private final Map<Key, Total> borrowed = new TreeMap<>(Key.ORDER);

    /** By currency, what is borrowed less what is lent. It follows from the totals. */
    private final Map<String, Holdings> net = new HashMap<>();

    /** A restore can bring a borrower back with a loan that its lender has forgotten. So loans hold only in the cluster that made them. */
    private long clusterId;

    /** Forgets all loans, if they are another cluster's. */
    public void enter(long cluster) {
        if (cluster != clusterId) {
            clusterId = cluster;
            lent.clear();
            borrowed.clear();
            net.clear();
        }
    }

    boolean areOfAnotherThan(long cluster) {
        return cluster != clusterId && !net.isEmpty();
    }

    Holdings allowance(String currency, Holdings slice) {
        return new Holdings(
                slice.plus(net.getOrDefault(currency, Holdings.NONE)).byPlace());
    }

    /** Raises the total towards the one that is asked for, by at most {@code spare}, and returns it. */
    long lend(String currency, Total asked, long spare) {
        Key key = new Key(currency, asked);
        long before = amountIn(lent, key);
        long more = Math.min(asked.amount - before, spare);
        if (more > 0) {
            lent.put(key, new Total(asked.shard, asked.gateway, before + more));
            addToNet(currency, asked.place(), -more);
        }
        return amountIn(lent, key);
    }

    /** Takes a total that its lender has committed. */
    public void receive(String currency, Total total) {
        Key key = new Key(currency, total);
        long more = total.amount - amountIn(borrowed, key);
        if (more > 0) {
            borrowed.put(key, total);
            addToNet(currency, total.place(), more);
        }
    }

    private static long amountIn(Map<Key, Total> totals, Key key) {
        Total total = totals.get(key);
        return total == null ? 0 : total.amount;
    }

    private void addToNet(String currency, int place, long amount) {
        net.put(currency, net.getOrDefault(currency, Holdings.NONE).plus(place, amount));
    }

    List<Total> lentIn(String currency) {
        return in(lent, currency);
    }

    List<Total> borrowedIn(String currency) {
        return in(borrowed, currency);
    }

    private static List<Total> in(Map<Key, Total> totals, String currency) {
        return totals.entrySet().stream()
                .filter(each -> each.getKey().currency.equals(currency))
                .map(Map.Entry::getValue)
                .toList();
    }

    @Override
    public void write(Encoder out) {
        out.number(clusterId);
        for (Map<Key, Total> totals : List.of(lent, borrowed)) {
            out.list(totals.entrySet(), (each, to) -> each.getValue().write(to.text(each.getKey().currency)));
        }
    }

    void load(Decoder in) {
        clusterId = in.number();
        load(in, lent, -1);
        load(in, borrowed, 1);
    }

    private void load(Decoder in, Map<Key, Total> totals, int sign) {
        for (int left = in.count(); left > 0; left--) {
            String currency = in.text();
            Total total = Total.read(in);
            totals.put(new Key(currency, total), total);
            addToNet(currency, total.place(), sign * total.amount);
        }
    }
}
