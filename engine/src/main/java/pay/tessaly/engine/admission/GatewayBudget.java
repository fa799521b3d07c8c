package pay.tessaly.engine.admission;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.engine.admission.CallCounts.Count;

/**
 * One node's share of one gateway's budget, which all its reactors spend. It sends calls at the rates of its {@link BudgetLease}, from fair lanes,
 * and admits work by two rules. The queue rule refuses work that would wait too long for the gateway's rate. The window rule refuses work
 * whose lane owes more than the gateway has shown that it can soon serve.
 *
 * <p>While the gateway is well and has no limit, a checkout and its calls only read a flag here.
 */
public final class GatewayBudget {
    /** Everything that is accepted must be final within this time. */
    public static final long FINAL_WITHIN_MS = 60_000;

    /** The part of its deadline that work may spend in the queue. The rest is for the gateway, retries and a failover. */
    private static final double DEADLINE_SHARE = 0.25;

    /** Bounds the node's memory, with the calls that are sure to follow. A gateway gets five sixths of what the others leave of it, so no sick one takes all. */
    private static final int MAX_OPEN_CALLS = 300_000;

    /** Payouts, which a bank may keep for days, stop at half of that, and all but checkouts at three quarters. */
    private static final double OPEN_SHARE = 5.0 / 6;

    /** How much of a rate may be saved up. */
    private static final double BURST_S = 0.05;

    /** New shoppers get this part of the rate however many are waiting, since those may all have walked away. */
    private static final double SHOPPERS_SHARE = 0.05;

    /** Under a limit, background work spends about this long in the queue, where it holds a place and shows no pace. */
    private static final double QUEUED_S = 1;

    /** The most of a declared rate that goes to requests which belong to no payment. Of a tiny one they get half while no payment waits, since proofs need one a second. */
    private static final double ASIDE_SHARE = 0.2;

    private static final long DRAIN_MS = 5;

    /** A node that needs an owner, and has heard of none for this long, becomes it. */
    static final long OWNERLESS_MS = 3000;

    private final Supplier<BudgetLease> declared;
    private final Runnable findOwner;
    private final AtomicLong openOnNode;
    private final GatewayBacklog backlog = new GatewayBacklog();
    private final CallQueue queue = new CallQueue(backlog::callsOfOne);
    private final Crowd crowd = new Crowd();
    private final TokenBucket tokens = new TokenBucket(BURST_S);
    private final List<TokenBucket> laneTokens =
            Priority.SERVICES.stream().map(_ -> new TokenBucket(BURST_S)).toList();
    private final TokenBucket shopperTokens = new TokenBucket(BURST_S);
    private final RunStart runs = new RunStart();
    private final CrowdTrial trial = new CrowdTrial();

    private BudgetLease lease;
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
    public GatewayBudget(Supplier<BudgetLease> declared, Runnable findOwner, AtomicLong openOnNode, long nowMs) {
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
        // When a limit is lifted, the whole queue has its turn at once.
        for (int left = Slices.MOST_STEPS; left > 0 && tokens.hasToken(); left--) {
            CallQueue.Entry next = queue.next(lane -> tokensOf(lane).hasToken());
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

    private TokenBucket tokensOf(Priority lane) {
        return laneTokens.get(lane.service().ordinal());
    }

    /** A negative number gives turns back. */
    public synchronized void spend(Priority lane, long requests) {
        tokens.take((double) requests);
        tokensOf(lane).take((double) requests);
    }

    /** For requests that go out of turn, or not at all. */
    public synchronized double sparePollsPerS() {
        return tokens.hasToken() && tokensOf(Priority.POLL).hasToken() ? lease.shareOf(Priority.POLL, counted) : 0;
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
        openOnNode.addAndGet(backlog.open() - openBefore);
        unreported.add(counts);
        Priority.SERVICES.forEach(lane -> spend(lane, counts.get(Count.OUT_OF_TURN, lane)));
        publish();
        if (isOwnerless(nowMs)
                && (counts.sum(Count.REFUSED, Priority.SERVICES) > 0
                        || lease.limitsAny()
                        || declared.get().limitsAny())) {
            findOwner.run();
        }
    }

    /** Whether a call of this age that the gateway hasn't dealt with may still be waiting for its turn there. */
    public synchronized boolean keepsPlace(Priority lane, long ageMs, long nowMs) {
        advance(nowMs);
        return ageMs < FINAL_WITHIN_MS && !backlog.of(lane).hasLeftBehind(ageMs);
    }

    /** For a refused call that was opened at this time of day. Under a known rate the queue keeps the order. */
    public synchronized Turn turnOf(Priority lane, long sinceMs) {
        return isRateKnown(lane) ? Turn.ANY_TIME : backlog.of(lane).turnOf(sinceMs);
    }

    /** Whether many calls of this lane have lost their places. */
    public synchronized boolean isOut(Priority lane) {
        return backlog.isOut(lane);
    }

    synchronized boolean isOwnerless(long nowMs) {
        return nowMs - OWNERLESS_MS > heardMs;
    }

    synchronized BudgetLease lease() {
        return lease;
    }

    /** Takes the owner's lease, and gives the node's report for the next one. */
    synchronized CallCounts renew(BudgetLease next, Loop loop) {
        advance(loop.nowMs());
        place = loop.random().nextDouble();
        counted = reported;
        reported = isOwnerless(loop.nowMs()) ? new CallCounts() : unreported;
        heardMs = loop.nowMs();
        unreported = new CallCounts();
        for (Priority lane : Priority.SERVICES) {
            for (Count count : Count.values()) {
                reported.add(count, lane, Math.round(reading(count, lane)));
            }
            if (backlog.of(lane).movesHere()) {
                reported.add(CallCounts.Sign.MOVING, lane);
            }
        }
        adopt(next);
        backlog.hear(next.total(), loop.wallMs());
        tokens.take(lease.isScarce() && tokens.hasToken() ? place : 0);
        return reported;
    }

    /** A node wants the rate that it has been sending at, and enough more to empty its queue in half a second. */
    private double reading(Count count, Priority lane) {
        return switch (count) {
            case OPEN -> backlog.inLine(lane);
            case QUEUED -> backlog.callsOfOne(lane) * (backlog.of(lane).coming() + queue.size(lane));
            case WANTED_PER_MINUTE ->
                60
                        * (Math.max(0, backlog.of(lane).sent.perS() - (lease.isScarce() ? 1 : 0))
                                + 2 * (queue.size(lane) + (lane == Priority.PAYOUT ? queue.size(Priority.RUN) : 0)));
            case BUSY_NODES -> Math.min(1, reading(Count.WANTED_PER_MINUTE, lane) / 60);
            case SHOPPERS -> crowd.shoppers.doubleValue();
            case SHOPPERS_CALLS -> crowd.calls.doubleValue();
            default -> 0;
        };
    }

    private void adopt(BudgetLease next) {
        lease = next;
        tokens.setRate(lease.shareOf(counted));
        Priority.SERVICES.forEach(lane -> tokensOf(lane).setRate(lease.shareOf(lane, counted)));
        shopperTokens.setRate(SHOPPERS_SHARE * crowdPerS() / peers(Priority.AUTHORIZATION));
        int lanes = 0;
        for (Priority lane : Priority.ALL) {
            lanes |= lease.whole().isOn() || lease.of(lane).isOn() ? 1 << lane.ordinal() : 0;
        }
        queuedLanes = lanes;
        publish();
    }

    private void publish() {
        strained = Double.isFinite(crowdPerS()) || backlog.hasOverdueCalls() || backlog.open() >= mostOpenCalls();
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
            if (lease.mayBeOfFault()) {
                // Requests that left at the old rate are paid for when they end. At a fault's rate, that would take
                // minutes.
                tokens.forgiveDebt();
            }
            tokens.refill(elapsedMs);
            trial.pass(elapsedMs);
            laneTokens.forEach(each -> each.refill(elapsedMs));
            shopperTokens.refill(elapsedMs);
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
        if (!strained && (work == Work.CHECKOUT || work == Work.SHOPPER)) {
            return null;
        }
        synchronized (this) {
            advance(nowMs);
            double allowedS = DEADLINE_SHARE * Math.min(timeoutMs, FINAL_WITHIN_MS) / 1000;
            if (work == Work.SHOPPER) {
                return admitsShopper(calls, allowedS) ? null : Shortage.CROWD;
            }
            Room room = room(work, allowedS);
            if (room.calls <= 0) {
                // Only an owner can tell it that the lane is serving the other nodes first, and isn't out.
                if (room.why == Shortage.PACE_NOT_SHOWN
                        && Lane.paceOf(backlog.of(work.lane).served) == 0
                        && isOwnerless(nowMs)) {
                    findOwner.run();
                }
                return room.why;
            }
            // Its own calls may take as long again, or a large order would never fit.
            if (work.holdsRoom() && calls > 2 * allowedS * capacityPerS()) {
                return Shortage.RATE_LIMIT;
            }
            if (work.holdsRoom()) {
                backlog.of(work.lane).held += calls;
            } else {
                backlog.reserve(work.lane, calls);
            }
            return null;
        }
    }

    synchronized void release(Work work, int calls) {
        backlog.of(work.lane).held -= calls;
    }

    /** For admitted work whose command may never come. Its room fades, and needs no release. */
    synchronized void letFade(Work work, int calls) {
        release(work, calls);
        backlog.reserve(work.lane, calls);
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
        return backlog.of(lane).sent.perS();
    }

    /** A run's payouts may all go elsewhere, so guesses about them don't add up. They would stall it whenever it changes gateways. */
    private synchronized void countOn(Work work, int calls, double allPerS, boolean isGuess) {
        double here = allPerS < 1 ? calls : calls * BudgetLease.part(sentPerS(work.lane), allPerS);
        backlog.reserve(
                work.lane,
                isGuess ? Math.max(0, here - backlog.of(work.lane).reserved.count()) : here);
        if (work == Work.RUN) {
            runs.take(calls, isGuess);
        }
    }

    private synchronized int spare(Work work, int wanted, long nowMs) {
        advance(nowMs);
        double room = room(work, DEADLINE_SHARE * FINAL_WITHIN_MS / 1000).calls;
        return (int) Math.clamp(Math.ceil(work == Work.RUN ? Math.min(room, runs.available()) : room), 0, wanted);
    }

    private record Room(double calls, Shortage why) {
        Room atMost(double fewer, Shortage otherWhy) {
            return calls > 0 && fewer < calls ? new Room(fewer, otherWhy) : this;
        }
    }

    /** How many more calls of this work could leave within this time. */
    private Room room(Work work, double allowedS) {
        Priority lane = work.lane;
        int quarters = lane == Priority.AUTHORIZATION ? 4 : lane.service() == Priority.PAYOUT ? 2 : 3;
        double horizonS = Math.min(work.horizonS, allowedS / 2);
        return new Room(mostOpenCalls() / 4 * quarters - backlog.open(), Shortage.OPEN_CALLS)
                .atMost(roomInQueue(lane, Math.min(work.patienceS, allowedS)), Shortage.RATE_LIMIT)
                .atMost(roomForCaptures(lane, allowedS), Shortage.RATE_LIMIT)
                .atMost(lease.of(lane).capacityPerS() * horizonS - inCluster(Count.QUEUED, lane), Shortage.RATE_LIMIT)
                .atMost(backlog.roomInOutage(lane), Shortage.OUTAGE)
                .atMost(roomInWindow(work, horizonS), Shortage.PACE_NOT_SHOWN);
    }

    /** The queue rule. The nodes' queues act as one, since their shares follow their demand. */
    private double roomInQueue(Priority lane, double patienceS) {
        if (Double.isInfinite(capacityPerS())) {
            return Double.POSITIVE_INFINITY;
        }
        double[] wanted = new double[Priority.ALL.size()];
        for (Priority each : Priority.SERVICES) {
            wanted[each.ordinal()] = Math.min(inCluster(Count.QUEUED, each), lease.perS(each) * patienceS);
        }
        if (lane == Priority.AUTHORIZATION) {
            // Its calls are counted with their captures.
            wanted[Priority.CAPTURE.ordinal()] = 0;
        }
        double peersAhead = place * Math.max(0, lease.total().get(Count.BUSY_NODES, lane.service()) - 1);
        // When an owner dies, its last total would keep all work out while the queues that it tells of drain.
        double drained = updatedMs - Lane.HEARD_MS > heardMs ? lease.total().get(Count.QUEUED, lane) / 4.0 : 0;
        double ahead = inCluster(Count.QUEUED, lane) + peersAhead - drained;
        return CallQueue.fairPart(lane, capacityPerS() * patienceS, wanted) - ahead;
    }

    /** Captures that were taken before the limit was known delay a checkout's own, and keep it out only if those would be late. */
    private double roomForCaptures(Priority lane, double allowedS) {
        return lane == Priority.AUTHORIZATION ? roomInQueue(Priority.CAPTURE, allowedS) : Double.POSITIVE_INFINITY;
    }

    /** The window rule. Background work asks for little at a time, so it is trusted as work under a known rate is. */
    private double roomInWindow(Work work, double horizonS) {
        if (Double.isInfinite(work.horizonS)) {
            return Double.POSITIVE_INFINITY;
        }
        return backlog.roomInLine(
                work.lane,
                horizonS + (!work.holdsRoom() && lease.whole().isOn() ? QUEUED_S : 0),
                !work.holdsRoom() || isRateKnown(work.lane),
                lease.nodes(),
                isOwnerless(updatedMs) ? 0 : (double) lease.total().get(Count.OPEN, work.lane));
    }

    /** A limit that a transfer's lane has learned may still be far too high, and so may one at the controller's floor. */
    private boolean isRateKnown(Priority lane) {
        BudgetLease stated = declared.get();
        return stated.of(lane).isOn() || (lane.isOfSale() && (stated.whole().isOn() || lease.hasFoundRate()));
    }

    /** The owner's total, taking the other nodes to have done since what this one has. */
    private double inCluster(Count count, Priority lane) {
        double own = reading(count, lane);
        return Math.max(
                own,
                lease.total().get(count, lane) + (double) (Math.round(own) - counted.get(count, lane)) * peers(lane));
    }

    private long peers(Priority lane) {
        long busy = lease.total().get(Count.BUSY_NODES, lane.service());
        return busy > 0 ? busy : lease.nodes();
    }

    /** Each node saves up a token, so no more of them may use one than the gateway takes calls in a second. */
    private boolean admitsShopper(int calls, double allowedS) {
        double waitS = Math.min(Work.SHOPPER.patienceS, 2 * allowedS);
        if (inCluster(Count.SHOPPERS_CALLS, Priority.AUTHORIZATION) < crowdPerS() * waitS) {
            return true;
        }
        boolean hasToken = place * lease.nodes() < capacityPerS() && shopperTokens.hasToken();
        shopperTokens.take(hasToken ? calls : 0);
        return hasToken;
    }

    /** Without a limit, a crowd is bounded by the rate at the last burst of refusals, and by that at which its trial was refused or queued. */
    private double crowdPerS() {
        if (lease.whole().isOn()) {
            return capacityPerS();
        }
        double refusedAt =
                lease.of(Priority.POLL).perS() + lease.total().sum(Count.WANTED_PER_MINUTE, Priority.OPERATIONS) / 60.0;
        double queuedAt = trial.mostCalls(updatedMs) * peers(Priority.AUTHORIZATION) / Work.SHOPPER.patienceS;
        return Math.min(lease.of(Priority.SHOPPER_READ).capacityPerS(), Math.min(refusedAt, queuedAt));
    }

    private double capacityPerS() {
        return lease.whole().capacityPerS();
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
