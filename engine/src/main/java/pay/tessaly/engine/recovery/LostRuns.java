package pay.tessaly.engine.recovery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.Schedule;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/**
 * Books the payouts of each schedule's last run in the lost cluster, before the resume. Those that are pending have no row, and
 * nobody sends them again, but their ids follow from the schedule's times. A run starts only once the one before has no payout
 * pending, so each seller's are searched for from the latest time back to the latest at which anybody had one.
 */
final class LostRuns {
    private static final int MAX_SEARCHES = 128;
    private static final int STEPS_A_TURN = 2000;
    private static final long ASK_AGAIN_MS = 5000;

    private static final class Walk {
        final Schedule schedule;
        final long latestMs;
        long earliestMs;
        long timeMs;

        /** Accounts are only ever added, also by the sales that are sent again meanwhile. */
        int account;

        int unanswered;

        Walk(Schedule schedule, long backupAtMs, long promotedAtMs) {
            this.schedule = schedule;
            latestMs = schedule.lastTimeBy(promotedAtMs);
            earliestMs = Math.max(schedule.plan().firstAtMs(), schedule.lastTimeBy(backupAtMs));
            timeMs = latestMs;
        }
    }

    private final Reactor reactor;
    private final Leader leader;
    private final Ledger ledger;
    private final Searches searches;
    private final SincePromotion sincePromotion;
    private final Consumer<Consumer<List<Schedule>>> readSchedules;
    private Map<String, Walk> walks = Map.of();
    private boolean knowsSchedules;
    private long promotedAtMs = Long.MAX_VALUE;
    private long askDueMs = Long.MIN_VALUE;

    /** @param readSchedules gives the active ones, or never answers */
    LostRuns(
            Reactor reactor,
            Leader leader,
            Ledger ledger,
            Searches searches,
            SincePromotion sincePromotion,
            Consumer<Consumer<List<Schedule>>> readSchedules) {
        this.reactor = reactor;
        this.leader = leader;
        this.ledger = ledger;
        this.searches = searches;
        this.sincePromotion = sincePromotion;
        this.readSchedules = readSchedules;
    }

    /** How many payouts the resume must still wait for. It is at least 1 while there may be more. */
    int count() {
        boolean hasMore = !knowsSchedules || walks.values().stream().anyMatch(this::hasMore);
        return stage().hasResumed() ? 0 : Math.max(unanswered(), hasMore ? 1 : 0);
    }

    private int unanswered() {
        return walks.values().stream().mapToInt(walk -> walk.unanswered).sum();
    }

    void tick() {
        if (stage() == RecoveryStage.REPLAYING && reactor.loop().nowMs() >= askDueMs) {
            askDueMs = reactor.loop().nowMs() + ASK_AGAIN_MS;
            promotedAtMs = Math.min(promotedAtMs, reactor.loop().wallMs());
            long backupAtMs = RecoveryStage.backupAtMs(reactor.view().placement());
            readSchedules.accept(active -> take(active, backupAtMs));
        }
        proceed();
    }

    /** One that has been stopped is dropped, which lets an operator cut a long search short. */
    private void take(List<Schedule> active, long backupAtMs) {
        Map<String, Walk> next = new LinkedHashMap<>();
        for (Schedule each : active) {
            next.put(each.id(), walks.getOrDefault(each.id(), new Walk(each, backupAtMs, promotedAtMs)));
        }
        walks = next;
        knowsSchedules = true;
    }

    private void proceed() {
        if (stage() != RecoveryStage.REPLAYING || !sincePromotion.isOutwaited()) {
            return;
        }
        int left = STEPS_A_TURN;
        for (Walk walk : walks.values()) {
            while (left > 0 && walk.unanswered < MAX_SEARCHES && hasMore(walk)) {
                SellerAccounts next = accounts().get(walk.account);
                left -= next.costOfReading();
                step(walk, next);
            }
        }
    }

    private boolean hasMore(Walk walk) {
        return walk.latestMs >= walk.earliestMs && walk.account < accounts().size();
    }

    private void step(Walk walk, SellerAccounts accounts) {
        Schedule.Plan plan = walk.schedule.plan();
        long timeMs = walk.timeMs;
        if (timeMs < walk.earliestMs
                || accounts.seller().isEmpty()
                || !accounts.currency().equals(plan.terms().currency())) {
            walk.account++;
            walk.timeMs = walk.latestMs;
            return;
        }
        walk.timeMs -= plan.everyMs();
        String id = Run.PAYOUT_PREFIX + walk.schedule.runIdAt(timeMs);
        if (ledger.find(Saga.key(accounts.seller(), id)) != null) {
            walk.earliestMs = timeMs;
        } else {
            search(walk, timeMs, new OperationRef(OperationRef.Kind.PAYOUT, accounts.seller(), id, 1));
        }
    }

    private void search(Walk walk, long timeMs, OperationRef ref) {
        String currency = walk.schedule.plan().terms().currency();
        walk.unanswered++;
        searches.find(ref, () -> walks.containsKey(walk.schedule.id()), result -> {
            walk.unanswered--;
            GatewayOperation shown = result.operations().stream()
                    .filter(each -> each.amount() > 0 && each.isFor(each.amount(), currency))
                    .max(GatewayOperation.FURTHEST_LAST)
                    .orElse(null);
            if (shown != null) {
                walk.earliestMs = Math.max(walk.earliestMs, timeMs);
            }
            if (shown != null && shown.traceStatus() != Trace.Status.DECLINED) {
                leader.propose(new LedgerCommand.BookPayOut(
                        new LedgerCommand.PayOut(ref.owner(), ref.part(), currency, shown.amount()),
                        shown.traceStatus() == Trace.Status.SUCCEEDED ? shown.id() : ""));
            }
            proceed();
        });
    }

    private List<SellerAccounts> accounts() {
        return ledger.journal().balances().inOrderOpened();
    }

    private RecoveryStage stage() {
        return RecoveryStage.of(reactor.view().placement());
    }
}
