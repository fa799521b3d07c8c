package pay.tessaly.money.finance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What still stands of one leg's refunds, chargebacks and failures, and so what the leg has done to its seller's reserve. {@link #effect}
 * has the only rules. A debit that is undone leaves the story, so the effect is then as if it had never happened.
 *
 * @param deferred what would be pending, or would have been released, with no debit
 * @param releasedBps the reserve's share of the pending funds, which is 0 until their release
 * @param debits oldest first
 */
record LegStory(long deferred, int releasedBps, List<Debit> debits) implements Encodable {
    static final LegStory EMPTY = new LegStory(0, 0, List.of());

    /** Beyond this the oldest are joined, and count like one that is undone in parts. */
    private static final int MAX_DEBITS = 32;

    /**
     * @param refund its id, or empty
     * @param isEarly it came before the release of the leg's pending funds
     * @param room what the reserve had then, apart from the story's effect
     * @param forgone the seller's {@link ForgoneShares#total} then
     */
    record Debit(String refund, long amount, boolean isEarly, long room, long forgone) {
        private Debit with(long newAmount, boolean early, long newRoom) {
            return new Debit(refund, newAmount, early, newRoom, forgone);
        }
    }

    /** What the leg's debits and its release have added to the reserve. */
    long effect() {
        return effectOf(debits.size(), true);
    }

    /** A debit takes the pending funds, then the reserve, and then the payable balance. */
    private long effectOf(int count, boolean withRelease) {
        long pending = deferred;
        long effect = 0;
        for (Debit debit : debits.subList(0, count)) {
            if (!debit.isEarly) {
                effect += SellerTerms.share(pending, releasedBps);
                pending = 0;
            }
            long covered = Math.clamp(pending, 0, debit.amount);
            pending -= covered;
            effect -= Math.clamp(debit.room + effect, 0, debit.amount - covered);
        }
        return withRelease ? effect + SellerTerms.share(pending, releasedBps) : effect;
    }

    /** @param reserve what it has now */
    LegStory debited(String refund, long amount, long reserve, long forgone) {
        List<Debit> all = new ArrayList<>(debits);
        all.add(new Debit(refund, amount, false, reserve - effect(), forgone));
        if (all.size() > MAX_DEBITS) {
            int first = all.get(0).isEarly == all.get(1).isEarly ? 0 : 1;
            Debit older = all.remove(first);
            long room = -effectOf(first + 2, false);
            all.set(first, new Debit("", older.amount + all.get(first).amount, older.isEarly, room, older.forgone));
        }
        return new LegStory(deferred, releasedBps, all);
    }

    /** A win names no dispute, so its amount must tell whose it is. What is of no one debit counts for the oldest. */
    LegStory credited(String refund, long amount) {
        List<Debit> all = new ArrayList<>(debits);
        long left = amount;
        for (int index : IntStream.range(0, all.size())
                .boxed()
                .sorted(Comparator.comparing(all::get, likeliestFirst(refund, amount)))
                .toList()) {
            Debit debit = all.get(index);
            long undone = Math.min(left, debit.amount);
            all.set(index, debit.with(debit.amount - undone, debit.isEarly, debit.room));
            left -= undone;
        }
        all.removeIf(debit -> debit.amount == 0);
        return new LegStory(deferred, releasedBps, all);
    }

    /** The {@link Debit#forgone} of what this credit undoes. */
    long forgoneBefore(String refund, long amount) {
        return debits.stream()
                .min(likeliestFirst(refund, amount))
                .map(Debit::forgone)
                .orElse(Long.MAX_VALUE);
    }

    private static Comparator<Debit> likeliestFirst(String refund, long amount) {
        return Comparator.<Debit, Boolean>comparing(debit -> !debit.refund.equals(refund))
                .thenComparing(debit -> debit.amount != amount);
    }

    /** The leg's funds are pending, and have earned this with all its debits, even those that came ahead of the sale. */
    LegStory pending(long earned) {
        return new LegStory(
                earned + debits.stream().mapToLong(Debit::amount).sum(),
                0,
                debits.stream()
                        .map(debit -> debit.with(debit.amount, true, debit.room))
                        .toList());
    }

    LegStory released(int bps) {
        return new LegStory(deferred, bps, debits);
    }

    /** For debits of which only this sum of their draws is known. The oldest have taken it. */
    LegStory havingDrawn(long drawn) {
        long early =
                debits.stream().filter(Debit::isEarly).mapToLong(Debit::amount).sum();
        long share = SellerTerms.share(deferred - early, releasedBps);
        return new LegStory(
                deferred,
                releasedBps,
                debits.stream()
                        .map(debit -> debit.with(debit.amount, debit.isEarly, debit.isEarly ? drawn : drawn - share))
                        .toList());
    }

    @Override
    public void write(Encoder out) {
        out.number(deferred).number(releasedBps).list(debits, (debit, to) -> {
            to.text(debit.refund).number(debit.amount).flag(debit.isEarly);
            to.number(debit.room).number(debit.forgone);
        });
    }

    static LegStory read(Decoder in) {
        return new LegStory(
                in.number(),
                in.count(),
                in.list(from -> new Debit(from.text(), from.number(), from.flag(), from.number(), from.number())));
    }
}
