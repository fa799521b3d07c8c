package pay.tessaly.engine.recovery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.shard.Timetable;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.Schedule;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/**
 * Books, before the resume, the payouts of the lost cluster's runs whose ids can be known: those that were open in the backup, and
 * each schedule's since then. Pending ones have no row. A run that paid says nothing of earlier ones, since the lost cluster may itself
 * have been restored, and have started it beside their payouts. The latest times come first, as an operator may cut the search short.
 */
final class LostRuns {
    private static final int MAX_SEARCHES = 128;
    private static final int STEPS_A_TURN = 2000;
    private static final long ASK_AGAIN_MS = 5000;

    /** A run that has yet to reach some sellers holds all later ones up, and at most 100 are open. */
    private static final int NEWEST_RUNS = 1000;

    private static final class Walk {
        final String key;
        final String currency;
        final LongFunction<String> runIdAt;
        final LongUnaryOperator lastTimeBy;
        final long latestMs;
        final long earliestMs;

        /** The time that is being searched for, and the next account at it. */
        long timeMs;

        int account;

        /** How many accounts have had every later time. Accounts are only ever added, also by the sales that are sent again meanwhile. */
        int joined;

        /** The next time of the first account that hasn't. */
        long joiningMs;

        boolean hasSellers;
        int unanswered;

        Walk(Schedule schedule, long backupAtMs, long promotedAtMs) {
            key = "schedule:" + schedule.id();
            currency = schedule.plan().terms().currency();
            runIdAt = schedule::runIdAt;
            lastTimeBy = Timetable.lastTimesOf(schedule);
            latestMs = lastTimeBy.applyAsLong(promotedAtMs);
            earliestMs = Math.max(schedule.plan().firstAtMs(), lastTimeBy.applyAsLong(backupAtMs));
            timeMs = latestMs;
            joiningMs = latestMs;
        }

        /** It has the one time 0. */
        Walk(Run run) {
            key = "run:" + run.id();
            currency = run.terms().currency();
            runIdAt = _ -> run.id();
            lastTimeBy = LongUnaryOperator.identity();
            latestMs = 0;
            earliestMs = 0;
        }

        long timeBefore(long laterMs) {
            return Math.min(laterMs - 1, lastTimeBy.applyAsLong(laterMs - 1));
        }

        boolean endsWith(Run run) {
            return latestMs >= earliestMs
                    && runIdAt.apply(earliestMs).equals(run.id())
                    && currency.equals(run.terms().currency());
        }

        boolean concerns(SellerAccounts accounts) {
            return !accounts.seller().isEmpty() && accounts.currency().equals(currency);
        }
    }

    private final Reactor reactor;
    private final Leader leader;
    private final Ledger ledger;
    private final Searches searches;
    private final SincePromotion sincePromotion;
    private final BiConsumer<FinanceQuery, Consumer<@Nullable Decoder>> askHome;
    private Map<String, Walk> walks = Map.of();
    private long listsAsked;
    private long listTaken;
    private long promotedAtMs = Long.MAX_VALUE;
    private long askDueMs = Long.MIN_VALUE;

    /** @param askHome gives the home shard's answer, or null */
    LostRuns(
            Reactor reactor,
            Leader leader,
            Ledger ledger,
            Searches searches,
            SincePromotion sincePromotion,
            BiConsumer<FinanceQuery, Consumer<@Nullable Decoder>> askHome) {
        this.reactor = reactor;
        this.leader = leader;
        this.ledger = ledger;
        this.searches = searches;
        this.sincePromotion = sincePromotion;
        this.askHome = askHome;
    }

    /** How many payouts the resume must still wait for. It is at least 1 while there may be more. */
    int count() {
        boolean hasMore = listTaken == 0 || walks.values().stream().anyMatch(this::hasMore);
        return stage().hasResumed() ? 0 : Math.max(unanswered(), hasMore ? 1 : 0);
    }

    private int unanswered() {
        return walks.values().stream().mapToInt(walk -> walk.unanswered).sum();
    }

    void tick() {
        if (reactor.loop().nowMs() >= askDueMs) {
            refresh(_ -> {});
        }
        proceed();
    }

    /** @param then is told whether {@link #count} now covers every run and schedule that exists at this call */
    void refresh(Consumer<Boolean> then) {
        if (stage() != RecoveryStage.REPLAYING) {
            then.accept(true);
            return;
        }
        askDueMs = reactor.loop().nowMs() + ASK_AGAIN_MS;
        promotedAtMs = Math.min(promotedAtMs, reactor.loop().wallMs());
        long backupAtMs = RecoveryStage.backupAtMs(reactor.view().placement());
        long number = ++listsAsked;
        askHome.accept(FinanceQuery.Subject.SCHEDULES.of(""), schedules -> {
            if (schedules == null) {
                then.accept(false);
                return;
            }
            List<Schedule> active = schedules.list(Schedule::read);
            askHome.accept(FinanceQuery.Subject.RUNS.page(Trail.NONE, NEWEST_RUNS), runs -> {
                if (runs != null && number > listTaken) {
                    listTaken = number;
                    take(active, runs.list(Run::read), backupAtMs);
                }
                then.accept(listTaken >= number);
            });
        });
    }

    /**
     * A schedule that has been stopped is dropped, which lets an operator cut a long search short. A run that is canceled isn't. Those
     * that a schedule has started since the backup are among its times, and so is its last before that.
     */
    private void take(List<Schedule> active, List<Run> runs, long backupAtMs) {
        List<Walk> ofSchedules = active.stream()
                .map(each -> new Walk(each, backupAtMs, promotedAtMs))
                .toList();
        Stream<Walk> ofRuns = runs.stream()
                .filter(run -> !run.isFinal() || run.finishedAtMs() >= backupAtMs)
                .filter(run -> run.schedule().isEmpty() || run.createdAtMs() <= backupAtMs)
                .filter(run -> ofSchedules.stream()
                        .noneMatch(walk -> walks.getOrDefault(walk.key, walk).endsWith(run)))
                .map(Walk::new);
        Map<String, Walk> next = new LinkedHashMap<>();
        Stream.concat(ofSchedules.stream(), ofRuns)
                .forEach(walk -> next.put(walk.key, walks.getOrDefault(walk.key, walk)));
        walks = next;
    }

    private void proceed() {
        if (stage() != RecoveryStage.REPLAYING || !sincePromotion.isOutwaited()) {
            return;
        }
        int left = STEPS_A_TURN;
        for (Walk walk : walks.values()) {
            while (left > 0 && walk.unanswered < MAX_SEARCHES && hasMore(walk)) {
                boolean isJoining = walk.joined < accounts().size();
                SellerAccounts next = accounts().get(isJoining ? walk.joined : walk.account);
                left -= next.costOfReading();
                if (isJoining) {
                    join(walk, next);
                } else {
                    step(walk, next);
                }
            }
        }
    }

    private boolean hasMore(Walk walk) {
        return walk.latestMs >= walk.earliestMs
                && (walk.joined < accounts().size() || (walk.hasSellers && walk.timeMs >= walk.earliestMs));
    }

    private void join(Walk walk, SellerAccounts accounts) {
        long timeMs = walk.joiningMs;
        walk.hasSellers |= walk.concerns(accounts);
        if (walk.concerns(accounts) && timeMs > walk.timeMs) {
            walk.joiningMs = walk.timeBefore(timeMs);
            search(walk, accounts.seller(), timeMs);
        } else {
            walk.joined++;
            walk.joiningMs = walk.latestMs;
        }
    }

    private void step(Walk walk, SellerAccounts accounts) {
        long timeMs = walk.timeMs;
        if (++walk.account == walk.joined) {
            walk.account = 0;
            walk.timeMs = walk.timeBefore(timeMs);
        }
        if (walk.concerns(accounts)) {
            search(walk, accounts.seller(), timeMs);
        }
    }

    private void search(Walk walk, String seller, long timeMs) {
        String id = Run.PAYOUT_PREFIX + walk.runIdAt.apply(timeMs);
        if (ledger.find(Saga.key(seller, id)) != null) {
            return;
        }
        var ref = new OperationRef(OperationRef.Kind.PAYOUT, seller, id, 1);
        String currency = walk.currency;
        walk.unanswered++;
        searches.find(ref, () -> walk.equals(walks.get(walk.key)), result -> {
            walk.unanswered--;
            GatewayOperation shown = result.operations().stream()
                    .filter(each -> each.amount() > 0 && each.isFor(each.amount(), currency))
                    .max(GatewayOperation.FURTHEST_LAST)
                    .orElse(null);
            if (shown != null && shown.traceStatus() != Trace.Status.DECLINED) {
                leader.propose(new LedgerCommand.BookPayOut(
                        new LedgerCommand.PayOut(ref.owner(), ref.part(), currency, shown.amount()).at(shown.gateway()),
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
