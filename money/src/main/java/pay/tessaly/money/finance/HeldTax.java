package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNullElse;

import java.math.BigInteger;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Verdict;

/**
 * Decides, on the home shard, whether tax may be taken by hand. Tax is collected on every ledger shard, so a request
 * brings a {@link Reading} of them all, and this subtracts what it has allowed that the reading may lack.
 *
 * <p>A remittance is posted here, so the home shard's own slice goes negative. An adjustment is posted on its seller's shard. It
 * is <i>claimed</i> here first, and leaves as one of the {@link Notices}, so that no crash leaves a claim without its entry.
 */
public final class HeldTax {
    /**
     * @param collected as {@link HeldTax#collected} gives it
     * @param delivered as {@link HeldTax#delivered} gave it before that was read. Those adjustments are in {@code collected}
     */
    public record Reading(BigInteger collected, long delivered) {
        private static final int DELIVERED = 1;

        /** Only at the end of a command. */
        void write(Encoder out) {
            TaggedFields.writeIfAny(out.bytes(collected.toByteArray()))
                    .number(DELIVERED, delivered)
                    .end();
        }

        static Reading read(Decoder in) {
            return new Reading(
                    in.bigInteger(), TaggedFields.readIfAny(in, DELIVERED).number(DELIVERED));
        }
    }

    /** The sum of all claims ever in one currency. Only differences of it count, so it may wrap around. */
    private record Claimed(long amount) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(amount);
        }

        static Claimed read(Decoder in) {
            return new Claimed(in.number());
        }
    }

    private final Filed<Claimed> claims;
    private final Journal journal;
    private final Notices notices;

    HeldTax(ShardHistory history, Journal journal, Notices notices) {
        claims = new Filed<>(history, "tax-claimed", Claimed::read);
        this.journal = journal;
        this.notices = notices;
    }

    /**
     * The tax ever collected, and neither given back nor adjusted away, from two reads of all shards, one after the other. A read
     * isn't of one instant, but credits and debits only grow, so this is at most what was true between the two.
     */
    public static BigInteger collected(Totals earlier, Totals later) {
        return earlier.credits(Account.TAX)
                .subtract(later.debits(Account.TAX))
                .add(later.credits(Account.TAX_REMITTED));
    }

    /** Whether so much tax came and went between two such reads that they don't show if this amount was held. */
    public static boolean leavesOpen(Totals earlier, Totals later, long amount) {
        BigInteger wanted = BigInteger.valueOf(amount);
        BigInteger least = earlier.credits(Account.TAX).subtract(later.debits(Account.TAX));
        BigInteger most = later.credits(Account.TAX).subtract(earlier.debits(Account.TAX));
        return least.compareTo(wanted) < 0 && most.compareTo(wanted) >= 0;
    }

    /** The sum of the claims that their sellers' shards are known to have dealt with. */
    long delivered(String currency) {
        long delivered = claimed(currency);
        for (FinanceCommand waiting : notices.after(notices.delivered())) {
            if (waiting instanceof FinanceCommand.Adjust(Entry entry, String _)
                    && entry.currency().equals(currency)) {
                delivered -= entry.split().amount();
            }
        }
        return delivered;
    }

    /** A claim that was under way may be in the reading as well, or may post nothing. So it can delay a request, but never fails one. */
    Verdict check(String currency, long amount, Reading reading) {
        BigInteger remitted = journal.shardTotals()
                .getOrDefault(currency, Totals.ofAllAccounts())
                .credits(Account.TAX_REMITTED);
        BigInteger left = reading.collected.subtract(remitted).subtract(BigInteger.valueOf(amount));
        if (left.signum() < 0) {
            return Verdict.EXCEEDS_HELD;
        }
        long underWay = claimed(currency) - reading.delivered;
        return left.compareTo(BigInteger.valueOf(underWay)) >= 0 ? Verdict.OK : Verdict.READ_AGAIN;
    }

    /** A repeat of one that was delivered may claim again, until its seller's shard has found that there is nothing more to post. */
    Verdict claim(FinanceCommand.Adjust notice, Reading reading, Effects effects) {
        Entry entry = notice.entry();
        if (notices.after(notices.delivered()).stream()
                .anyMatch(each -> each instanceof FinanceCommand.Adjust waiting
                        && waiting.entry().equals(entry))) {
            return Verdict.OK;
        }
        String currency = entry.currency();
        long amount = entry.split().amount();
        Verdict verdict = notices.isFull() ? Verdict.READ_AGAIN : check(currency, amount, reading);
        if (verdict == Verdict.OK) {
            claims.add(currency, new Claimed(claimed(currency) + amount));
            notices.add(notice);
            effects.carriedOut();
        }
        return verdict;
    }

    private long claimed(String currency) {
        return requireNonNullElse(claims.find(currency), new Claimed(0)).amount;
    }
}
