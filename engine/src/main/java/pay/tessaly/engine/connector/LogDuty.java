package pay.tessaly.engine.connector;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/**
 * Serves the {@link TransactionLog}, and decides when to read the provider. Providers ration reads, so it looks every second only while
 * money moves or someone waits. It then slows down to once in ten minutes. With the sweeps, that makes about 6,000 reads in an idle month.
 */
public final class LogDuty implements Duty {
    static final int MAX_READ_ROWS = 10_000;

    /** A hint stands for others that a node has held back, and for calls that are still running. */
    private static final long WANTED_BEYOND_MS = 2000;

    private static final long IDLE_PAUSE_MS = 600_000;

    /** The pause is this much shorter than the quiet time before it. */
    private static final int QUIET_PER_PAUSE = 8;

    /** Payments wait for the first reader after a restart, so the sweeps start nothing while it has more than this to read. */
    private static final long BEHIND_S = 20;

    /** A second is read only when it is over, and its last transactions have had a moment to show. */
    private static final long SETTLE_MS = 500;

    /**
     * One of the later readers.
     *
     * @param lagS it finds the transactions that were at most this late
     * @param idleStepS how much time it reads at once where nothing has happened, and at most elsewhere
     */
    private record Sweep(long lagS, long idleStepS) {}

    /** The first is in time to keep a late transaction from opening a break. The last is nearly nine months behind. */
    private static final List<Sweep> SWEEPS = List.of(
            new Sweep(6, 3600),
            new Sweep(90, 7200),
            new Sweep(900, 10_800),
            new Sweep(90_000, 28_800),
            new Sweep(360_000, 28_800),
            new Sweep(1_440_000, 28_800),
            new Sweep(5_760_000, 28_800),
            new Sweep(23_040_000, 28_800));

    /** Whatever is read again starts no later than this reader has got. So it finds all that were late by up to that sweep's lag. */
    private static final int REREADS_FROM = 2;

    /** They fit on a page. A recheck goes back at least so many, so in a quiet account it finds a transaction however late that was. */
    private static final int RECHECKED_ROWS = 90;

    private final Reactor reactor;
    private final Loop loop;
    private final Leader leader;
    private final TransactionLog log;
    private final @Nullable ProviderLine line;
    private final List<LogReader> readers = new ArrayList<>();
    private @Nullable PageReads pages;
    private @Nullable Rechecks rechecks;
    private @Nullable OpeningCheck openingCheck;
    private String readAccount = "";

    /** These are of the steady clock. A new leader counts as busy, since calls in doubt and restarted nodes wait for the feed. */
    private long busyMs;

    private long wantedMs;
    private long askedMs = Long.MIN_VALUE / 2;

    /** @param line null if the node has no connector */
    public LogDuty(Reactor reactor, Leader leader, TransactionLog log, @Nullable ProviderLine line) {
        this.reactor = reactor;
        this.leader = leader;
        this.log = log;
        this.line = line;
        loop = reactor.loop();
        busyMs = loop.nowMs();
        wantedMs = busyMs;
    }

    @Override
    public Decision admit(Decoder command) {
        if (!(LogMessage.read(command) instanceof LogMessage.Begin)) {
            throw new MalformedException("only the log's leader adds to it");
        }
        return Decision.COMMIT;
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        switch (LogMessage.read(query)) {
            case LogMessage.Read(long afterSeq, int limit) ->
                reply.accept(Answer.ok(
                        log.read(new LogMessage.Read(Math.max(0, afterSeq), Math.min(limit, MAX_READ_ROWS)))));
            case LogMessage.Hint(boolean isBusy) -> {
                wantedMs = loop.nowMs();
                busyMs = isBusy ? wantedMs : busyMs;
                reply.accept(Answer.ok(Verdict.OK::writeReply));
            }
            case LogMessage.Recheck(long begunWithinMs) -> {
                long endedAgoMs = recheck(begunWithinMs);
                reply.accept(Answer.ok(Reply.of(out -> out.number(endedAgoMs))::writeReply));
            }
            case LogMessage.Begin _, LogMessage.Append _, LogMessage.Rewind _ ->
                throw new MalformedException("a command is no query");
        }
    }

    private long recheck(long begunWithinMs) {
        if (rechecks == null || line == null) {
            return Rechecks.NOT_YET;
        }
        long nowMs = loop.nowMs();
        if (rechecks.isDue(nowMs - begunWithinMs)) {
            long fromS = Math.min(log.readUntilS(REREADS_FROM), log.createdS(RECHECKED_ROWS));
            rechecks.begin(fromS, line.secondAt(nowMs - SETTLE_MS), nowMs);
        }
        return rechecks.endedAgoMs(nowMs - begunWithinMs, nowMs);
    }

    @Override
    public void tick() {
        if (line == null || log.account().isEmpty() || leader.isDiskNearlyFull() || !line.leadsTo(log.account())) {
            return;
        }
        if (!readAccount.equals(log.account())) {
            readAccount = log.account();
            pages = new PageReads(leader, loop::nowMs, line::list);
            readers.clear();
            rechecks = new Rechecks(reader(0));
            openingCheck = new OpeningCheck(loop, leader, log, line, pages, SWEEPS.getFirst().lagS * 1000);
        }
        while (readers.size() < log.readers()) {
            readers.add(reader(readers.size()));
        }
        requireNonNull(openingCheck).tick();
        rewindIfAhead(line.secondAt(loop.nowMs()));
        readNewest(line);
        sweep(line);
    }

    private LogReader reader(int index) {
        return new LogReader(index, leader, log, requireNonNull(pages), () -> busyMs = loop.nowMs());
    }

    /** The newest row was listed before the date went wrong, or has been read with all before it since. */
    private void rewindIfAhead(long nowS) {
        long reachedS = Math.max(readers.getFirst().askedUntilS(), log.readUntilS(0));
        if (reachedS - nowS <= ProviderClock.DRIFT_MS / 1000
                || !reactor.view().newest().featureLevel().atLeast(FeatureLevel.V0_8)) {
            return;
        }
        long toS;
        try {
            toS = Math.min(nowS, log.createdS(1));
        } catch (Evicted _) {
            // The next tick finds it.
            return;
        }
        readers.getFirst().rewind(toS);
        for (int i = 0; i < readers.size() - 1; i++) {
            readers.get(i + 1).rewind(Math.max(toS - SWEEPS.get(i).lagS, Math.min(toS, log.sinceS())));
        }
        busyMs = loop.nowMs();
    }

    /** The sweeps rest in a quiet time. It has no transactions that are known, so going over it again takes no further request. */
    private void readNewest(ProviderLine provider) {
        long nowMs = loop.nowMs();
        LogReader first = readers.getFirst();
        boolean isWanted = first.askedUntilS() <= provider.secondAt(wantedMs + WANTED_BEYOND_MS);
        long pauseMs = isWanted ? 0 : Math.min((nowMs - busyMs) / QUIET_PER_PAUSE, IDLE_PAUSE_MS);
        long toS = provider.secondAt(nowMs - SETTLE_MS);
        if (nowMs - askedMs >= pauseMs && toS > first.askedUntilS()) {
            askedMs = nowMs;
            long quietSinceS = Math.max(provider.secondAt(busyMs) + 1, log.readUntilS(REREADS_FROM));
            first.read(first.isDone() ? Math.min(quietSinceS, first.askedUntilS()) : first.askedUntilS(), toS);
        }
    }

    private void sweep(ProviderLine provider) {
        boolean isBehind = readers.getFirst().askedUntilS() - log.readUntilS(0) > BEHIND_S;
        for (int i = 0;
                i < SWEEPS.size() && i + 1 < readers.size() && !isBehind && leader.backlogMs() < YIELD_AT_BACKLOG_MS;
                i++) {
            Sweep sweep = SWEEPS.get(i);
            LogReader reader = readers.get(i + 1);
            long toS = Math.min(provider.secondAt(loop.nowMs()) - sweep.lagS, log.readUntilS(0));
            boolean isQuiet = reader.askedUntilS() > provider.secondAt(busyMs) + 1;
            if (toS - reader.askedUntilS() >= (isQuiet ? sweep.idleStepS : Math.min(sweep.idleStepS, sweep.lagS / 3))) {
                reader.read(reader.askedUntilS(), toS);
            }
        }
    }

    @Override
    public void end() {
        if (line != null) {
            line.close();
        }
    }
}
