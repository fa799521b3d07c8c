package pay.tessaly.money.finance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;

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

    /** In the place of a refund's id, it marks the reversal of an allocation, which the win that follows takes with it. */
    private static final String REVERSAL = "^";

    /**
     * @param refund its id, or empty
     * @param whole what is not undone. A win goes by this, whatever has been allocated
     * @param allocated the part of that which finance has moved to the platform
     * @param isEarly it came before the release of the leg's pending funds
     * @param room what the reserve had then, apart from the story's effect
     * @param forgone the seller's {@link ForgoneShares#total} when it reached the payable balance
     */
    record Debit(String refund, long whole, long allocated, boolean isEarly, long room, long forgone) {
        /** What the seller bears. */
        private long amount() {
            return whole - allocated;
        }

        private Debit with(long newWhole, long newAllocated) {
            return new Debit(refund, newWhole, newAllocated, isEarly, room, forgone);
        }

        private Debit placed(boolean early, long newRoom, long newForgone) {
            return new Debit(refund, whole, allocated, early, newRoom, newForgone);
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
            long covered = Math.clamp(pending, 0, debit.amount());
            pending -= covered;
            effect -= Math.clamp(debit.room + effect, 0, debit.amount() - covered);
        }
        return withRelease ? effect + SellerTerms.share(pending, releasedBps) : effect;
    }

    /**
     * @param entry any but a sale
     * @param reserve what it has now
     */
    LegStory after(Entry entry, long reserve, long forgone) {
        long earned = entry.changeOf(Account.PAYABLE);
        if (earned < 0) {
            String refund = entry.kind() == EntryKind.REALLOCATION_REVERSED ? REVERSAL : entry.transfer();
            return debited(new Debit(refund, -earned, 0, false, reserve - effect(), forgone));
        }
        List<Debit> all = new ArrayList<>(debits);
        switch (entry.kind()) {
            case CHARGEBACK_REALLOCATED -> allocate(all, earned);
            case CHARGEBACK_REVERSED -> win(all, earned);
            default -> undo(all, entry.transfer(), earned);
        }
        all.removeIf(debit -> debit.whole == 0);
        return new LegStory(deferred, releasedBps, all);
    }

    private LegStory debited(Debit next) {
        List<Debit> all = new ArrayList<>(debits);
        all.add(next);
        if (all.size() > MAX_DEBITS) {
            int first = all.get(0).isEarly == all.get(1).isEarly ? 0 : 1;
            Debit older = all.remove(first);
            Debit newer = all.get(first);
            long room = -effectOf(first + 2, false);
            all.set(
                    first,
                    new Debit(
                            "",
                            older.whole + newer.whole,
                            older.allocated + newer.allocated,
                            older.isEarly,
                            room,
                            older.forgone));
        }
        return new LegStory(deferred, releasedBps, all);
    }

    /** The entry names no dispute. Should it count for the wrong one, a win of either puts that right. */
    private static void allocate(List<Debit> all, long amount) {
        long left = amount;
        for (int index : likeliestFirst(all, "", amount)) {
            Debit debit = all.get(index);
            long moved = Math.min(left, debit.amount());
            all.set(index, debit.with(debit.whole, debit.allocated + moved));
            left -= moved;
        }
    }

    /** An allocation that was reversed for this win has never been. */
    private static void win(List<Debit> all, long amount) {
        long reversed = all.stream()
                .filter(debit -> debit.refund.equals(REVERSAL))
                .mapToLong(Debit::whole)
                .sum();
        if (reversed > 0 && reversed <= allocatedIn(all)) {
            long standing = allocatedIn(all) - reversed;
            all.removeIf(debit -> debit.refund.equals(REVERSAL));
            all.replaceAll(debit -> debit.with(debit.whole, 0));
            undo(all, "", amount);
            allocate(all, standing);
        } else {
            undo(all, "", amount);
        }
    }

    /** A win names no dispute, so its amount must tell whose it is. What is of no one debit counts for the oldest. */
    private static void undo(List<Debit> all, String refund, long amount) {
        long allocated = allocatedIn(all);
        long left = amount;
        for (int index : likeliestFirst(all, refund, amount)) {
            Debit debit = all.get(index);
            long undone = Math.min(left, debit.whole);
            all.set(index, debit.with(debit.whole - undone, Math.min(debit.allocated, debit.whole - undone)));
            left -= undone;
        }
        allocate(all, allocated - allocatedIn(all));
    }

    private static long allocatedIn(List<Debit> all) {
        return all.stream().mapToLong(Debit::allocated).sum();
    }

    /** The {@link Debit#forgone} of what this credit undoes. */
    long forgoneBefore(String refund, long amount) {
        return debits.isEmpty()
                ? Long.MAX_VALUE
                : debits.get(likeliestFirst(debits, refund, amount).getFirst()).forgone;
    }

    private static List<Integer> likeliestFirst(List<Debit> all, String refund, long amount) {
        return IntStream.range(0, all.size())
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(
                                index -> !all.get(index).refund.equals(refund))
                        .thenComparing(index -> all.get(index).whole != amount))
                .toList();
    }

    /** The leg's funds are pending, and have earned this with all its debits, even those that came ahead of the sale. */
    LegStory pending(long earned) {
        return new LegStory(
                earned + debits.stream().mapToLong(Debit::amount).sum(),
                0,
                debits.stream()
                        .map(debit -> debit.placed(true, debit.room, debit.forgone))
                        .toList());
    }

    /**
     * What the pending funds covered of a debit has cost the reserve no share until now.
     *
     * @param forgone the seller's {@link ForgoneShares#total} before the release
     */
    LegStory released(int bps, long forgone) {
        long uncovered = Math.max(0, debits.stream().mapToLong(Debit::amount).sum() - deferred);
        return new LegStory(
                deferred,
                bps,
                debits.stream()
                        .map(debit -> debit.placed(
                                debit.isEarly,
                                debit.room,
                                Math.max(debit.forgone, forgone - Math.min(uncovered, debit.amount()))))
                        .toList());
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
                        .map(debit -> debit.placed(debit.isEarly, debit.isEarly ? drawn : drawn - share, debit.forgone))
                        .toList());
    }

    @Override
    public void write(Encoder out) {
        out.number(deferred).number(releasedBps).list(debits, (debit, to) -> {
            to.text(debit.refund).number(debit.whole).number(debit.allocated).flag(debit.isEarly);
            to.number(debit.room).number(debit.forgone);
        });
    }

    static LegStory read(Decoder in) {
        return new LegStory(
                in.number(),
                in.count(),
                in.list(from -> new Debit(
                        from.text(), from.number(), from.number(), from.flag(), from.number(), from.number())));
    }
}
