package pay.tessaly.backoffice.reconcile;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.extension.StateMachineExtension;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Breaks;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** A shard's reconciliation while one replica leads: it fetches rows, has them matched, and commits the results. */
final class Reconciler implements StateMachineExtension.Duty {
    private static final long POLL_AT_END_MS = 500;
    private static final long POLL_BEHIND_MS = 100;
    private static final long COMMIT_MS = 1000;

    /** With this much waiting, progress is large, and is saved less often. */
    private static final int MUCH_WAITING = 1000;

    private static final long BUSY_COMMIT_MS = 5000;

    private final ReconcileExtension extension;
    private final Reconciliation state;
    private final Reactor reactor;
    private final Leader leader;
    private final Matching matching;
    private final Map<Integer, FeedReader> readers = new HashMap<>();
    private final Map<Integer, PositionKeeper> positions = new TreeMap<>();
    private final long startedMs;
    private final Runnable stopMeasuring;
    private long proposedAdvances;
    private long committedAtMs = Matching.NEVER;
    private long proposedUpToMs = Matching.NEVER;
    private long committedUpToMs = Matching.NEVER;
    private boolean workDue;
    private boolean ended;

    Reconciler(ReconcileExtension extension, Leader leader) {
        this.extension = extension;
        this.leader = leader;
        state = extension.state();
        reactor = extension.reactor();
        startedMs = reactor.loop().nowMs();
        proposedAdvances = state.advances();
        matching = new Matching(
                extension.archive(),
                state,
                new References(reactor.view().placement().clusterName()),
                extension.feeds().size(),
                this::propose,
                startedMs);
        stopMeasuring = extension.meters().watch(this::measure);
        for (int gateway = 0; gateway < extension.feeds().size(); gateway++) {
            int number = gateway;
            if (readerOf(gateway).id() == extension.shard().id()) {
                positions.put(
                        gateway,
                        new PositionKeeper(
                                reader(gateway),
                                state.position(gateway),
                                reached -> propose(new ReconcileCommand.SavePosition(number, reached))));
            }
        }
    }

    private Shard readerOf(int gateway) {
        List<Shard> ledgers = reactor.view().placement().shards(ShardKinds.LEDGER);
        return ledgers.get(gateway % ledgers.size());
    }

    private FeedReader reader(int gateway) {
        return readers.computeIfAbsent(
                gateway, _ -> new FeedReader(reactor, extension.feeds().get(gateway), extension.sorter()));
    }

    /** A leader that has never reached the feed's end is at least as far behind as it has led. */
    private void measure(Readings readings) {
        readings.add(Metric.OPEN_BREAKS, state.breaks().openCount());
        readings.add(
                Metric.RECONCILIATION_LAG,
                reactor.loop().nowMs() - (committedUpToMs == Matching.NEVER ? startedMs : committedUpToMs));
    }

    @Override
    public void tick() {
        if (leader.backlogMs() > StateMachineExtension.YIELD_AT_BACKLOG_MS) {
            return;
        }
        long nowMs = reactor.loop().nowMs();
        for (FeedCursor cursor : matching.cursors()) {
            if (nowMs >= cursor.dueMs && matching.wantsRows()) {
                fetch(cursor, nowMs);
            }
        }
        if (matching.work(nowMs) && !workDue) {
            workDue = true;
            leader.later(1, () -> {
                workDue = false;
                tick();
            });
        }
        commit(nowMs);
        if (state.books().level().atLeast(FeatureLevel.V0_3)) {
            positions.values().forEach(keeper -> keeper.tick(nowMs));
        }
    }

    private void fetch(FeedCursor cursor, long askedMs) {
        cursor.dueMs = Long.MAX_VALUE;
        var query = new ReconcileQuery.Rows(cursor.gateway, extension.shard().id(), cursor.fetchedSeq);
        reactor.router().read(readerOf(cursor.gateway).id(), query, 0, answer -> {
            long nowMs = reactor.loop().nowMs();
            cursor.dueMs = nowMs + POLL_AT_END_MS;
            if (answer instanceof Answer.Ok ok && !ended) {
                FeedSlice slice = FeedSlice.read(Reply.valueOf(ok.body()));
                if (slice.endAgeMs() == FeedSlice.NOT_AT_END && slice.problem().isEmpty()) {
                    cursor.dueMs = slice.lastSeq() > cursor.fetchedSeq ? nowMs : nowMs + POLL_BEHIND_MS;
                }
                cursor.problem = slice.problem();
                matching.take(cursor, slice, askedMs, nowMs);
            }
        });
    }

    private void commit(long nowMs) {
        if (state.advances() < proposedAdvances) {
            return;
        }
        committedUpToMs = matching.hasChanged() ? proposedUpToMs : matching.judgedUpToMs();
        proposedUpToMs = committedUpToMs;
        long everyMs = matching.waiting() > MUCH_WAITING ? BUSY_COMMIT_MS : COMMIT_MS;
        boolean due = matching.hasFindings()
                // One batch of entries at a time, so that a flood of breaks can't fill the outbox.
                ? !state.books().owes(entry -> entry.kind().isAboutBreak())
                : matching.hasChanged() && nowMs >= committedAtMs + everyMs;
        if (due) {
            committedAtMs = nowMs;
            proposedUpToMs = matching.judgedUpToMs();
            proposedAdvances++;
            propose(matching.advance(nowMs));
        }
    }

    private void propose(ReconcileCommand command) {
        leader.propose(ReconcileExtension.addressed(command));
    }

    @Override
    public Reply answer(Decoder query) {
        Breaks breaks = state.breaks();
        return switch (ReconcileQuery.read(query)) {
            case ReconcileQuery.Rows(int gateway, int shard, long afterSeq) ->
                Reply.of(
                        gateway < extension.feeds().size()
                                ? reader(gateway).slice(shard, afterSeq)
                                : new FeedSlice(
                                        "",
                                        afterSeq,
                                        new byte[0],
                                        FeedSlice.NOT_AT_END,
                                        "the nodes' --gateway lists differ"));
            case ReconcileQuery.Status() -> Reply.of(status());
            case ReconcileQuery.Positions() ->
                Reply.of(out -> out.list(
                        positions.entrySet(),
                        (each, to) -> each.getValue().current().write(to.number(each.getKey()))));
            case ReconcileQuery.ListBreaks(int afterNumber, boolean onlyOpen, int limit) ->
                Reply.of(out -> out.list(breaks.list(afterNumber, onlyOpen, limit), Break::write));
            case ReconcileQuery.ListLateFacts(int afterNumber, int limit) ->
                Reply.of(out -> out.list(state.lateFacts(afterNumber, limit), LateFact::write));
            case ReconcileQuery.FindBreak(int number) -> {
                Break found = breaks.find(number);
                yield found == null
                        ? Verdict.NOT_FOUND
                        : Reply.of(out -> found.write(out.flag(breaks.isPosting(found))));
            }
        };
    }

    private ShardStatus status() {
        boolean rests = matching.waiting() == 0
                && matching.hasScannedAll()
                && !matching.hasChanged()
                && state.advances() == proposedAdvances
                && !state.books().isBusy();
        return new ShardStatus(
                state.atGateway(),
                state.inLedger(),
                state.matched(),
                matching.waiting(),
                state.breaks().openCount(),
                committedUpToMs == Matching.NEVER
                        ? ShardStatus.UNKNOWN
                        : reactor.loop().nowMs() - committedUpToMs,
                rests ? extension.archive().end() : ShardStatus.UNKNOWN,
                matching.cursors().stream()
                        .map(cursor -> new ShardStatus.Feed(cursor.takenSeq, cursor.problem))
                        .toList());
    }

    @Override
    public void end() {
        ended = true;
        stopMeasuring.run();
    }
}
