package pay.tessaly.engine.leader;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Backoff;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.trace.PostTraces;
import pay.tessaly.engine.trace.Traced;
import pay.tessaly.engine.trace.Tracer;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Outbox;
import pay.tessaly.money.checkout.ReleaseEvents;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.pending.PendingFunds;
import pay.tessaly.money.saga.Reply;

/**
 * Pushes a checkout shard's outbox to the ledger, with a few batches in flight to each ledger shard. It needs no state of
 * its own to be right: a batch that is sent twice is posted once, and one that comes too early is ignored.
 */
public final class OutboxRelay {
    private static final int MAX_BATCH_ENTRIES = 2000;

    /** Batches in flight to all ledger shards. With few of those, each commit's batch can leave without waiting. */
    private static final int IN_FLIGHT_BUDGET = 24;

    private static final int MIN_WINDOW = 3;
    private static final int MAX_WINDOW = 8;

    /** Far apart, some twenty commits come before a batch is answered, and a checkout would wait for a place in the window. */
    private static final int FAR_FACTOR = 4;

    private record Outage(long sinceMs, long retryAtMs) {}

    final PostTraces traces;

    private final ShardContext context;
    private final Leader leader;
    private final Outbox outbox;
    private final Supplier<FeatureLevel> level;
    private final BackupHold barrier;

    private final int[] inFlight;
    private final long[] sentUpTo;

    /** What each ledger shard has acknowledged. It runs ahead of the outbox until that is committed. */
    private final long[] postedUpTo;

    /** What the shard has been told to drop. It falls behind while a backup holds the outbox. */
    private final long[] droppedUpTo;

    /** For each ledger shard whose last batch failed. Until one gets through, it is sent one at a time, after a pause. */
    private final @Nullable Outage[] outages;

    /** The entries up to these numbers are archived. A ledger that had others would take their successors for repeats after a restore. */
    private long[] sendableUpTo;

    /** The same, once the newest are archived. */
    private long[] madeUpTo = {};

    /** Those that the ledger made before it posted a refund of their leg. They get their events before it does. */
    private final Set<Funds> releases = new LinkedHashSet<>();

    private boolean pushDue;
    private boolean ended;

    public OutboxRelay(ShardContext context, Leader leader, Orchestrator shard, BackupHold barrier) {
        this.context = context;
        this.leader = leader;
        outbox = shard.outbox();
        traces = new PostTraces(context.meters().tracer(), outbox);
        level = shard::level;
        this.barrier = barrier;
        inFlight = new int[outbox.ledgerShards()];
        outages = new Outage[outbox.ledgerShards()];
        sentUpTo = new long[outbox.ledgerShards()];
        postedUpTo = IntStream.range(0, inFlight.length)
                .mapToLong(outbox::acknowledged)
                .toArray();
        droppedUpTo = postedUpTo.clone();
        sendableUpTo = postedUpTo.clone();
    }

    /** Waits until the whole of the current commit is applied. */
    public void pushSoon() {
        if (!pushDue && outbox.size() > 0) {
            pushDue = true;
            context.reactor().loop().execute(() -> {
                pushDue = false;
                noteMade();
                pushAll();
            });
        }
    }

    private void noteMade() {
        long[] made = new long[inFlight.length];
        Arrays.setAll(made, outbox::made);
        if (!Arrays.equals(made, madeUpTo)) {
            madeUpTo = made;
            leader.gate().whenArchived(() -> {
                sendableUpTo = made;
                pushAll();
            });
        }
    }

    private void pushAll() {
        for (int ledgerShard = 0; ledgerShard < inFlight.length; ledgerShard++) {
            push(ledgerShard);
        }
    }

    private void push(int ledgerShard) {
        long sendable = sendableUpTo[ledgerShard]
                - Math.max(Math.max(postedUpTo[ledgerShard], sentUpTo[ledgerShard]), outbox.acknowledged(ledgerShard));
        if (ended || sendable <= 0 || !mayPush(ledgerShard)) {
            return;
        }
        LedgerCommand.Post batch =
                outbox.next(context.shard().index(), ledgerShard, postedUpTo[ledgerShard], sentUpTo[ledgerShard], (int)
                        Math.min(MAX_BATCH_ENTRIES, sendable));
        if (batch.entries().isEmpty()) {
            return;
        }

        long end = batch.after() + batch.entries().size();
        inFlight[ledgerShard]++;
        sentUpTo[ledgerShard] = end;
        Shard ledger =
                context.reactor().view().placement().shards(ShardKinds.LEDGER).get(ledgerShard);
        long sentMs = context.reactor().loop().nowMs();
        List<Tracer.Open> spans = traces.start(ledgerShard, end);
        Encodable command = spans.isEmpty()
                ? batch
                : Traced.of(
                        context.reactor().view().placement(),
                        spans.stream().map(Tracer.Open::context).toList(),
                        batch);
        context.reactor().router().write(ledger.id(), command, answer -> {
            traces.end(spans);
            onAnswer(answer, ledgerShard, batch.after(), end, sentMs);
        });
    }

    private boolean mayPush(int ledgerShard) {
        Outage outage = outages[ledgerShard];
        return outage == null
                ? inFlight[ledgerShard]
                        < Math.clamp(IN_FLIGHT_BUDGET / inFlight.length, MIN_WINDOW, MAX_WINDOW)
                                * (leader.overlapsRounds() ? FAR_FACTOR : 1)
                : inFlight[ledgerShard] == 0 && context.reactor().loop().nowMs() >= outage.retryAtMs;
    }

    private void backOff(int ledgerShard) {
        Loop loop = context.reactor().loop();
        Outage earlier = outages[ledgerShard];
        long sinceMs = earlier == null ? loop.nowMs() : earlier.sinceMs;
        outages[ledgerShard] =
                new Outage(sinceMs, loop.nowMs() + Backoff.pauseMs(loop.nowMs() - sinceMs, loop.random()));
    }

    private void onAnswer(Answer answer, int ledgerShard, long after, long end, long sentMs) {
        inFlight[ledgerShard]--;
        Decoder posted = !ended && answer instanceof Answer.Ok ok ? Reply.valueOf(ok.body()) : null;
        if (posted != null && posted.number() >= end && !skipsRefund(ledgerShard, after)) {
            if (posted.remaining() > 0) {
                releases.addAll(posted.list(Funds::read));
            }
            context.meters().steps().posted(context.reactor().loop().nowMs() - sentMs);
            outages[ledgerShard] = null;
            postedUpTo[ledgerShard] = Math.max(postedUpTo[ledgerShard], end);
            dropPosted(ledgerShard);
            push(ledgerShard);
        } else {
            // The next push starts again from what is known to be posted.
            sentUpTo[ledgerShard] = postedUpTo[ledgerShard];
            if (end > postedUpTo[ledgerShard]) {
                backOff(ledgerShard);
            }
        }
    }

    /** The answer to an earlier batch may name releases, so a later one can't stand in for it. */
    private boolean skipsRefund(int ledgerShard, long after) {
        return after > postedUpTo[ledgerShard] && outbox.holdsKind(ledgerShard, PendingFunds::isOfRefund);
    }

    void dropPosted() {
        for (int ledgerShard = 0; ledgerShard < postedUpTo.length; ledgerShard++) {
            dropPosted(ledgerShard);
        }
    }

    private void dropPosted(int ledgerShard) {
        if (postedUpTo[ledgerShard] > droppedUpTo[ledgerShard] && !barrier.isHolding()) {
            if (!releases.isEmpty() && level.get().atLeast(PartTag.RELEASES.since())) {
                leader.propose(ReleaseEvents.announce(List.copyOf(releases)));
            }
            releases.clear();
            droppedUpTo[ledgerShard] = postedUpTo[ledgerShard];
            leader.propose(new CheckoutCommand.Posted(ledgerShard, postedUpTo[ledgerShard]));
        }
    }

    public void end() {
        ended = true;
    }
}
