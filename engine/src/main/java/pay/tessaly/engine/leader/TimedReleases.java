package pay.tessaly.engine.leader;

import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.BackgroundPace;
import pay.tessaly.engine.admission.LostCommits;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.money.finance.Reserves;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.pending.PendingFunds;

/**
 * A ledger leader's part in releasing pending funds and reserves at their time. A million legs may name the same midnight, so it goes in small
 * steps, and yields to the shard's other work. It has no state to lose: the shard decides what is due.
 */
final class TimedReleases {
    private static final long STEP_EVERY_MS = 20;

    /** Once it is a second behind. A step takes about a millisecond, so payments keep most of the event loop. */
    private static final long HURRIED_STEP_EVERY_MS = 5;

    private static final long HURRY_AT_LAG_MS = 1000;
    private static final int LEGS_A_STEP = 512;

    private final Reactor reactor;
    private final Leader leader;
    private final PendingFunds pending;
    private final Reserves reserves;
    private final BackgroundPace pace;
    private boolean stepping;

    TimedReleases(Reactor reactor, Leader leader, PendingFunds pending, Reserves reserves) {
        this.reserves = reserves;
        this.reactor = reactor;
        this.leader = leader;
        this.pending = pending;
        pace = new BackgroundPace(reactor.loop(), leader);
    }

    void tick() {
        if (!stepping) {
            step();
        }
    }

    private void step() {
        boolean hasLegs = pending.nextDueMs() <= reactor.loop().wallMs();
        boolean hasReserves = reserves.nextDueMs() <= reactor.loop().wallMs();
        stepping = (hasLegs || hasReserves)
                && leader.holdsLease()
                && !isStandingBy()
                && LostCommits.refusalIfPossible(leader) == null
                && pace.takeStep();
        if (stepping) {
            if (hasLegs) {
                leader.propose(new LedgerCommand.ReleaseDue(LEGS_A_STEP));
            }
            if (hasReserves) {
                leader.propose(new LedgerCommand.OfFinance(reserves.nextStep()));
            }
            leader.later(lagMs() > HURRY_AT_LAG_MS ? HURRIED_STEP_EVERY_MS : STEP_EVERY_MS, this::step);
        }
    }

    /** A restored cluster shows its backup as it is, until it is promoted. */
    boolean isStandingBy() {
        return RecoveryStage.of(reactor.view().placement()) == RecoveryStage.STANDBY;
    }

    void measure(Readings readings) {
        readings.add(Metric.PENDING_LEGS, pending.count());
        readings.add(Metric.RELEASE_LAG, lagMs());
    }

    private long lagMs() {
        return Math.max(0, reactor.loop().wallMs() - Math.min(pending.nextDueMs(), reserves.nextDueMs()));
    }
}
