package pay.tessaly.backoffice.payouts;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.connector.Connector;
import pay.tessaly.engine.connector.ProviderLine;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.finance.Sweeps;
import pay.tessaly.money.saga.Reply;

/**
 * Keeps one shard's part of a run within what a provider lets its account pay out now. A sale's money is pending there for days, and a
 * payout of it would be declined. So the run waits for it, unless no more is on its way.
 *
 * <p>The shards go one after another, or each would count on the same money. Nothing rests on this but the number of declines.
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

    private boolean isMoreComing;
    private boolean hasReading;
    private long readMs;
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
        Progress own = sweeps.progress(sweep.run());
        // A run that is paused doesn't use its reading, and must not spend the month's reads on new ones.
        long keptMs = own.examined() == examinedAtReading ? MAX_PAUSE_MS : READING_KEPT_MS;
        if (!hasReading || nowMs - readMs >= keptMs) {
            if (!isReading && nowMs >= nextReadMs) {
                read(sweep);
            }
            return 0;
        }
        long spare = ceiling - amountOf(own, Fate.PAID) - amountOf(own, Fate.PENDING);
        int allowed = isMoreComing ? sweeps.affordable(sweep, spare, wanted) : wanted;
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
        return allowed;
    }

    /** The payouts are counted before the balance is read, so one that is paid between the two is set aside twice, and never not at all. */
    private void read(Sweep sweep) {
        isReading = true;
        long paid = amountOf(sweeps.progress(sweep.run()), Fate.PAID);
        List<Shard> earlier = reactor.view().placement().shards(ShardKinds.LEDGER).stream()
                .filter(each -> each.id() < shard)
                .toList();
        readInTurn(sweep, new ArrayList<>(earlier), paid);
    }

    /** @param base what is to be added to the available balance */
    private void readInTurn(Sweep sweep, List<Shard> earlier, long base) {
        if (earlier.isEmpty()) {
            line.balance(sweep.currency(), TIMEOUT_MS, balance -> take(sweep, balance, base), this::tryLater);
            return;
        }
        Query query = new Query.OfFinance(Subject.SWEEP.of(sweep.run()));
        reactor.router().read(earlier.removeLast().id(), query, 0, answer -> {
            Progress other = answer instanceof Answer.Ok ok ? Progress.read(Reply.valueOf(ok.body())) : null;
            if (other != null && (other.isOver() || (other.accounts() > 0 && other.examined() == other.accounts()))) {
                readInTurn(sweep, earlier, base - amountOf(other, Fate.PENDING));
            } else {
                tryLater();
            }
        });
    }

    private void take(Sweep sweep, Connector.Balance balance, long base) {
        isReading = false;
        ceiling = base + balance.available();
        isMoreComing = balance.pending() > 0;
        hasReading = true;
        readMs = reactor.loop().nowMs();
        examinedAtReading = sweeps.progress(sweep.run()).examined();
    }

    private void tryLater() {
        isReading = false;
        nextReadMs = reactor.loop().nowMs() + FIRST_PAUSE_MS;
    }

    private static long amountOf(Progress progress, Fate fate) {
        return progress.of(fate).amount().longValue();
    }
}
