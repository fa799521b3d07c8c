package pay.tessaly.backoffice.payouts;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.connector.Connector;
import pay.tessaly.engine.connector.ProviderLine;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Ceiling;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Postponed;
import pay.tessaly.money.finance.Postponed.Waits;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.finance.Sweeps;
import pay.tessaly.money.saga.Reply;

/**
 * Keeps one shard's part of a run within what a provider lets its account pay out now. A sale's money is pending there for days, and a
 * payout of it would be declined. So a seller who doesn't fit is {@link Postponed}, unless too little is on its way.
 *
 * <p>The shards and the runs go one after another, or each would count on the same money. A sweep begins once no earlier shard has
 * accounts left in any run, and no later one is in the middle of its own. What older runs wait for comes first, or they might never
 * get it. Nothing rests on this but the number of declines.
 */
final class AvailableFunds {
    private static final Logger LOG = LoggerFactory.getLogger(AvailableFunds.class);
    private static final long TIMEOUT_MS = 10_000;
    private static final long FIRST_PAUSE_MS = 1000;

    /** A run may wait for days, and providers ration reads. */
    private static final long MAX_PAUSE_MS = 600_000;

    /** Refunds and single payouts draw on the same money meanwhile. */
    private static final long READING_KEPT_MS = 5000;

    private final Reactor reactor;
    private final int shard;
    private final Sweeps sweeps;
    private final ProviderLine line;

    /** The most that the sweep's paid and pending payouts may add up to, by the latest reading. */
    private long ceiling;

    /** All that the provider has. Only a reading's first step gets it, since a seller who is postponed later may have sold since. */
    private long whole = Long.MAX_VALUE;

    private long pending;
    private boolean hasReading;
    private long readMs;
    private int doneAtReading;
    private int examinedAtReading;
    private long nextReadMs = Long.MIN_VALUE;
    private long pauseMs = FIRST_PAUSE_MS;
    private boolean isReading;

    AvailableFunds(Reactor reactor, int shard, Sweeps sweeps, ProviderLine line) {
        this.reactor = reactor;
        this.shard = shard;
        this.sweeps = sweeps;
        this.line = line;
    }

    /** How many of these payouts the sweep may start now. */
    int allow(Sweep sweep, int wanted) {
        long nowMs = reactor.loop().nowMs();
        // A run that is paused doesn't use its reading, and must not spend the month's reads on new ones.
        long keptMs = doneBy(sweep) == doneAtReading ? MAX_PAUSE_MS : READING_KEPT_MS;
        if (!hasReading || nowMs - readMs >= keptMs) {
            if (!isReading && nowMs >= nextReadMs) {
                read(sweep);
            }
            return 0;
        }
        long spare = ceiling - sweep.sumOfPayouts();
        int allowed = wanted;
        if (pending > 0 && !sweeps.mayPostpone()) {
            allowed = sweeps.affordable(sweep, spare, wanted);
        } else if (sweeps.mayPostpone() && !isLifted(sweep) && !sweeps.canAdvance(sweep, spare)) {
            allowed = 0;
        }
        if (allowed > 0) {
            pauseMs = FIRST_PAUSE_MS;
        } else {
            if (pauseMs == MAX_PAUSE_MS || pauseMs == 4 * FIRST_PAUSE_MS) {
                LOG.warn(
                        "the payout run {} waits for {} that the provider still has as pending",
                        sweep.run(),
                        sweep.currency());
            }
            hasReading = false;
            nextReadMs = nowMs + pauseMs;
            pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
        }
        // Each reading gets one step all the same, which finds out whether those who wait are still owed as much.
        return sweep.postponed().size() > 0 ? wanted : allowed;
    }

    /** For the step that {@link #allow} has just allowed. */
    Ceiling ceilingOfStep(Sweep sweep) {
        long later = pending > 0 ? whole : Long.MAX_VALUE;
        whole = Long.MAX_VALUE;
        return sweeps.mayPostpone() ? new Ceiling(Math.max(0, ceiling), later, isLifted(sweep)) : Ceiling.NONE;
    }

    /** That nothing is pending holds only for those who were postponed before the reading. Another seller may have sold since. */
    private boolean isLifted(Sweep sweep) {
        return hasReading && pending == 0 && sweeps.progress(sweep.run()).examined() == examinedAtReading;
    }

    private int doneBy(Sweep sweep) {
        return sweeps.progress(sweep.run()).examined() - sweep.postponed().size();
    }

    /** The payouts are counted before the balance is read, so one that is paid between the two is set aside twice, and never not at all. */
    private void read(Sweep sweep) {
        isReading = true;
        long paid = amountOf(sweeps.progress(sweep.run()), Fate.PAID);
        examinedAtReading = sweeps.progress(sweep.run()).examined();
        long claimed =
                sweeps.waits(sweep.run(), sweep.currency(), sweep.startedMs()).ofOtherRuns();
        List<Shard> others = reactor.view().placement().shards(ShardKinds.LEDGER).stream()
                .filter(each -> each.id() < shard || (each.id() > shard && sweeps.mayPostpone()))
                .toList();
        readInTurn(sweep, new ArrayList<>(others), paid - claimed, new ArrayList<>());
    }

    /**
     * @param base what is to be added to the available balance
     * @param earlier what the earlier shards wait for
     */
    private void readInTurn(Sweep sweep, List<Shard> others, long base, List<Waits> earlier) {
        if (others.isEmpty()) {
            line.balance(sweep.currency(), TIMEOUT_MS, balance -> take(sweep, balance, base, earlier), this::tryLater);
            return;
        }
        Subject subject = sweeps.mayPostpone() ? Subject.WAITS : Subject.SWEEP;
        Query query =
                new Query.OfFinance(new FinanceQuery(subject, sweep.currency(), sweep.run(), sweep.startedMs(), 0));
        int asked = others.removeLast().id();
        reactor.router().read(asked, query, 0, answer -> {
            if (!(answer instanceof Answer.Ok ok)) {
                tryLater();
                return;
            }
            Decoder in = Reply.valueOf(ok.body());
            Progress other = Progress.read(in);
            Waits waits = subject == Subject.WAITS ? Waits.read(in) : Waits.NONE;
            if (asked < shard) {
                earlier.add(waits);
            }
            boolean yields = examinedAtReading == 0 && (asked < shard ? waits.hasOtherRun() : waits.isOtherBegun());
            if ((asked > shard || other.isThrough()) && !yields) {
                readInTurn(sweep, others, base - amountOf(other, Fate.PENDING) - waits.ofOtherRuns(), earlier);
            } else {
                tryLater();
            }
        });
    }

    /** An earlier shard goes first whenever one of its postponed sellers fits. */
    private void take(Sweep sweep, Connector.Balance balance, long base, List<Waits> earlier) {
        isReading = false;
        long taken = earlier.stream()
                .filter(waits -> waits.least() <= balance.available())
                .mapToLong(Waits::sum)
                .sum();
        ceiling = base + balance.available() - taken;
        pending = balance.pending();
        whole = balance.available() + pending;
        hasReading = true;
        readMs = reactor.loop().nowMs();
        doneAtReading = doneBy(sweep);
    }

    private void tryLater() {
        isReading = false;
        nextReadMs = reactor.loop().nowMs() + FIRST_PAUSE_MS;
    }

    private static long amountOf(Progress progress, Fate fate) {
        return progress.of(fate).amount().longValue();
    }
}
