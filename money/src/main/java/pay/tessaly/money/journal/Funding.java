package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.TaggedFields;

/**
 * The parts of a gross amount that something other than the card pays, or gets back. Each source is named once, with an amount
 * above zero. The shares keep the order that the client gave them, but nothing depends on it.
 */
public record Funding(List<Share> shares) implements Encodable {
    public static final Funding NONE = new Funding(List.of());

    /** For one leg. A refund's shares must fit into one value of the gateway's metadata. */
    public static final int MAX_SOURCES = 10;

    public record Share(String source, long amount) {}

    public Funding {
        shares = List.copyOf(shares);
    }

    public static Funding of(String source, long amount) {
        return new Funding(List.of(new Share(source, amount)));
    }

    public boolean isEmpty() {
        return shares.isEmpty();
    }

    public long total() {
        long total = 0;
        for (int i = 0; i < shares.size(); i++) {
            total += shares.get(i).amount;
        }
        return total;
    }

    public long amountOf(String source) {
        for (Share share : shares) {
            if (share.source.equals(source)) {
                return share.amount;
            }
        }
        return 0;
    }

    public List<Share> byName() {
        return shares.size() < 2
                ? shares
                : shares.stream().sorted(Comparator.comparing(Share::source)).toList();
    }

    /** @param amounts one for each share, in the order of {@link #byName} */
    public Funding withAmounts(long[] amounts) {
        List<Share> sorted = byName();
        return map(share -> amounts[sorted.indexOf(share)]);
    }

    public Funding plus(Funding other) {
        if (other.isEmpty()) {
            return this;
        }
        Map<String, Share> sum = new LinkedHashMap<>();
        shares.forEach(share -> sum.put(share.source, share));
        other.shares.forEach(more -> sum.put(more.source, new Share(more.source, amountOf(more.source) + more.amount)));
        return new Funding(List.copyOf(sum.values()));
    }

    /** What each source has here beyond its amount in the other. */
    public Funding beyond(Funding other) {
        return other.isEmpty() ? this : map(share -> share.amount - other.amountOf(share.source));
    }

    /**
     * The sources' shares of the next {@code amount}, where the card has paid {@code card} beside them. The card's is the rest.
     *
     * @param taken with {@code takenByCard}, what each has had so far
     */
    public Funding next(long card, Funding taken, long takenByCard, long amount) {
        if (isEmpty()) {
            return NONE;
        }
        List<Share> sorted = byName();
        long[] paid = new long[sorted.size() + 1];
        long[] before = new long[paid.length];
        for (int i = 0; i < sorted.size(); i++) {
            paid[i] = sorted.get(i).amount;
            before[i] = taken.amountOf(sorted.get(i).source);
        }
        paid[sorted.size()] = card;
        before[sorted.size()] = takenByCard;
        return withAmounts(ProRata.next(paid, before, amount));
    }

    private Funding map(ToLongFunction<Share> amountOf) {
        List<Share> mapped = new ArrayList<>(shares.size());
        for (Share share : shares) {
            long amount = amountOf.applyAsLong(share);
            if (amount > 0) {
                mapped.add(new Share(share.source, amount));
            }
        }
        return new Funding(mapped);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Funding funding && byName().equals(funding.byName());
    }

    @Override
    public int hashCode() {
        return byName().hashCode();
    }

    /** For a tagged field, which leaves {@link #NONE} out. */
    public @Nullable Funding orNull() {
        return isEmpty() ? null : this;
    }

    public static Funding in(TaggedFields fields, int tag) {
        Funding funding = fields.nested(tag, Funding::read);
        return funding == null ? NONE : funding;
    }

    @Override
    public void write(Encoder out) {
        out.list(shares, (share, to) -> to.text(share.source).number(share.amount));
    }

    public static Funding read(Decoder in) {
        return new Funding(in.list(from -> new Share(from.text(), checked(from.number()))));
    }

    /** Fails where {@link #read} would, and returns the total. */
    public static long skip(Decoder in) {
        long total = 0;
        for (int left = in.count(); left > 0; left--) {
            total += checked(in.skipText().number());
        }
        return total;
    }

    private static long checked(long amount) {
        if (amount < 1 || amount > Split.MAX_AMOUNT) {
            throw new MalformedException("a source's share is out of range");
        }
        return amount;
    }
}
