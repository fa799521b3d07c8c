package pay.tessaly.money.journal;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * One currency's books at some time. Turnover is counted from no particular start, so only the difference of two means anything.
 *
 * @param turnover by the gateways' numbers
 */
public record Standing(Totals totals, SortedMap<Integer, Turnover> turnover) implements Encodable {
    public static Standing empty() {
        return new Standing(Totals.ofAllAccounts(), new TreeMap<>());
    }

    static Standing in(Map<String, Standing> byCurrency, String currency) {
        return byCurrency.computeIfAbsent(currency, _ -> empty());
    }

    void count(Entry entry) {
        at(entry.origin().gateway().number()).count(entry);
    }

    Turnover at(int gateway) {
        return turnover.computeIfAbsent(gateway, _ -> new Turnover());
    }

    @Override
    public void write(Encoder out) {
        totals.write(out);
        out.list(turnover.entrySet(), (each, to) -> each.getValue().write(to.number(each.getKey())));
    }

    /** Reads a currency and its standing, and adds that. */
    static void addOne(Decoder in, Map<String, Standing> byCurrency) {
        Standing sum = in(byCurrency, in.text());
        sum.totals.add(Totals.ofAllAccounts().load(in));
        in.list(from -> sum.at(from.count()).add(Turnover.read(from)));
    }

    static void writeAll(Map<String, Standing> byCurrency, Encoder out) {
        out.list(byCurrency.entrySet(), (each, to) -> each.getValue().write(to.text(each.getKey())));
    }

    public static void addAll(Decoder in, Map<String, Standing> byCurrency) {
        for (int left = in.count(); left > 0; left--) {
            addOne(in, byCurrency);
        }
    }
}
