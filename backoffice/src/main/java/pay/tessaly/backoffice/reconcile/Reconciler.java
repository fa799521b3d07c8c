package pay.tessaly.backoffice.reconcile;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.backoffice.legacy.Mending;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.BackgroundPace;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.engine.recovery.OldOperations;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.split.Redirect;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.legacy.FailedSales;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Breaks;
import pay.tessaly.money.reconcile.CheckoutsRead;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.MisplacedRows;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** A shard's reconciliation while one replica leads: it fetches rows, has them matched, and commits the results. */
final class Reconciler implements Duty {
    private static final long COMMIT_MS = 1000;

    /** With this much waiting, progress is large, and is saved less often. */
    private static final int MUCH_WAITING = 1000;

    private static final long BUSY_COMMIT_MS = 5000;

    private final ReconcileContext context;
    private final Reconciliation state;
    private final Reactor reactor;
    private final Leader leader;
    private final BackgroundPace pace;
    private final Matching matching;
    private final Mending mending;
    private final FailedSales failedSales;
    private final UnarchivedRows unarchived;
    private final RollbackCheck rollback;
    private final FailureTotals failures;
    private final ResolvedRows resolvedRows;
    private final FailureCourier courier;
    private final Runnable stopWitnessing;
    private final Map<Integer, FeedReader> readers = new HashMap<>();
    private final Map<Integer, FeedSource> sources = new HashMap<>();
    private final Map<Integer, FeedRelay> relays = new TreeMap<>();
    private final Map<Integer, PositionKeeper> positions = new TreeMap<>();
    private final Map<Integer, Rereading> rereadings = new HashMap<>();
    private final References references;
    private final long startedMs;
    private final Runnable stopMeasuring;
    /** How many working shards were known when the caches of rows were last emptied. */
    private int sortedFor;

    /** How many gateways it knows of. */
    private int followed;

    private long proposedAdvances;
    private long committedAtMs = Matching.NEVER;
    private long proposedUpToMs = Matching.NEVER;
    private long committedUpToMs = Matching.NEVER;
    private boolean proposedSeries;
    private boolean workDue;

    Reconciler(ReconcileContext context, Leader leader, BackupHold backup) {
        this.context = context;
        this.leader = leader;
        pace = new BackgroundPace(context.reactor().loop(), leader);
        state = context.state();
        reactor = context.reactor();
        startedMs = reactor.loop().nowMs();
        proposedAdvances = state.advances();
        references = new References(reactor.view().placement().clusterName());
        mending = new Mending(context.history(), state, references, this::propose);
        failedSales = new FailedSales(context.history(), state);
        int founded = roster().founded();
        failures = new FailureTotals(state, founded);
        resolvedRows = new ResolvedRows(state, founded);
        courier =
                new FailureCourier(reactor, leader.gate(), context.shard().id(), state, founded, backup, this::propose);
        matching = new Matching(
                context.history(),
                state,
                references,
                founded,
                this::propose,
                courier,
                Sideline.of(reactor, leader, this::tick),
                startedMs);
        rollback = new RollbackCheck(
                leader,
                reactor.loop(),
                state,
                references,
                () -> leader.gate().isStandby()
                        || RecoveryStage.of(reactor.view().placement()) != RecoveryStage.LIVE,
                () -> Era.beganAtMs(reactor.view().placement()),
                sinceMs -> roster().count() == 1
                        && reactor.loop().mostMsSince(sinceMs)
                                < context.gateways().at(0).keyTtlMs() / 2);
        unarchived = new UnarchivedRows(state);
        if (leader.gate().isStandby()) {
            matching.standBy(unarchived::notice);
        }
        var witness = new FeedWitness(matching, context.feeds(), state.breaks(), () -> committedUpToMs);
        stopWitnessing = context.shardFeed().attach(witness);
        stopMeasuring = context.meters().watch(this::measure);
        followRoster();
    }

    private GatewayRoster roster() {
        return GatewayRoster.of(reactor.view().newest());
    }

    private void followRoster() {
        for (; followed < context.feeds().size(); followed++) {
            int gateway = followed;
            matching.follow(gateway + 1);
            if (readerOf(gateway).id() == context.shard().id()) {
                leader.continuity().onReadingForOthers();
                positions.put(
                        gateway,
                        new PositionKeeper(
                                reader(gateway),
                                () -> state.position(gateway),
                                reached -> propose(new ReconcileCommand.SavePosition(gateway, reached))));
            }
        }
    }

    private Shard readerOf(int gateway) {
        List<Shard> ledgers = reactor.view().placement().shards(ShardKinds.LEDGER);
        return ledgers.get(gateway % ledgers.size());
    }

    private FeedReader reader(int gateway) {
        return readers.computeIfAbsent(gateway, _ -> {
            Settlements feed = context.feeds().get(gateway);
            feed.hurryWhile(() -> rollback.isAwaited(gateway));
            return new FeedReader(reactor, new RepeatedReads(feed, reactor.loop()), context.sorter());
        });
    }

    private FeedSource source(int gateway) {
        return sources.computeIfAbsent(
                gateway,
                _ -> new FeedSource(
                        reactor,
                        gateway,
                        context.shard().id(),
                        readerOf(gateway).id()));
    }

    private FeedRelay relay(int gateway) {
        return relays.computeIfAbsent(
                gateway,
                _ -> new FeedRelay(
                        reactor.loop()::nowMs,
                        (feed, afterSeq, then) -> source(gateway).fetch(true, feed, afterSeq, then)));
    }

    /** A leader that has never reached the feed's end is at least as far behind as it has led. */
    private void measure(Readings readings) {
        if (ownership().isFilling()) {
            return;
        }
        readings.add(Metric.OPEN_BREAKS, state.breaks().openCount());
        readings.add(
                Metric.RECONCILIATION_LAG,
                reactor.loop().nowMs() - (committedUpToMs == Matching.NEVER ? startedMs : committedUpToMs));
    }

    @Override
    public void tick() {
        followSplits();
        followRoster();
        reportComparison();
        relays.values().forEach(FeedRelay::tick);
        if (awaitsSeries() || !pace.takeStep()) {
            return;
        }
        long nowMs = reactor.loop().nowMs();
        for (FeedCursor cursor : matching.cursors()) {
            if (nowMs >= cursor.dueMs && matching.wantsRows(cursor)) {
                fetch(cursor, nowMs);
            }
        }
        boolean moreToMend = mending.work();
        if (state.books().level().atLeast(FeatureLevel.V0_6)
                && !state.needsMending()
                && !ownership().isFilling()) {
            Evicted.interrupts(() -> failedSales.step(this::review));
        }
        boolean moreToCount = count();
        resolvedRows.pair(this::propose);
        if (leader.gate().isStandby()) {
            unarchived.readOn();
        }
        if ((matching.work(nowMs) || matching.awaitsCommits() || moreToMend || moreToCount) && !workDue) {
            workDue = true;
            leader.later(1, () -> {
                workDue = false;
                tick();
            });
        }
        commit(nowMs);
        rollback.saveSeen(matching.cursors(), this::propose);
        courier.tick();
        if (state.books().level().atLeast(FeatureLevel.V0_3)) {
            positions.forEach((gateway, keeper) -> keeper.tick(nowMs, rollback.isAwaited(gateway)));
        }
        positions.keySet().forEach(this::reread);
    }

    /** A split may have moved the leg since its failure. */
    private boolean review(Correction leg) {
        var command = new ReconcileCommand.Correct(leg);
        if (!ownership().owns(leg.checkout())) {
            return courier.forward(
                    command, new OperationRef(OperationRef.Kind.CAPTURE, leg.checkout(), leg.seller(), 1));
        }
        propose(command);
        return true;
    }

    /** Every adapter writes failure rows from V0_7 on. After a restore, a read must also come later than all that the lost cluster did. */
    private void reread(int place) {
        Placement placement = reactor.view().newest();
        if (OldOperations.areUnread(placement, place)
                && placement.featureLevel().atLeast(FeatureLevel.V0_7)
                && !leader.gate().isStandby()
                && RecoveryStage.isOutwaited(placement)) {
            rereadings
                    .computeIfAbsent(place, _ -> new Rereading(context, place, references, courier))
                    .tick(matching.cursors().get(place), reader(place).isEmpty());
        }
    }

    /** A restored shard opens no break under an id that the lost cluster may have used for another. */
    private boolean awaitsSeries() {
        Placement placement = reactor.view().placement();
        int series = Break.seriesOf(placement.clusterId());
        boolean awaits = state.breaks().series() != series
                && (!RecoveryStage.of(placement).hasResumed() || leader.gate().isStandby())
                && !ownership().isFilling();
        if (awaits && !proposedSeries) {
            proposedSeries = true;
            propose(new ReconcileCommand.StartSeries(series));
        }
        return awaits;
    }

    /** Rows that were sorted before a child was known lack its share, which would pass for missing at the gateway. */
    private void followSplits() {
        int working = reactor.view().placement().splits().workingCount();
        if (working > sortedFor) {
            sortedFor = working;
            relays.clear();
            readers.values().forEach(FeedReader::forgetPages);
        }
    }

    private Ownership ownership() {
        return state.books().ownership();
    }

    private void fetch(FeedCursor cursor, long askedMs) {
        cursor.dueMs = Long.MAX_VALUE;
        int self = context.shard().id();
        long afterSeq = rollback.readsAfter(cursor);
        Consumer<@Nullable FeedBatch> take = batch -> {
            long pauseMs = rollback.adjust(FeedSource.pauseMs(batch, afterSeq), cursor);
            FeedSlice slice = batch == null ? null : batch.sliceOf(self);
            if (slice == null
                    || (!isKnown(cursor.gateway) && leader.continuity().isWatched())) {
                cursor.dueMs = reactor.loop().nowMs() + pauseMs;
                return;
            }
            rollback.check(cursor, slice, () -> context.feeds().get(cursor.gateway), passes -> {
                cursor.dueMs = reactor.loop().nowMs() + pauseMs;
                if (!passes) {
                    return;
                }
                if (afterSeq == cursor.fetchedSeq) {
                    take(cursor, slice, askedMs);
                } else {
                    rollback.onCheckedAhead(cursor, slice, askedMs);
                }
                reportComparison();
            });
        };
        // A relay gets its own rows with its subtree's.
        FeedRelay own = relays.get(cursor.gateway);
        FeedBatch cached = own == null ? null : own.serve(shard -> shard == self, cursor.feed, afterSeq);
        if (cached == null) {
            source(cursor.gateway)
                    .fetch(false, cursor.feed, afterSeq, batch -> leader.ifLeading(() -> take.accept(batch)));
        } else {
            take.accept(cached);
        }
    }

    private void take(FeedCursor cursor, FeedSlice slice, long askedMs) {
        cursor.problem = slice.problem();
        matching.take(cursor, slice, askedMs, reactor.loop().nowMs());
        if (!cursor.problem.isEmpty() && mayGoWithout(cursor.gateway)) {
            cursor.completeMs = Math.max(cursor.completeMs, askedMs);
        }
    }

    /**
     * A retired gateway's provider may have closed the account, and that must not stop the books for good. But its feed may be the only
     * one to show a loss, so a shard in doubt needs an operator's word for that.
     */
    private boolean mayGoWithout(int gateway) {
        return leader.continuity().isAssured() ? roster().isRetired(gateway) : roster().isClosed(gateway);
    }

    private void reportComparison() {
        rollback.report(matching.cursors(), place -> roster().nameAt(place));
    }

    private boolean isKnown(int gateway) {
        return gateway < context.feeds().size();
    }

    private FeedBatch readRows(int gateway, IntPredicate shards, long afterSeq) {
        PositionKeeper keeper = positions.get(gateway);
        if (keeper != null && rollback.isAwaited(gateway)) {
            reader(gateway).hurry(afterSeq);
        }
        return keeper == null
                ? FeedBatch.none(afterSeq, "a node has yet to hear of this gateway")
                : keeper.batch(shards, afterSeq);
    }

    private Reply relayRows(ReconcileQuery.RelayedRows asked) {
        IntPredicate shards = asked.subtree() ? RelayTree.subtree(asked.shard()) : shard -> shard == asked.shard();
        FeedBatch batch =
                isKnown(asked.gateway()) ? relay(asked.gateway()).serve(shards, asked.feed(), asked.afterSeq()) : null;
        return Reply.of(batch == null ? out -> out.flag(false) : out -> batch.write(out.flag(true)));
    }

    private void commit(long nowMs) {
        if (roster().count() > 1
                && state.books().level().atLeast(FeatureLevel.V0_6)
                && !state.breaks().index().tellsGatewaysApart()) {
            propose(new ReconcileCommand.TellGatewaysApart(roster().founded()));
        }
        if (state.advances() < proposedAdvances) {
            return;
        }
        committedUpToMs = matching.hasChanged() ? proposedUpToMs : matching.judgedUpToMs();
        proposedUpToMs = committedUpToMs;
        long everyMs = matching.waiting() > MUCH_WAITING ? BUSY_COMMIT_MS : COMMIT_MS;
        boolean due = !matching.findings().isEmpty()
                // One batch of entries at a time, so that a flood of breaks can't fill the outbox.
                ? !state.books().owes(entry -> entry.kind().isAboutBreak())
                : matching.hasChanged() && nowMs >= committedAtMs + everyMs;
        if (due
                && matching.canAdvance()
                && !Evicted.interrupts(() -> enclose(new CheckoutsRead(state).byAdvance(matching.findings())))) {
            committedAtMs = nowMs;
            proposedUpToMs = matching.judgedUpToMs();
            proposedAdvances++;
            propose(matching.advance(nowMs));
        }
    }

    /** @throws Evicted if it needs a checkout that has yet to be fetched. Nothing is proposed then */
    private void propose(ReconcileCommand command) {
        enclose(new CheckoutsRead(state).by(command));
        leader.propose(context.history().around(PartTag.RECONCILIATION.address(command)));
    }

    private void enclose(Stream<String> checkouts) {
        if (context.history().encloses()) {
            context.history().startCommand();
            checkouts.forEach(context.history()::enclose);
        }
    }

    @Override
    public Decision admit(Decoder in) {
        ReconcileCommand command = ReconcileCommand.read(in);
        Answer refusal = screen(command);
        if (refusal == null) {
            enclose(new CheckoutsRead(state).by(command));
        }
        return Decision.commitUnless(refusal);
    }

    private @Nullable Answer screen(ReconcileCommand command) {
        return switch (command) {
            case ReconcileCommand.TakeBack(Movement fact, OperationRef parent) -> {
                Answer moved = redirect(parent.owner());
                yield moved == null && state.books().needsFeed(fact, parent)
                        ? Answer.ok(Verdict.OK::writeReply)
                        : moved;
            }
            case ReconcileCommand.TakeFailureRow row -> redirect(row.parent().owner());
            case ReconcileCommand.Reinstate record -> redirect(record.checkout());
            case ReconcileCommand.BookRow row -> redirect(row.row().id());
            case ReconcileCommand.FailedElsewhere told -> {
                Answer refusal = courier.refusalOfNotice();
                yield refusal != null ? refusal : redirect(told.failure().id());
            }
            case ReconcileCommand.Resolve asked -> redirectBreak(asked.number());
            case ReconcileCommand.ResolveUnknown asked -> redirectBreak(asked.number());
            case ReconcileCommand.Correct(Correction leg) when leg.isReview() -> redirect(leg.checkout());
            case ReconcileCommand.Correct _,
                    ReconcileCommand.PostAgain _,
                    ReconcileCommand.Mended _,
                    ReconcileCommand.Told _,
                    ReconcileCommand.TickRows _,
                    ReconcileCommand.TellGatewaysApart _,
                    ReconcileCommand.PairResolved _,
                    ReconcileCommand.SaveSeen _,
                    ReconcileCommand.StartSeries _ ->
                throw new MalformedException("only a shard's leader mends its books");
            case ReconcileCommand.Advance _, ReconcileCommand.SavePosition _ -> null;
        };
    }

    private @Nullable Answer redirect(String id) {
        return Redirect.ofId(ownership(), context.shard().id(), id);
    }

    /** A child has copies of its parent's other breaks too, which no id names. */
    private @Nullable Answer redirectBreak(int number) {
        if (ownership().isFilling()) {
            return new Answer.Moved(context.shard().id());
        }
        Break found = state.breaks().find(number);
        if (found == null || ownership().owns(found.subject())) {
            return null;
        }
        return ownership().heirOf(found.subject()) == Ownership.NO_SHARD
                ? Answer.ok(Verdict.NOT_FOUND::writeReply)
                : redirect(found.subject());
    }

    @Override
    public void read(Decoder in, Consumer<Answer> reply) {
        followSplits();
        followRoster();
        ReconcileQuery query = ReconcileQuery.read(in);
        Answer refusal = switch (query) {
            case ReconcileQuery.SortedFor asked
            when asked.shards() > sortedFor -> Answer.unavailable("this node has yet to learn of a split");
            case ReconcileQuery.FindBreak(int number) -> redirectBreak(number);
            case ReconcileQuery.HasUnarchived _
            when committedUpToMs == Matching.NEVER -> Answer.unavailable("a new leader is reading the feeds");
            case ReconcileQuery.HasUnarchived _
            when !unarchived.readOn() -> Answer.unavailable("a shard's leader is reading its breaks");
            default -> null;
        };
        reply.accept(refusal != null ? refusal : Answer.ok(answer(query)::writeReply));
    }

    private Reply answer(ReconcileQuery query) {
        Breaks breaks = state.breaks();
        return switch (query) {
            case ReconcileQuery.SortedFor asked -> answer(asked.rows());
            case ReconcileQuery.Rows(int gateway, int shard, long afterSeq) ->
                Reply.of(readRows(gateway, each -> each == shard, afterSeq).sliceOf(shard));
            case ReconcileQuery.SubtreeRows(int gateway, int top, long afterSeq) ->
                Reply.of(readRows(gateway, RelayTree.subtree(top), afterSeq));
            case ReconcileQuery.RelayedRows asked -> relayRows(asked);
            case ReconcileQuery.HasUnarchived() -> Reply.of(out -> out.flag(unarchived.exist()));
            case ReconcileQuery.ListMisplaced(int after) -> Reply.of(new MisplacedRows(state).page(after));
            case ReconcileQuery.Status() -> Reply.of(status());
            case ReconcileQuery.Positions() ->
                Reply.of(out -> out.list(
                        positions.entrySet(),
                        (each, to) -> each.getValue().current().write(to.number(each.getKey()))));
            case ReconcileQuery.ListBreaks(int afterNumber, boolean onlyOpen, int limit) ->
                Reply.of(out -> out.list(breaks.list(afterNumber, onlyOpen, limit), Break::write));
            case ReconcileQuery.ListLateFacts(int afterNumber, int limit) ->
                Reply.of(out -> out.list(state.lateFacts(afterNumber, limit), LateFact::write));
            case ReconcileQuery.BreaksBefore(int number, boolean onlyOpen, int limit) ->
                Reply.of(out -> out.list(breaks.listBefore(number, onlyOpen, limit), Break::write));
            case ReconcileQuery.LateFactsBefore(int number, int limit) ->
                Reply.of(out -> out.list(state.lateFactsBefore(number, limit), LateFact::write));
            case ReconcileQuery.FindBreak(int number) -> {
                Break found = breaks.find(number);
                yield found == null
                        ? Verdict.NOT_FOUND
                        : Reply.of(out -> found.write(out.flag(breaks.isPosting(found))));
            }
        };
    }

    private ShardStatus status() {
        if (ownership().isFilling() && !ownership().hasCaughtUp()) {
            // Its parent still answers for everything, and a long copy mustn't hold the whole cluster's status back.
            var feeds = Collections.nCopies(matching.cursors().size(), new ShardStatus.Feed(Long.MAX_VALUE, ""));
            return new ShardStatus(state.atGateway(), state.inLedger(), 0, 0, 0, 0, 0, feeds, List.of());
        }
        boolean isBehind = count() || state.needsMending() || resolvedRows.isPairing();
        boolean rests = !isBehind
                && matching.waiting() == 0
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
                committedUpToMs == Matching.NEVER || isBehind
                        ? ShardStatus.UNKNOWN
                        : reactor.loop().nowMs() - committedUpToMs,
                rests ? context.history().end() : ShardStatus.UNKNOWN,
                matching.cursors().stream()
                        .map(cursor -> new ShardStatus.Feed(cursor.takenSeq, cursor.problem))
                        .toList(),
                besideFeeds());
    }

    /** Returns whether more is left. */
    private boolean count() {
        boolean moreFailures = failures.work();
        return resolvedRows.work() || moreFailures;
    }

    private List<Sums> besideFeeds() {
        return IntStream.range(0, context.feeds().size())
                .mapToObj(gateway -> {
                    Sums sums = resolvedRows.of(gateway);
                    sums.add(failures.of(gateway));
                    return sums;
                })
                .toList();
    }

    @Override
    public void end() {
        stopMeasuring.run();
        stopWitnessing.run();
    }
}
