package pay.tessaly.money.journal;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** The sums of one currency's entries by kind, at one gateway. Each sum has 126 bits. */
public final class Turnover implements Encodable {
    private static final int WORDS_PER_KIND = 4;
    private static final int FUNDED = 2;

    /** For each kind: the low and high word of its amounts, then of their funding. */
    private final long[] words = new long[EntryKind.ALL.size() * WORDS_PER_KIND];

    void count(Entry entry) {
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
        out.list(
                EntryKind.ALL.stream()
                        .filter(kind -> gross(kind).signum() != 0)
                        .sorted(Comparator.comparingInt(EntryKind::number))
                        .toList(),
                (kind, to) -> {
                    to.number(kind.number());
                    Arrays.stream(words, start(kind), start(kind) + WORDS_PER_KIND)
                            .forEach(to::number);
                });
    }

    static Turnover read(Decoder in) {
        var turnover = new Turnover();
        for (int left = in.count(); left > 0; left--) {
            int start = start(EntryKind.of(in.count()));
            for (int word = 0; word < WORDS_PER_KIND; word++) {
                turnover.words[start + word] = in.number();
            }
        }
        return turnover;
    }
}
