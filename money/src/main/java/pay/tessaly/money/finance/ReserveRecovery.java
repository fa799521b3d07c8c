package pay.tessaly.money.finance;

import java.math.BigInteger;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/**
 * Follows the {@link RecoveredReserve}s of one shard while a restore is under way, and holds the payouts of a seller whose reserve no record
 * settles. At other times it does nothing.
 */
final class ReserveRecovery {
    private static final String BY_ORDER =
            "a restore lost the order of this seller's sales and debits, so their reserve may differ from what it was";
    private static final String BY_RATE =
            "a restore lost which of this seller's sales came before the change of their reserve, so it may differ from what it was";

    private enum LegEvent {
        DEBIT,
        RELEASE;

        private String keyOf(LegId leg) {
            return "^recovered-" + name() + ':' + Saga.key(leg.checkout(), leg.seller());
        }
    }

    private final ShardHistory history;
    private final Journal journal;
    private final Holds holds;
    private RestoreProgress progress = RestoreProgress.NONE;

    ReserveRecovery(ShardHistory history, Journal journal, Holds holds) {
        this.history = history;
        this.journal = journal;
        this.holds = holds;
    }

    RestoreProgress progress() {
        return progress;
    }

    void setProgress(RestoreProgress next) {
        progress = next;
    }

    /** Must come before a change of the seller's accounts, so that the first finds them as the backup had them. */
    void open(String seller, String currency) {
        if (progress.isUnderWay()) {
            find(seller, currency).save();
        }
    }

    private RecoveredReserve find(String seller, String currency) {
        Totals totals = journal.sellerTotals(seller, currency);
        BigInteger room = totals.balance(Account.PAYABLE).signum() < 0
                ? BigInteger.ONE.negate()
                : totals.balance(Account.RESERVE).min(BigInteger.valueOf(Long.MAX_VALUE));
        return new RecoveredReserve(history, seller, currency, progress, room.longValueExact());
    }

    void note(String seller, String currency, long nowMs, Consumer<RecoveredReserve> event) {
        change(seller, currency, nowMs, reserve -> {
            event.accept(reserve);
            return 0;
        });
    }

    /** Gives the change's result, or 0 if no restore is under way. */
    long change(String seller, String currency, long nowMs, ToLongFunction<RecoveredReserve> change) {
        if (!progress.isUnderWay()) {
            return 0;
        }
        RecoveredReserve reserve = find(seller, currency);
        long result = change.applyAsLong(reserve);
        reserve.save();
        if (reserve.dependsOnOrder()) {
            hold(seller, BY_ORDER, nowMs);
        }
        return result;
    }

    void noteNewRate(String seller, long nowMs) {
        if (!progress.isBeforeResume()) {
            return;
        }
        mark(rateKey(seller));
        if (progress.stage() == RestoreProgress.Stage.REPLAYING
                && !journal.balances().of(seller).isEmpty()) {
            // Their sales may have come back already.
            hold(seller, BY_RATE, nowMs);
        }
    }

    /** The lost cluster may have released by the old period what the new one still holds. */
    void noteLongerPeriod(String seller, long nowMs) {
        if (progress.mayBringDebits()) {
            hold(seller, BY_RATE, nowMs);
        }
    }

    void noteProceeds(String seller, long nowMs) {
        if (progress.isBeforeResume() && isMarked(rateKey(seller))) {
            hold(seller, BY_RATE, nowMs);
        }
    }

    /** A debit takes a leg's pending funds before their release, and the reserve after it. */
    void noteDebit(LegId leg, boolean isRecovered, long nowMs) {
        if (progress.mayBringDebits() || (isRecovered && progress.isUnderWay())) {
            noteLeg(leg, LegEvent.DEBIT, nowMs);
        }
    }

    void noteRelease(LegId leg, long nowMs) {
        if (progress.isBeforeResume()) {
            noteLeg(leg, LegEvent.RELEASE, nowMs);
        } else if (progress.isUnderWay()) {
            // It is new, so it matters only if a lost debit follows it.
            mark(LegEvent.RELEASE.keyOf(leg));
        }
    }

    private void noteLeg(LegId leg, LegEvent event, long nowMs) {
        mark(event.keyOf(leg));
        if (Stream.of(LegEvent.values()).allMatch(each -> isMarked(each.keyOf(leg)))) {
            hold(leg.seller(), BY_ORDER, nowMs);
        }
    }

    private void mark(String key) {
        history.append(Stored.RECOVERED_RESERVE, key, out -> out.number(progress.backupAtMs()));
    }

    private boolean isMarked(String key) {
        ShardHistory.Item mark = history.find(key);
        return mark != null && mark.value().number() == progress.backupAtMs();
    }

    private static String rateKey(String seller) {
        return "^recovered-rate:" + seller;
    }

    /** A seller gets one for each restore, so it stays released. */
    private void hold(String seller, String reason, long nowMs) {
        String id = "reserve-in-doubt-" + Long.toString(progress.backupAtMs(), Character.MAX_RADIX);
        holds.place(new FinanceCommand.PlaceHold(seller, id, reason, ""), nowMs, Effects.NONE);
    }
}
