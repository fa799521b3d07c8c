package pay.tessaly.server.reconcile;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Breaks;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.server.annex.Annex;
import pay.tessaly.server.gateway.References;
import pay.tessaly.server.metrics.Metric;
import pay.tessaly.server.metrics.Readings;
import pay.tessaly.server.shard.Kinds;

/** A shard's reconciliation while one replica leads: it fetches rows, has them matched, and commits the results. */
final class Reconciler implements Annex.Duty {
    private static final long POLL_AT_END_MS = 500;
    private static final long POLL_BEHIND_MS = 100;
    private static final long COMMIT_MS = 1000;

    /** With this much waiting, progress is large, and is saved less often. */
    private static final int MUCH_WAITING = 1000;

    private static final long BUSY_COMMIT_MS = 5000;

    private final ReconcileAnnex annex;
    private final Reconciliation state;
    private final Lane lane;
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

    Reconciler(ReconcileAnnex annex, Leader leader) {
        this.annex = annex;
        this.leader = leader;
        state = annex.state();
        lane = annex.lane();
        startedMs = lane.loop().nowMs();
        proposedAdvances = state.advances();
        matching = new Matching(
                annex.archive(),
                state,
                new References(lane.view().placement().clusterName()),
                annex.feeds().size(),
                this::propose,
                startedMs);
        stopMeasuring = annex.meters().watch(this::measure);
        for (int gateway = 0; gateway < annex.feeds().size(); gateway++) {
            int number = gateway;
            if (readerOf(gateway).id() == annex.shard().id()) {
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
        List<Shard> ledgers = lane.view().placement().shards(Kinds.LEDGER);
        return ledgers.get(gateway % ledgers.size());
    }

    private FeedReader reader(int gateway) {
        return readers.computeIfAbsent(
                gateway, _ -> new FeedReader(lane, annex.feeds().get(gateway), annex.sorter()));
    }

    /** A leader that has never reached the feed's end is at least as far behind as it has led. */
    private void measure(Readings readings) {
        readings.add(Metric.OPEN_BREAKS, state.breaks().openCount());
        readings.add(
                Metric.RECONCILIATION_LAG,
                lane.loop().nowMs() - (committedUpToMs == Matching.NEVER ? startedMs : committedUpToMs));
    }

    @Override
    public void tick() {
        if (leader.backlogMs() > Annex.YIELD_AT_BACKLOG_MS) {
            return;
        }
        long nowMs = lane.loop().nowMs();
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
        var query = new ReconcileQuery.Rows(cursor.gateway, annex.shard().id(), cursor.fetchedSeq);
        lane.router().read(readerOf(cursor.gateway).id(), query, 0, answer -> {
            long nowMs = lane.loop().nowMs();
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
        leader.propose(ReconcileAnnex.addressed(command));
    }

    @Override
    public Reply answer(Decoder query) {
        Breaks breaks = state.breaks();
        return switch (ReconcileQuery.read(query)) {
            case ReconcileQuery.Rows(int gateway, int shard, long afterSeq) ->
                Reply.of(
                        gateway < annex.feeds().size()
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
                        : lane.loop().nowMs() - committedUpToMs,
                rests ? annex.archive().end() : ShardStatus.UNKNOWN,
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
