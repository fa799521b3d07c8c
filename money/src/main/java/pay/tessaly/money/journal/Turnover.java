package pay.tessaly.money.journal;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** The sums of one currency's entries by kind, at one gateway. Each sum has 126 bits. */
public final class Turnover implements Encodable {
    private static final int WORDS_PER_KIND = 4;
    private static final int FUNDED = 2;

    /** After the kinds come the rises and then the falls of {@link Entry#disputed}. They are stored like a kind with this number. */
    private static final int DISPUTES_NUMBER = 119;

    private static final int DISPUTES = EntryKind.ALL.size() * WORDS_PER_KIND;
    private static final int FALLS = DISPUTES + 2;

    /** For each kind: the low and high word of its amounts, then of their funding. */
    private final long[] words = new long[DISPUTES + WORDS_PER_KIND];

    void count(Entry entry) {
        if (entry.disputed() != 0) {
            Totals.addTo(words, entry.disputed() > 0 ? DISPUTES : FALLS, Math.abs(entry.disputed()));
        }
        Totals.addTo(words, start(entry.kind()), entry.split().amount());
        if (!entry.funding().isEmpty()) {
            Totals.addTo(words, start(entry.kind()) + FUNDED, entry.funding().total());
        }
    }

    public Turnover add(Turnover other) {
        for (int low = 0; low < words.length; low += 2) {
            Totals.addTo(words, low, other.words[low]);
            words[low + 1] += other.words[low + 1];
        }
        return this;
    }

    public BigInteger gross(EntryKind kind) {
        return Totals.sumAt(words, start(kind));
    }

    /** Less the disputes that were won, and whoever bears them. */
    public BigInteger chargebacks() {
        return gross(EntryKind.CHARGEBACK)
                .subtract(gross(EntryKind.CHARGEBACK_REVERSED))
                .add(Totals.sumAt(words, DISPUTES))
                .subtract(Totals.sumAt(words, FALLS));
    }

    /** Whether nothing has moved at the gateway between the two. */
    boolean hasMovedLike(Turnover other) {
        return EntryKind.ALL.stream().allMatch(kind -> paidIn(kind).equals(other.paidIn(kind)));
    }

    /** What entries of this kind have brought to the gateway. It is negative for what they took out. */
    public BigInteger paidIn(EntryKind kind) {
        BigInteger card = gross(kind).subtract(Totals.sumAt(words, start(kind) + FUNDED));
        if (kind.moves().stream().anyMatch(move -> move.debit() == Account.CLEARING)) {
            return card;
        }
        return kind.moves().stream().anyMatch(move -> move.credit() == Account.CLEARING)
                ? card.negate()
                : BigInteger.ZERO;
    }

    private static int start(EntryKind kind) {
        return kind.ordinal() * WORDS_PER_KIND;
    }

    @Override
    public void write(Encoder out) {
        SortedMap<Integer, Integer> starts = new TreeMap<>(Map.of(DISPUTES_NUMBER, DISPUTES));
        EntryKind.ALL.forEach(kind -> starts.put(kind.number(), start(kind)));
        starts.values().removeIf(start -> wordsFrom(start).allMatch(word -> word == 0));
        out.list(starts.entrySet(), (each, to) -> wordsFrom(each.getValue()).forEach(to.number(each.getKey())::number));
    }

    private LongStream wordsFrom(int start) {
        return Arrays.stream(words, start, start + WORDS_PER_KIND);
    }

    static Turnover read(Decoder in) {
        var turnover = new Turnover();
        for (int left = in.count(); left > 0; left--) {
            int number = in.count();
            int start = number == DISPUTES_NUMBER ? DISPUTES : start(EntryKind.of(number));
            for (int word = 0; word < WORDS_PER_KIND; word++) {
                turnover.words[start + word] = in.number();
            }
        }
        return turnover;
    }
}
