package pay.tessaly.cluster.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.archive.upload.ArchiveGate;
import pay.tessaly.cluster.host.Bulkhead;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.SlicedQueue;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Malformed;
import pay.tessaly.cluster.route.Oversized;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.Tick;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.QuorumMark;

/**
 * One spell as a shard's leader, from its first commit in a term until it stops leading. It works in rounds: a batch of
 * commands or, if there are none, a bare confirmation. Whatever arrives before {@link RoundPacer} lets the next leave
 * joins that, so batches grow with the load. A round also serves the reads that came before it, and renews the lease
 * from the moment it was sent.
 *
 * <p>A confirmation may finish before an earlier batch. Its reads miss nothing by that, since a write is applied here
 * before it is acknowledged.
 *
 * <p>If the role throws, its memory may be half changed. It is then given no more work and no lease, and the shard is
 * handed over. A request that throws fails alone at first, or a caller who repeats it could keep the shard without a
 * leader.
 */
final class ProposalBatcher implements Leader {
    private static final int MAX_QUEUED_BATCHES = 16;
    private static final int MAX_QUEUED_READS = 50_000;
    /** A shard with fewer commands and reads than this in a second is no burden even to a cold node. */
    private static final int BUSY_CALLS_PER_S = 500;

    private static final int MAX_UNDECIDED = 128;

    /** After a renewal that was late or lost. It isn't the disks that are slow then, and more messages would only add load. */
    private static final long RENEWAL_PAUSE_MS = 5000;

    /**
     * A spell in which a request has met a bug lasts at least this long. It then ends, so that whatever the failed
     * request left half done in the leader's memory is dropped.
     */
    private static final long LEAST_SPELL_MS = 10_000;

    private static final Answer BUG =
            Answer.unavailable("the shard's leader met a bug in this request; its node's log has the details");

    private record Read(Decoder query, Consumer<Answer> reply) {}

    private record Write(Decoder command, Consumer<Answer> reply, long arrivedMs, long arrivedUs) {
        Write timedBy(LongConsumer listener) {
            Consumer<Answer> both = answer -> {
                if (answer instanceof Answer.Ok) {
                    listener.accept(arrivedUs);
                }
                reply.accept(answer);
            };
            return new Write(command, both, arrivedMs, arrivedUs);
        }
    }

    private record Round(long sentMs, long sentUs, @Nullable Batch batch, List<Read> reads) {}

    private final int shard;
    private final Loop loop;
    private final Tick reactorTick;
    private final Bulkhead bulkhead;
    private final RoundPacer pacer;
    private final Consensus consensus;
    private final BooleanSupplier lacksRoom;
    private final Executor guard;
    private final ArchiveGate gate;
    private final Continuity continuity;
    private final Encodable machine;
    private final LeaderRole leaderRole;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final ArrayDeque<Round> committing = new ArrayDeque<>();
    private final ArrayDeque<Round> confirming = new ArrayDeque<>();
    private final ArrayDeque<Write> undecided = new ArrayDeque<>();

    /** The reads whose round has ended. A later state does for them as well. */
    private final SlicedQueue<Read> confirmed;

    private final BatchLimit limit = new BatchLimit();
    private final Encoder logged = new Encoder();
    private final Encoder proposed = new Encoder();
    private Encoder firstBatch = new Encoder();
    private List<Read> reads = new ArrayList<>();
    private @Nullable QuorumMark nextMark;
    private boolean marking;
    private final long startedMs;
    private final long earlierLeaseEndMs;
    private final long firstEntry;
    private long lastEntry;
    private long confirmedMs;
    private long lastCommitTookMs;
    private long nextRenewalMs = Long.MIN_VALUE;
    private long countedSinceMs;
    private int calls;
    private boolean busy;
    private boolean sendDue;
    private boolean timerSet;
    private boolean ended;
    private boolean requestFailed;
    private boolean failed;
    private boolean roleEnded;

    /** Runs when the rounds in flight have ended, in place of the next. */
    private @Nullable Runnable afterRound;

    /** @param guard runs tasks that may find the history damaged */
    ProposalBatcher(
            Reactor reactor,
            int shard,
            Consensus consensus,
            BooleanSupplier lacksRoom,
            StateMachine stateMachine,
            Executor guard,
            ArchiveGate gate,
            Continuity continuity,
            long firstEntry) {
        this.firstEntry = firstEntry;
        lastEntry = firstEntry;
        this.guard = guard;
        this.gate = gate;
        this.continuity = continuity;
        machine = stateMachine;
        this.shard = shard;
        loop = reactor.loop();
        reactorTick = reactor.messageBatcher().tick();
        bulkhead = reactor.bulkhead();
        confirmed = new SlicedQueue<>(new Slices(loop).keepingUp(), read -> guard.execute(() -> serve(read)));
        startedMs = loop.nowMs();
        earlierLeaseEndMs = consensus.earlierLeaseLeftMs() + loop.nowMs();
        pacer = new RoundPacer(loop.nowMs(), reactorTick::isGathering);
        this.consensus = consensus;
        this.lacksRoom = lacksRoom;
        confirmedMs = loop.nowMs() - Consensus.LEASE_MS;
        countedSinceMs = loop.nowMs();
        leaderRole = startRole(stateMachine);
        sendSoon();
    }

    /** What a role has started before it throws can't be ended, so it is left without a lease, and its replica halts. */
    private LeaderRole startRole(StateMachine stateMachine) {
        List<LeaderRole> started = new ArrayList<>();
        try {
            CorruptException.haltOnFailure("start leading", () -> started.add(stateMachine.lead(this)));
        } catch (CorruptException halt) {
            ended = true;
            gate.end();
            throw halt;
        }
        return started.getFirst();
    }

    /**
     * A write can't leave before the next round, so it is decided on only then, with all the others. That is no different
     * from its arriving later, and one search of the index after another costs far less than each with cold caches.
     */
    void write(Decoder command, Consumer<Answer> reply) {
        undecided.add(new Write(command, gate.forWrite(reply), loop.recentMs(), loop.nowUs()));
        if (undecided.size() >= MAX_UNDECIDED) {
            decideAll();
        }
        sendSoon();
    }

    private void decideAll() {
        while (!ended && !undecided.isEmpty()) {
            Write write = undecided.remove();
            serve(
                    "a command",
                    write.reply,
                    () -> decide(write),
                    () -> decide(new Write(write.command, write.reply, loop.nowMs(), write.arrivedUs)),
                    null);
        }
    }

    /** @param again is run in its place once an evicted record that it needs has been fetched */
    private void serve(
            String what, Consumer<Answer> reply, Runnable request, Runnable again, @Nullable FetchWait wait) {
        if (failed || (ended && wait != null)) {
            reply.accept(new Answer.NotLeader(Shard.NO_REPLICA_ID));
        } else if (!bulkhead.survives(shard, () -> attempt(what, reply, request, again, wait))) {
            requestFailed = true;
            reply.accept(BUG);
        }
    }

    private void attempt(
            String what, Consumer<Answer> reply, Runnable request, Runnable again, @Nullable FetchWait begun) {
        try {
            request.run();
        } catch (MalformedException wrong) {
            Malformed.dropped(what, wrong);
        } catch (Evicted evicted) {
            FetchWait wait = begun != null ? begun : new FetchWait(loop, reply);
            wait.await(evicted, () -> guard.execute(() -> serve(what, reply, again, again, wait)));
        }
    }

    private void decide(Write write) {
        Answer refusal = batches.size() >= MAX_QUEUED_BATCHES
                ? Answer.overloaded("the shard's queue of writes is full")
                : gate.refusal();
        switch (refusal == null ? leaderRole.admit(write.command.fork()) : new Decision.AnswerNow(refusal)) {
            case Decision.CommitAsSent _ -> commit(write.command::copyRest, write);
            case Decision.CommitInstead instead -> commit(instead.command(), write);
            case Decision.CommitTimed timed -> commit(timed.command(), write.timedBy(timed.listener()));
            case Decision.AnswerOnceCommitted later -> join(write.arrivedMs).addWaiter(write.reply, later.answer());
            case Decision.AnswerNow now -> write.reply.accept(now.answer());
        }
    }

    private void commit(Encodable command, Write write) {
        command.write(logged.clear());
        enqueue(logged, write.reply, write.arrivedMs);
    }

    void read(Decoder query, Consumer<Answer> reply) {
        if (reads.size() + confirmed.size() < MAX_QUEUED_READS) {
            calls++;
            reads.add(new Read(query, gate.forRead(reply)));
            sendSoon();
        } else {
            reply.accept(Answer.overloaded("the shard's queue of reads is full"));
        }
    }

    @Override
    public void propose(Encodable command) {
        command.write(proposed.clear());
        if (proposed.size() > Router.MAX_CALL_BYTES) {
            Oversized.refuse("a leader's command", proposed.size(), Router.MAX_CALL_BYTES);
        } else if (!failed) {
            enqueue(proposed, null, loop.recentMs());
        }
    }

    /** Commits the mark as a round of its own, ahead of any batch. */
    void mark(QuorumMark mark) {
        nextMark = mark;
        marking = true;
        sendSoon();
    }

    boolean isMarking() {
        return marking;
    }

    private void enqueue(Encoder command, @Nullable Consumer<Answer> reply, long arrivedMs) {
        join(arrivedMs).add(command, reply);
    }

    /** Gives the batch that one more command or caller goes into. */
    private Batch join(long arrivedMs) {
        if (batches.isEmpty() || batches.getLast().isFull()) {
            batches.add(new Batch(arrivedMs, batches.isEmpty() ? firstBatch : new Encoder()));
        }
        calls++;
        sendSoon();
        return batches.getLast();
    }

    /** Waits for the reactor's tick, or else for the end of the loop's turn, so that all that comes until then goes together. */
    private void sendSoon() {
        if (!sendDue && (inFlight() == 0 || (pacer.overlaps() && !timerSet))) {
            sendDue = true;
            reactorTick.withRounds(this::send);
        }
    }

    private int inFlight() {
        return committing.size() + confirming.size();
    }

    private void send() {
        guard.execute(this::decideAll);
        sendDue = false;
        if (ended) {
            return;
        }
        if (inFlight() > 0) {
            overlap();
        } else if (afterRound != null) {
            afterRound.run();
        } else if (nextMark != null) {
            byte[] entry = nextMark.toEntry();
            nextMark = null;
            committing.add(new Round(loop.nowMs(), loop.nowUs(), null, List.of()));
            consensus.replicate(entry, false);
        } else if (hasWork() || loop.nowMs() - confirmedMs > Consensus.LEASE_MS / 3) {
            startRound();
        }
    }

    /** A mark changes who counts, and a hand-over needs a log that is all committed, so each has the log to itself. */
    private void overlap() {
        if (!hasWork() || marking || afterRound != null || !pacer.overlaps()) {
            return;
        }
        long waitMs = pacer.waitMs(inFlight(), loop.nowMs());
        if (waitMs == 0) {
            startRound();
        } else if (waitMs != RoundPacer.NEVER && !timerSet) {
            timerSet = true;
            loop.schedule(waitMs, () -> {
                timerSet = false;
                sendSoon();
            });
        }
    }

    private boolean hasWork() {
        return !batches.isEmpty() || !reads.isEmpty();
    }

    private void startRound() {
        Batch batch = !batches.isEmpty() && batches.element().size() > limit.commands()
                ? batches.element().takeFirst(limit.commands())
                : batches.poll();
        Round round = new Round(loop.nowMs(), loop.nowUs(), batch, reads);
        reads = new ArrayList<>();
        pacer.onSent(round.sentMs);
        if (batch == null) {
            confirming.add(round);
            consensus.confirm(() -> guard.execute(() -> finish(confirming)));
        } else {
            byte[] sealed = batch.seal(loop.wallMs());
            if (batch.isFull()) {
                firstBatch = new Encoder();
            }
            committing.add(round);
            if (pacer.overlaps() && !round.reads.isEmpty()) {
                // The commit also waits for this node's disk, which the reads don't need.
                consensus.confirmByNextAppends(() -> guard.execute(() -> serveReads(round)));
            }
            consensus.replicate(sealed, pacer.overlaps());
        }
        if (!batches.isEmpty()) {
            sendSoon();
        }
    }

    /** While a spell lasts, the only entries that commit are its own, in the order of their rounds. */
    void apply(LogItem item, StateMachine stateMachine) {
        if (failed) {
            endRole();
        }
        lastEntry = item.position().index();
        gate.add(item);
        Round round = committing.element();
        renewLease(round);
        lastCommitTookMs = loop.nowMs() - round.sentMs;
        if (round.batch == null) {
            marking = false;
        } else {
            long committedUs = loop.nowUs();
            leaderRole.committed(round.sentMs - round.batch.startedMs, committedUs - round.sentUs);
            Batch.apply(item.batch(), stateMachine, round.batch);
            limit.onApplied(round.batch.size(), loop.nowUs() - committedUs);
            round.batch.answerWaiters();
        }
        finish(committing);
    }

    private void renewLease(Round round) {
        confirmedMs = Math.max(confirmedMs, round.sentMs);
    }

    private void finish(ArrayDeque<Round> rounds) {
        if (ended) {
            return;
        }
        Round round = rounds.remove();
        renewLease(round);
        pacer.onFinished(round.sentMs, loop.nowMs());
        sendSoon();
        serveReads(round);
    }

    private void serveReads(Round round) {
        if (ended || round.reads.isEmpty()) {
            return;
        }
        List<Read> due = List.copyOf(round.reads);
        round.reads.clear();
        confirmed.addAll(due);
    }

    private void serve(Read read) {
        Runnable query = () -> leaderRole.read(read.query.fork(), read.reply);
        serve("a query", read.reply, query, query, null);
    }

    /**
     * A leader that is already handing the shard over counts as idle, so that it doesn't use up a second of the paced
     * hand-overs.
     */
    boolean isBusy() {
        return busy && afterRound == null;
    }

    void tick() {
        // While a round is stuck, refusals must still go out.
        decideAll();
        if (loop.nowMs() - countedSinceMs >= 1000) {
            busy = calls >= BUSY_CALLS_PER_S;
            calls = 0;
            countedSinceMs = loop.nowMs();
        }
        renewBesideSlowRounds();
        gate.tick();
        ifLeading(leaderRole::tick);
        if (requestFailed && loop.nowMs() - startedMs >= LEAST_SPELL_MS) {
            fail();
        }
        sendSoon();
    }

    /** The role ends in a task of its own, since this may be called from within it. */
    void fail() {
        failed = true;
        loop.execute(() -> guard.execute(this::endRole));
    }

    private void endRole() {
        if (!roleEnded) {
            roleEnded = true;
            bulkhead.survives(shard, leaderRole::end);
        }
    }

    /** Whether the role's memory is in doubt, so that this spell must end. */
    boolean hasFailed() {
        return failed;
    }

    /**
     * Renews the lease by a message of its own. A round renews it only from when it was sent, so with slow disks the
     * lease would lapse between rounds, and no call could leave for the gateway. If it is this node's own disk that has
     * just got stuck, nothing is sent, since that would keep the followers from electing a successor.
     */
    private void renewBesideSlowRounds() {
        long sentMs = loop.nowMs();
        if ((lastCommitTookMs > Consensus.LEASE_MS / 2 || isStuckOnFollowers())
                && inFlight() > 0
                && sentMs >= nextRenewalMs
                && sentMs - confirmedMs > Consensus.LEASE_MS / 3) {
            nextRenewalMs = sentMs + RENEWAL_PAUSE_MS;
            consensus.renew(() -> {
                confirmedMs = Math.max(confirmedMs, sentMs);
                if (loop.nowMs() - sentMs < Consensus.LEASE_MS / 2) {
                    nextRenewalMs = sentMs;
                }
            });
        }
    }

    private boolean isStuckOnFollowers() {
        return !committing.isEmpty()
                && loop.nowMs() - committing.element().sentMs > Consensus.LEASE_MS / 3
                && consensus.awaitsFollowers();
    }

    /** Stops sending rounds, and runs the task once none is in flight. The task must end this spell. */
    void windDown(Runnable task) {
        afterRound = task;
        sendSoon();
    }

    void end(int nextLeader) {
        ended = true;
        gate.end();
        endRole();
        Answer elsewhere = new Answer.NotLeader(nextLeader);
        for (Round round : committing) {
            reads.addAll(round.reads);
            if (round.batch != null) {
                round.batch.answerAll(new Answer.Unknown());
            }
        }
        confirming.forEach(round -> reads.addAll(round.reads));
        confirmed.drainTo(reads);
        batches.forEach(batch -> batch.answerAll(elsewhere));
        undecided.forEach(write -> write.reply.accept(elsewhere));
        reads.forEach(read -> read.reply.accept(elsewhere));
    }

    @Override
    public boolean holdsLease() {
        return holdsLeaseForNewWork() && earlierLeaseLeftMs() == 0;
    }

    @Override
    public long earlierLeaseLeftMs() {
        // A round that was sent after its end proves that without a look at the clock.
        return confirmedMs >= earlierLeaseEndMs ? 0 : Math.max(0, earlierLeaseEndMs - loop.nowMs());
    }

    @Override
    public boolean holdsLeaseForNewWork() {
        return !failed && !ended && loop.nowMs() - confirmedMs < Consensus.LEASE_MS && gate.holdsLease();
    }

    @Override
    public Gate gate() {
        return gate;
    }

    @Override
    public long firstEntry() {
        return firstEntry;
    }

    @Override
    public long lastEntry() {
        return failed || requestFailed ? NO_ENTRY : lastEntry;
    }

    @Override
    public boolean overlapsRounds() {
        return pacer.overlaps();
    }

    @Override
    public long backlogMs() {
        Round first = committing.peek();
        Batch oldest = first != null && first.batch != null ? first.batch : batches.peek();
        return oldest == null ? 0 : loop.nowMs() - oldest.startedMs;
    }

    @Override
    public Pieces image() {
        return Pieces.of(machine);
    }

    @Override
    public Continuity continuity() {
        return continuity;
    }

    @Override
    public boolean isDiskNearlyFull() {
        return lacksRoom.getAsBoolean();
    }

    @Override
    public void later(long delayMs, Runnable task) {
        loop.schedule(delayMs, () -> ifLeading(task));
    }

    @Override
    public void ifLeading(Runnable task) {
        if (!ended && !failed) {
            guard.execute(() -> {
                if (!bulkhead.survives(shard, task)) {
                    fail();
                }
            });
        }
    }
}
