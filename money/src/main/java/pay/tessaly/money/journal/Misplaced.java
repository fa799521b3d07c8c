package pay.tessaly.money.journal;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Entries from before V0_5 that belong to this gateway. They name neither a gateway nor an owner, so they were counted at the first.
 *
 * @param paidIn with {@code takenOut}, their debits and credits to the clearing account
 */
public record Misplaced(int place, String currency, long paidIn, long takenOut) implements Encodable {
    public static Misplaced of(int place, String currency, long net) {
        return new Misplaced(place, currency, Math.max(0, net), Math.max(0, -net));
    }

    /** One for each gateway and currency. */
    public static List<Misplaced> sum(Stream<Misplaced> all) {
        return List.copyOf(all.collect(Collectors.toMap(
                        each -> each.currency + each.place, each -> each, Misplaced::plus, TreeMap::new))
                .values());
    }

    private Misplaced plus(Misplaced more) {
        return new Misplaced(place, currency, paidIn + more.paidIn, takenOut + more.takenOut);
    }

    Entry.Posting posting() {
        return new Entry.Posting(Account.CLEARING, "", paidIn, takenOut);
    }

    @Override
    public void write(Encoder out) {
        out.number(place).text(currency).number(paidIn).number(takenOut);
    }

    public static Misplaced read(Decoder in) {
        return new Misplaced(in.count(), in.text(), in.number(), in.number());
    }
}
