package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Malformed;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.Storage;

/**
 * One spell as a shard's leader. It keeps one round in flight: a batch of commands or, if there are none, a bare
 * confirmation. Whatever arrives meanwhile joins the next, so batches grow with the load. A round also serves the
 * reads that came before it, and renews the lease from the moment it was sent.
 */
final class ProposalBatcher implements Leader {
    private static final int MAX_QUEUED_BATCHES = 64;
    private static final int MAX_QUEUED_READS = 50_000;
    /** A shard with fewer commands and reads than this in a second is no burden even to a cold node. */
    private static final int BUSY_CALLS_PER_S = 500;

    private record Read(Decoder query, Consumer<Answer> reply) {}

    private record Round(long sentMs, @Nullable Batch batch, List<Read> reads) {}

    private final Loop loop;
    private final Consensus consensus;
    private final Storage storage;
    private final Executor guard;
    private final Encodable machine;
    private final LeaderRole leaderRole;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final Encoder logged = new Encoder();
    private final Encoder proposed = new Encoder();
    private List<Read> reads = new ArrayList<>();
    private @Nullable Round inFlight;
    private @Nullable QuorumMark nextMark;
    private boolean marking;
    private long confirmedMs;
    private long countedSinceMs;
    private int calls;
    private boolean busy;
    private boolean sendDue;
    private boolean ended;

    /** Runs when the round in flight ends, in place of the next. */
    private @Nullable Runnable afterRound;

    /** @param guard runs tasks that may find the history damaged */
    ProposalBatcher(Loop loop, Consensus consensus, Storage storage, StateMachine stateMachine, Executor guard) {
        this.guard = guard;
        machine = stateMachine;
        this.loop = loop;
        this.consensus = consensus;
        this.storage = storage;
        confirmedMs = loop.nowMs() - Consensus.LEASE_MS;
        countedSinceMs = loop.nowMs();
        leaderRole = stateMachine.lead(this);
        sendSoon();
    }

    void write(Decoder command, Consumer<Answer> reply) {
        command.fork().copyRest(logged.clear());
        Answer early = batches.size() >= MAX_QUEUED_BATCHES
                ? Answer.overloaded("the shard's queue of writes is full")
                : leaderRole.screen(command, logged);
        if (early == null) {
            enqueue(logged, reply);
        } else {
            reply.accept(early);
        }
    }

    void read(Decoder query, Consumer<Answer> reply) {
        if (reads.size() < MAX_QUEUED_READS) {
            calls++;
            reads.add(new Read(query, reply));
            sendSoon();
        } else {
            reply.accept(Answer.overloaded("the shard's queue of reads is full"));
        }
    }

    @Override
    public void propose(Encodable command) {
        command.write(proposed.clear());
        enqueue(proposed, null);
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

    private void enqueue(Encoder command, @Nullable Consumer<Answer> reply) {
        if (batches.isEmpty() || batches.getLast().isFull()) {
            batches.add(new Batch(loop.nowMs()));
        }
        calls++;
        batches.getLast().add(command, reply);
        sendSoon();
    }

    /** Waits for the end of the loop's turn, so that all that the turn brings goes together. */
    private void sendSoon() {
        if (!sendDue && inFlight == null) {
            sendDue = true;
            loop.execute(this::send);
        }
    }

    private void send() {
        sendDue = false;
        if (ended || inFlight != null) {
            return;
        }
        if (afterRound != null) {
            afterRound.run();
        } else if (nextMark != null) {
            byte[] entry = nextMark.toEntry();
            nextMark = null;
            inFlight = new Round(loop.nowMs(), null, List.of());
            consensus.replicate(entry);
        } else if (!batches.isEmpty() || !reads.isEmpty() || loop.nowMs() - confirmedMs > Consensus.LEASE_MS / 3) {
            Batch batch = batches.poll();
            inFlight = new Round(loop.nowMs(), batch, reads);
            reads = new ArrayList<>();
            if (batch == null) {
                consensus.confirm(() -> guard.execute(this::finishRound));
            } else {
                consensus.replicate(batch.seal(loop.wallMs()));
            }
        }
    }

    /** While a spell lasts, the only entries that commit are its own. */
    void apply(LogItem item, StateMachine stateMachine) {
        Round round = requireNonNull(inFlight);
        confirmedMs = round.sentMs;
        if (round.batch == null) {
            marking = false;
        } else {
            Batch.apply(item.batch(), stateMachine, round.batch);
        }
        finishRound();
    }

    private void finishRound() {
        if (ended) {
            return;
        }
        Round round = requireNonNull(inFlight);
        confirmedMs = round.sentMs;
        inFlight = null;
        sendSoon();
        for (Read read : round.reads) {
            try {
                leaderRole.read(read.query, read.reply);
            } catch (MalformedException wrong) {
                Malformed.dropped("a query", wrong);
            }
        }
    }

    /** One that is winding down counts as idle, so that it takes no second turn. */
    boolean isBusy() {
        return busy && afterRound == null;
    }

    void tick() {
        if (loop.nowMs() - countedSinceMs >= 1000) {
            busy = calls >= BUSY_CALLS_PER_S;
            calls = 0;
            countedSinceMs = loop.nowMs();
        }
        leaderRole.tick();
        sendSoon();
    }

    /** Stops sending rounds, and runs the task once none is in flight. The task must end this spell. */
    void windDown(Runnable task) {
        afterRound = task;
        sendSoon();
    }

    void end(int nextLeader) {
        ended = true;
        leaderRole.end();
        Answer elsewhere = new Answer.NotLeader(nextLeader);
        if (inFlight != null) {
            reads.addAll(inFlight.reads);
            if (inFlight.batch != null) {
                inFlight.batch.answerAll(new Answer.Unknown());
            }
        }
        batches.forEach(batch -> batch.answerAll(elsewhere));
        reads.forEach(read -> read.reply.accept(elsewhere));
    }

    @Override
    public boolean holdsLease() {
        return !ended && loop.nowMs() - confirmedMs < Consensus.LEASE_MS;
    }

    @Override
    public long backlogMs() {
        Batch oldest = inFlight != null && inFlight.batch != null ? inFlight.batch : batches.peek();
        return oldest == null ? 0 : loop.nowMs() - oldest.startedMs;
    }

    @Override
    public byte[] image() {
        return machine.toBytes();
    }

    @Override
    public boolean isDiskNearlyFull() {
        return storage.isNearlyFull();
    }

    @Override
    public void later(long delayMs, Runnable task) {
        loop.schedule(delayMs, () -> {
            if (!ended) {
                guard.execute(task);
            }
        });
    }
}
