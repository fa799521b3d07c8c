package pay.tessaly.engine.admission;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.admission.CallCounts.Count;

/**
 * One node's share of one gateway's budget, which all its reactors spend. It sends calls at the rates of its {@link Lease}, and admits
 * work whose calls can end in time. While the gateway is well and has no limit, a checkout and its calls only read a flag here.
 */
public final class GatewayBudget {
    /** Everything that is accepted must be final within this time. */
    public static final long FINAL_WITHIN_MS = 60_000;

    /** The part of its deadline that work may spend in the queue. The rest is for the gateway, retries and a failover. */
    private static final double DEADLINE_SHARE = 0.25;

    /** Bounds the node's memory. A gateway gets five sixths of what the others leave of it, so no sick one takes all. */
    private static final int MAX_OPEN_CALLS = 300_000;

    /** Payouts, which a bank may keep for days, stop at half of that, and all but checkouts at three quarters. */
    private static final double OPEN_SHARE = 5.0 / 6;

    /** So many of one lane may be open in the whole cluster before it has shown a pace. They end in time even at one a second. */
    private static final double FIRST_CALLS = 33;

    /** What a lane may have open, however few it takes. */
    private static final int MIN_OPEN_CALLS = 4;

    /** How much of a rate may be saved up. Checkouts save a second of their share, since a refused shopper doesn't ask again. */
    private static final double BURST_S = 0.05;

    /** The most that runs have open of what a limit on payouts allows. The rest is for single payouts. */
    private static final double RUN_SHARE = 0.75;

    /** The most of a declared rate that goes to requests which belong to no payment. Of a tiny one they get half while no payment waits, since proofs need one a second. */
    private static final double ASIDE_SHARE = 0.2;

    private static final long DRAIN_MS = 5;

    /** A node that needs an owner, and has heard of none for this long, becomes it. */
    static final long OWNERLESS_MS = 3000;

    private final Supplier<Lease> declared;
    private final Runnable findOwner;
    private final AtomicLong openOnNode;
    private final GatewayBacklog backlog = new GatewayBacklog();
    private final CallQueue queue = new CallQueue();
    private final Crowd crowd = new Crowd();
    private final TokenBucket tokens = new TokenBucket(BURST_S);
    private final List<TokenBucket> laneTokens =
            Priority.ALL.stream().map(_ -> new TokenBucket(BURST_S)).toList();
    private final List<TokenBucket> shareTokens = Arrays.stream(Work.values())
            .map(work -> new TokenBucket(work == Work.CHECKOUT ? 1 : BURST_S))
            .toList();
    private final RunLane runs = new RunLane();
    private final CrowdTrial trial = new CrowdTrial();

    private Lease lease;
    private CallCounts unreported = new CallCounts();
    private CallCounts reported = new CallCounts();

    /** The report before that one, which is this node's part of the lease's total. */
    private CallCounts counted = new CallCounts();

    /** The part of the other busy nodes that it takes to be ahead of it in this round. */
    private double place;

    private long heardMs = Long.MIN_VALUE;
    private long updatedMs;
    private double nextAsideMs = Double.NEGATIVE_INFINITY;
    private boolean draining;
    private volatile int queuedLanes;
    private volatile boolean strained;

    /** @param findOwner is called on any reactor, for as long as the budget needs an owner and has none */
    public GatewayBudget(Supplier<Lease> declared, Runnable findOwner, AtomicLong openOnNode, long nowMs) {
        this.openOnNode = openOnNode;
        this.declared = declared;
        this.findOwner = findOwner;
        updatedMs = nowMs;
        lease = declared.get();
        adopt(lease);
    }

    /** If not, a call of this priority may be sent at once. */
    public boolean mustQueue(Priority lane) {
        return (queuedLanes >> lane.ordinal() & 1) != 0;
    }

    /** Runs {@code send} on the caller's loop when its turn has come. */
    public synchronized void enqueue(Priority lane, boolean goesFirst, Loop loop, Runnable send) {
        queue.add(lane, goesFirst, loop, send);
        if (!draining) {
            drain(loop);
        }
    }

    /** For a request that belongs to no payment, such as a read of the feed. Only a declared rate makes it wait. */
    public void enqueueAside(Loop loop, Runnable send) {
        double perS = declared.get().whole().perS();
        if (Double.isInfinite(perS)) {
            send.run();
            return;
        }
        loop.schedule(
                pauseAsideMs(perS, loop.nowMs()),
                () -> enqueue(Priority.SHOPPER_READ, true, loop, () -> {
                    CallCounts counts = new CallCounts();
                    counts.add(Count.SENT, Priority.SHOPPER_READ, 1);
                    report(counts, loop.nowMs());
                    send.run();
                }));
    }

    private synchronized long pauseAsideMs(double declaredPerS, long nowMs) {
        boolean paymentsWait = lease.total().sum(Count.QUEUED, Priority.OPERATIONS) > 0;
        double perS = Math.clamp(paymentsWait ? 0 : 1, ASIDE_SHARE * declaredPerS, declaredPerS / 2);
        nextAsideMs = Math.max((double) nowMs, nextAsideMs + 1000 / perS);
        return (long) nextAsideMs - nowMs;
    }

    private synchronized void drain(Loop timer) {
        advance(timer.nowMs());
        while (tokens.hasToken()) {
            CallQueue.Entry next =
                    queue.next(lane -> laneTokens.get(lane.ordinal()).hasToken());
            if (next == null) {
                break;
            }
            spend(next.priority(), 1);
            next.loop().execute(next.send());
        }
        draining = !queue.isEmpty();
        if (draining) {
            timer.schedule(DRAIN_MS, () -> drain(timer));
            if (isOwnerless(timer.nowMs())) {
                findOwner.run();
            }
        }
    }

    /** A negative number gives turns back. */
    public synchronized void spend(Priority lane, long requests) {
        tokens.take((double) requests);
        laneTokens.get(lane.ordinal()).take((double) requests);
    }

    /** For requests that go out of turn, or not at all. */
    public synchronized double sparePollsPerS() {
        return tokens.hasToken() && laneTokens.get(Priority.POLL.ordinal()).hasToken()
                ? lease.shareOf(Priority.POLL, counted)
                : 0;
    }

    /** Takes a turn that no call is waiting for, if there is one. */
    public synchronized boolean takeIdleTurn(long nowMs) {
        advance(nowMs);
        boolean isIdle = queue.isEmpty() && tokens.hasToken();
        tokens.take(isIdle ? 1 : 0);
        return isIdle;
    }

    /** Takes what one reactor has counted. */
    public synchronized void report(CallCounts counts, long nowMs) {
        advance(nowMs);
        long openBefore = backlog.open();
        backlog.add(counts);
        runs.add(counts);
        openOnNode.addAndGet(backlog.open() - openBefore);
        unreported.add(counts);
        Priority.ALL.forEach(lane -> spend(lane, counts.get(Count.OUT_OF_TURN, lane)));
        publish();
        if (isOwnerless(nowMs)
                && (counts.sum(Count.REFUSED, Priority.ALL) > 0
                        || lease.limitsAny()
                        || declared.get().limitsAny())) {
            findOwner.run();
        }
    }

    /** The gateway has a call of this lane in hand, so that the lane is slow and not out. */
    public synchronized void heardStillRunning(Priority lane, long nowMs) {
        advance(nowMs);
        backlog.noteTaken(lane);
    }

    synchronized boolean isOwnerless(long nowMs) {
        return nowMs - OWNERLESS_MS > heardMs;
    }

    synchronized Lease lease() {
        return lease;
    }

    /** Takes the owner's lease, and gives the node's report for the next one. */
    synchronized CallCounts renew(Lease next, Loop loop) {
        advance(loop.nowMs());
        place = loop.random().nextDouble();
        counted = reported;
        reported = isOwnerless(loop.nowMs()) ? new CallCounts() : unreported;
        heardMs = loop.nowMs();
        unreported = new CallCounts();
        for (Count count : Count.values()) {
            Priority.ALL.forEach(lane -> reported.add(count, lane, Math.round(reading(count, lane))));
        }
        adopt(next);
        Priority.OPERATIONS.stream()
                .filter(lane -> next.total().get(Count.SETTLED, lane) > 0)
                .forEach(backlog::noteTaken);
        tokens.take(lease.isScarce() && tokens.hasToken() ? place : 0);
        return reported;
    }

    /** A node wants the rate that it has been sending at, and enough more to empty its queue in half a second. */
    private double reading(Count count, Priority lane) {
        return switch (count) {
            case OPEN -> backlog.owed(lane);
            case QUEUED -> backlog.calls(lane, queue.size(lane)) + (lane == Priority.PAYOUT ? runs.reserved() : 0);
            case WANTED_PER_MINUTE ->
                60 * (Math.max(0, backlog.sentPerS(lane) - (lease.isScarce() ? 1 : 0)) + 2 * queue.size(lane));
            case BUSY_NODES -> Math.min(1, reading(Count.WANTED_PER_MINUTE, lane) / 60);
            case SHOPPERS -> crowd.shoppers.doubleValue();
            case SHOPPERS_CALLS -> crowd.calls.doubleValue();
            default -> 0;
        };
    }

    private void adopt(Lease next) {
        lease = next;
        tokens.setRate(lease.shareOf(counted));
        int lanes = 0;
        for (Priority lane : Priority.ALL) {
            laneTokens.get(lane.ordinal()).setRate(lease.shareOf(lane, counted));
            lanes |= lease.whole().isOn() || lease.of(lane).isOn() ? 1 << lane.ordinal() : 0;
        }
        for (Work work : Work.values()) {
            shareTokens
                    .get(work.ordinal())
                    .setRate(work.share == 0 ? 0 : work.share * capacityPerS(work) / peers(work.lane));
        }
        queuedLanes = lanes;
        publish();
    }

    private void publish() {
        strained = Double.isFinite(capacityPerS(Work.SHOPPER))
                || isSlow(Priority.AUTHORIZATION)
                || backlog.hasOverdueCalls()
                || backlog.open() >= mostOpenCalls();
    }

    private double mostOpenCalls() {
        return OPEN_SHARE * (MAX_OPEN_CALLS - openOnNode.get() + backlog.open());
    }

    /** A node keeps its last share while it hears no owner, for as long as an owner would have kept the limit. */
    private void advance(long nowMs) {
        long elapsedMs = nowMs - updatedMs;
        if (elapsedMs > 0) {
            updatedMs = nowMs;
            backlog.pass(elapsedMs);
            tokens.refill(elapsedMs);
            trial.pass(elapsedMs);
            laneTokens.forEach(each -> each.refill(elapsedMs));
            shareTokens.forEach(each -> each.refill(elapsedMs));
            if (nowMs - RateController.LIFT_MS > heardMs && !lease.equals(declared.get())) {
                adopt(declared.get());
            }
            runs.pass(elapsedMs, lease.whole().isOn());
        }
    }

    /**
     * Returns null and counts on the work, or says why it is refused. Work that {@link Work#holdsRoom holds room} must be {@link #release released}.
     *
     * @param timeoutMs after which it would be undone
     */
    public @Nullable Shortage admit(Work work, int calls, long timeoutMs, long nowMs) {
        if (work.lane == Priority.AUTHORIZATION && !strained) {
            return null;
        }
        synchronized (this) {
            advance(nowMs);
            double allowedS = DEADLINE_SHARE * Math.min(timeoutMs, FINAL_WITHIN_MS) / 1000;
            if (work == Work.SHOPPER) {
                double room = capacityPerS(work) * Math.min(work.patienceS, 2 * allowedS)
                        - inCluster(Count.SHOPPERS_CALLS, work.lane);
                return room > 0 || takeShare(work, calls) ? null : Shortage.CROWD;
            }
            Room room = room(work, allowedS);
            if (room.calls <= 0) {
                // Only an owner can tell it that the lane is serving the other nodes first, and isn't out.
                if (room.why == Shortage.PACE_NOT_SHOWN && backlog.takesNothing(work.lane) && isOwnerless(nowMs)) {
                    findOwner.run();
                }
                return room.why;
            }
            // Its own calls may take as long again, or a large order would never fit.
            boolean isTooLarge = work != Work.CHECKOUT && calls > 2 * allowedS * capacityPerS();
            if (isTooLarge || (!takeShare(work, calls) && roomByRank(work) <= 0)) {
                return Shortage.RATE_LIMIT;
            }
            if (work.holdsRoom()) {
                backlog.hold(work.lane, calls);
            } else {
                backlog.reserve(work.lane, calls);
            }
            return null;
        }
    }

    synchronized void release(Work work, int calls) {
        backlog.hold(work.lane, -calls);
    }

    /** For admitted work whose command may never come. Its room fades, and needs no release. */
    synchronized void letFade(Work work, int calls) {
        release(work, calls);
        backlog.reserve(work.lane, calls);
    }

    /** Whether it has room for an accepted checkout that could wait at another gateway. Many come at once, so they start slowly. If so, it counts on it. */
    public synchronized boolean takesOver(int calls, long nowMs) {
        advance(nowMs);
        double allowedS = DEADLINE_SHARE * FINAL_WITHIN_MS / 1000;
        boolean hasRoom = Math.min(
                        room(Work.CHECKOUT, allowedS).calls,
                        backlog.roomAtPace(Priority.AUTHORIZATION, allowedS / 2, firstCalls(Work.CHECKOUT)))
                > 0;
        if (hasRoom) {
            backlog.reserve(Priority.AUTHORIZATION, calls);
        }
        return hasRoom;
    }

    /**
     * How many calls of work that can wait may be opened now, up to {@code wanted}, if each may go to any of these gateways. They are counted on
     * where such calls have lately gone, so that a gateway which gets none holds up no other.
     */
    public static int takeSpare(List<GatewayBudget> gateways, Work work, int wanted, long nowMs) {
        int granted = gateways.stream()
                .mapToInt(each -> each.spare(work, wanted, nowMs))
                .min()
                .orElse(0);
        double allPerS =
                gateways.stream().mapToDouble(each -> each.sentPerS(work.lane)).sum();
        gateways.forEach(each -> each.countOn(work, granted, allPerS, gateways.size() > 1));
        return granted;
    }

    private synchronized double sentPerS(Priority lane) {
        return backlog.sentPerS(lane);
    }

    private synchronized void countOn(Work work, int calls, double allPerS, boolean isGuess) {
        double here = allPerS < 1 ? calls : calls * Lease.part(sentPerS(work.lane), allPerS);
        if (work == Work.RUN) {
            runs.countOn(calls, here, isGuess);
        } else {
            backlog.reserve(work.lane, here);
        }
    }

    private synchronized int spare(Work work, int wanted, long nowMs) {
        advance(nowMs);
        double room = Math.min(
                room(work, DEADLINE_SHARE * FINAL_WITHIN_MS / 1000).calls, roomAtPace(work, 2 * work.patienceS));
        int granted = (int) Math.clamp(Math.ceil(Math.min(room, roomByRank(work))), 0, wanted);
        int ofShare =
                (int) Math.clamp(Math.ceil(Math.min(room, work.share * capacityPerS() / peers(work.lane))), 0, wanted);
        return granted == 0 && takeShare(work, ofShare) ? ofShare : granted;
    }

    private record Room(double calls, Shortage why) {
        Room atMost(double fewer, Shortage otherWhy) {
            return calls > 0 && fewer < calls ? new Room(fewer, otherWhy) : this;
        }
    }

    /** How many more calls would leave within this time, by each pace that is known of the gateway. */
    private Room room(Work work, double allowedS) {
        Priority lane = work.lane;
        int quarters = lane == Priority.AUTHORIZATION ? 4 : lane == Priority.PAYOUT ? 2 : 3;
        // A pace that was only seen counts for half: other nodes may be counting on it too, and it may fall.
        double ofLane = Math.max(MIN_OPEN_CALLS, lease.of(lane).capacityPerS() * (backlog.latencyS() + allowedS / 2));
        double inLane = ofLane - inCluster(Count.OPEN, lane);
        if (work == Work.RUN) {
            inLane = Math.min(inLane, RUN_SHARE * ofLane) / peers(lane) - runs.open();
        }
        return new Room(mostOpenCalls() / 4 * quarters - backlog.open(), Shortage.OPEN_CALLS)
                .atMost(capacityPerS() * allowedS - queuedFrom(Priority.CAPTURE, lane), Shortage.RATE_LIMIT)
                .atMost(isSlow(lane) ? inLane : Double.POSITIVE_INFINITY, Shortage.RATE_LIMIT)
                .atMost(backlog.roomInOutage(lane), Shortage.OUTAGE)
                .atMost(roomAtPace(work, allowedS / 2), Shortage.PACE_NOT_SHOWN);
    }

    /** An authorization needs no slow start, since it can be left unsent. */
    private double roomAtPace(Work work, double waitS) {
        double yieldsS = lease.whole().isOn() ? work.lane.yieldsMs / 1000.0 : 0;
        if (work == Work.RUN) {
            return runs.room(backlog, waitS + yieldsS);
        }
        return work.lane == Priority.AUTHORIZATION
                ? Double.POSITIVE_INFINITY
                : backlog.roomAtPace(work.lane, waitS + yieldsS, firstCalls(work));
    }

    /**
     * Background work asks for little at a time anyway. A limit that a transfer's lane has just learned may still be far too high, so it
     * answers only for the old calls. So does the rule for outages while the lane takes nothing.
     */
    private double firstCalls(Work work) {
        Priority lane = work.lane;
        if (!work.holdsRoom()
                || declared.get().of(lane).isOn()
                || (lane.isOfSale() && lease.whole().isOn())) {
            return Double.POSITIVE_INFINITY;
        }
        return FIRST_CALLS / lease.nodes() + (isSlow(lane) || backlog.takesNothing(lane) ? backlog.oldCalls(lane) : 0);
    }

    /** Captures that were taken before the limit was known delay checkouts, but don't keep them out. */
    private double roomByRank(Work work) {
        Priority first = work == Work.CHECKOUT ? Priority.SHOPPER_READ : Priority.CAPTURE;
        return capacityPerS() * work.patienceS
                - queuedFrom(first, work == Work.CAPTURE ? Priority.AUTHORIZATION : work.lane);
    }

    /** Each node saves up a token, so no more of them may use one than the gateway takes calls in a second. */
    private boolean takeShare(Work work, int calls) {
        boolean hasToken = work.share > 0
                && place * lease.nodes() < capacityPerS()
                && shareTokens.get(work.ordinal()).hasToken();
        shareTokens.get(work.ordinal()).take(hasToken ? calls : 0);
        return hasToken;
    }

    /** The cluster's calls that come before one of this lane. Those that wait for another lane's own limit don't. */
    private double queuedFrom(Priority first, Priority lane) {
        double calls = place * Math.max(0, lease.total().get(Count.BUSY_NODES, lane) - 1);
        for (Priority ahead : Priority.OPERATIONS.subList(
                first.ordinal(), lane.isTransfer() ? Priority.OPERATIONS.size() : lane.ordinal() + 1)) {
            calls += Math.min(
                    inCluster(Count.QUEUED, ahead), ahead == lane ? Double.POSITIVE_INFINITY : lease.perS(ahead));
        }
        return calls;
    }

    /** The owner's total, taking the other nodes to have done since what this one has. */
    private double inCluster(Count count, Priority lane) {
        double own = reading(count, lane);
        return Math.max(
                own,
                lease.total().get(count, lane) + (double) (Math.round(own) - counted.get(count, lane)) * peers(lane));
    }

    private long peers(Priority lane) {
        long busy = lease.total().get(Count.BUSY_NODES, lane);
        return busy > 0 ? busy : lease.nodes();
    }

    /** For checkouts, a limit on the whole gateway says more. But none is learned below a floor, and captures can't be left unsent. */
    private boolean isSlow(Priority lane) {
        double perS = lease.of(lane).capacityPerS();
        return Double.isFinite(perS)
                && (lane.isTransfer()
                        || !lease.whole().isOn()
                        || (lane == Priority.CAPTURE && perS < RateController.MIN_PER_S));
    }

    /** Without a limit, a crowd is bounded by the rate at the last burst of refusals, and by that at which its trial was refused or queued. */
    private double capacityPerS(Work work) {
        if (work != Work.SHOPPER || lease.whole().isOn()) {
            return capacityPerS();
        }
        double refusedAt =
                lease.of(Priority.POLL).perS() + lease.total().sum(Count.WANTED_PER_MINUTE, Priority.OPERATIONS) / 60.0;
        double queuedAt = trial.mostCalls(updatedMs) * peers(work.lane) / work.patienceS;
        return Math.min(lease.of(Priority.SHOPPER_READ).capacityPerS(), Math.min(refusedAt, queuedAt));
    }

    private double capacityPerS() {
        return lease.whole().capacityPerS();
    }

    /** When the oldest call was opened that a slow lane keeps refusing, in the whole cluster. */
    public synchronized long oldestRefusedMs(Priority lane) {
        return isSlow(lane) ? lease.total().oldestMs(lane) : Long.MIN_VALUE;
    }

    /** How many reads of the {@link CrowdTrial} to make now. The end of each must be told. */
    public synchronized int takeTrialReads(long nowMs) {
        advance(nowMs);
        boolean isNeedless = backlog.hasOverdueCalls() || mustQueue(Priority.POLL);
        return trial.takeReads(
                crowd.calls.doubleValue(), isNeedless ? Double.POSITIVE_INFINITY : backlog.peakPerS(), nowMs);
    }

    public synchronized void trialReadEnded(boolean isAnswered, long askedMs, long nowMs) {
        advance(nowMs);
        if (!isAnswered) {
            trial.lost(nowMs);
        } else if (trial.answered(nowMs - askedMs, crowd.calls.doubleValue(), nowMs)) {
            adopt(lease);
        }
    }

    public synchronized void trialReadsUnsent(int reads) {
        trial.unsent(reads);
    }

    public Crowd crowd() {
        return crowd;
    }

    public synchronized boolean canReadCrowd() {
        return Crowd.canBeRead(
                inCluster(Count.SHOPPERS, Priority.AUTHORIZATION),
                Math.min(capacityPerS(), lease.perS(Priority.SHOPPER_READ)));
    }
}
