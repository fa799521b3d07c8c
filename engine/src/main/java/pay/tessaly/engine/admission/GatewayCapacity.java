package pay.tessaly.engine.admission;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;

/**
 * One node's part of one gateway's capacity. It sends calls in the order of their {@link Priority}, and admits work by how long
 * its calls would wait: the less that it matters, the shorter the wait at which it is refused.
 *
 * <p>All reactors share it, since one reactor of a small shop makes too few calls to learn from, and a run on one reactor must yield to
 * checkouts on another. While the gateway is well, a checkout and its calls only read a flag here.
 */
public final class GatewayCapacity {
    /** Everything that is accepted must be final within this time. */
    public static final long FINAL_WITHIN_MS = 60_000;

    /** The wait beyond which a checkout is refused, and a client's refund or payout. */
    private static final double MAX_WAIT_S = 2;

    /** A capture of a hold can be repeated later, and a shopper can't wait. */
    private static final double MAX_CAPTURE_WAIT_S = MAX_WAIT_S / 2;

    private static final double MAX_BACKGROUND_WAIT_S = MAX_WAIT_S / 4;

    /** Captures, refunds and payouts get this share however many checkouts there are. Polls get no more than it. */
    private static final double SHARE = 0.25;

    /** The part of its deadline that work may spend in the queue. The rest is for the gateway, retries and a failover. */
    private static final double DEADLINE_SHARE = 0.25;

    /** Bounds the node's memory. Payouts, which a bank may keep for days, stop at half of it, and all but checkouts at three quarters. */
    private static final int MAX_OPEN_CALLS = 250_000;

    /** The voids of expired holds get this share however many checkouts there are. */
    private static final double EXPIRY_SHARE = 0.1;

    /** New shoppers get this share however many wait, since those may all have walked away. */
    private static final double CROWDED_SHARE = 0.05;

    /** If a limit this low leaves one service refused far more often than checkouts, the gateway isn't full. */
    private static final double VAIN_PER_S = 8;

    /** The same goes for a limit that holds checkouts up, and leaves the service with this share refused. */
    private static final double VAIN_SHARE = 0.5;

    private static final long DRAIN_MS = 5;
    private static final String AT_RATE_LIMIT = "the card gateway is at its rate limit";

    private final AdaptiveRateLimit limit = new AdaptiveRateLimit();
    private final RefusalBursts bursts = new RefusalBursts();
    private final CheckoutRefusals checkoutRefusals = new CheckoutRefusals();
    private final GatewayBacklog backlog = new GatewayBacklog();
    private final CallQueue queue = new CallQueue();
    private final TokenBucket callTokens = new TokenBucket();
    private final TokenBucket pollTokens = new TokenBucket();
    private final TokenBucket shareTokens = new TokenBucket();
    private final TokenBucket expiryTokens = new TokenBucket();
    private final TokenBucket crowdTokens = new TokenBucket();
    private final RunPace runPace = new RunPace();
    private final Crowd crowd = new Crowd();
    private long updatedMs;
    private boolean draining;
    private volatile boolean limited;
    private volatile boolean strained;

    /** What the gateway has lately shown that it takes at most. Infinite if it has shown no limit. */
    private volatile double knownPerS = Double.POSITIVE_INFINITY;

    /** The same, or failing that what a burst of refusals has hinted at. */
    private volatile double crowdPerS = Double.POSITIVE_INFINITY;

    public GatewayCapacity(long nowMs) {
        updatedMs = nowMs;
    }

    /** If not, a call of this priority may be sent at once. */
    public boolean mustQueue(Priority priority) {
        return limited || priority.isPoll();
    }

    /** Runs {@code send} on the caller's loop when its turn has come. */
    public synchronized void enqueue(Priority priority, Loop loop, Runnable send) {
        queue.add(priority, loop.nowMs(), loop, send);
        if (!draining) {
            drain(loop);
        }
    }

    /** The same for a call that has had its turn, and needs one more request to make use of it. */
    public synchronized void enqueueFirst(Priority priority, Loop loop, Runnable send) {
        queue.addFirst(priority, loop, send);
        if (!draining) {
            drain(loop);
        }
    }

    private synchronized void drain(Loop timer) {
        advance(timer.nowMs());
        while (callTokens.hasToken()) {
            CallQueue.Entry next = queue.next(pollTokens.hasToken());
            if (next == null) {
                break;
            }
            // Evenly spaced, a run's calls would take each of the gateway's places as it frees, and leave other nodes
            // the refusals.
            callTokens.take(next.priority().isTransfer() ? timer.random().nextExponential() : 1);
            pollTokens.take(next.priority().isPoll() ? 1 : 0);
            next.loop().execute(next.send());
        }
        draining = !queue.isEmpty();
        if (draining) {
            timer.schedule(DRAIN_MS, () -> drain(timer));
        }
    }

    public synchronized void report(CallCounts counts, long nowMs) {
        advance(nowMs);
        backlog.add(counts);
        callTokens.take(-counts.unsent);
        runPace.refused(counts.telling(Priority.PAYOUT));
        if (!limit.isOn()) {
            checkoutRefusals.unlimited();
        }
        checkoutRefusals.observe(counts.checkoutsTaken, counts.checkoutsRefused, nowMs);
        if (!counts.refusingAlone.isEmpty()) {
            checkoutRefusals.keepVerdict(nowMs);
        }
        if (bursts.observe(counts.sent, counts.refused)) {
            limit.metBurst(bursts.perS());
        }
        limit.observe(counts.sent, counts.answered, counts.refused, waitS(Priority.AUTHORIZATION));
        publish();
    }

    /** Whether a service that refuses this share of its calls does so for a reason of its own, and not for the gateway's rate. */
    public boolean refusesAlone(double refusedShare, long nowMs) {
        if (limited) {
            liftIfVain(refusedShare, nowMs);
        }
        return checkoutRefusals.areFarBelow(refusedShare, nowMs);
    }

    /** Whether a service that refuses this share of its calls refuses many, though the node has a limit. */
    public boolean refusesDespiteLimit(double refusedShare) {
        return limited && refusedShare >= CheckoutRefusals.MIN_OWN_SHARE;
    }

    private synchronized void liftIfVain(double refusedShare, long nowMs) {
        advance(nowMs);
        boolean isLow = limit.learnedPerS() < VAIN_PER_S
                || (refusedShare >= VAIN_SHARE && waitS(Priority.AUTHORIZATION) > MAX_WAIT_S / 2);
        if (limit.isOn() && isLow && checkoutRefusals.takeForStrays(refusedShare, nowMs)) {
            limit.lift();
            publish();
        }
    }

    /** Whether a service has lately refused most calls, but taken some. */
    public synchronized boolean isSlow(Priority service) {
        return backlog.isSlow(service);
    }

    /** The nodes time their {@link JointTrial joint trials} by it. */
    public synchronized void setTimeOfDay(long wallMs, long nowMs) {
        advance(nowMs);
        limit.setTimeOfDay(wallMs);
    }

    private void advance(long nowMs) {
        long elapsedMs = Math.max(0, nowMs - updatedMs);
        if (elapsedMs > 0) {
            updatedMs = nowMs;
            limit.pass(elapsedMs);
            bursts.pass(elapsedMs);
            checkoutRefusals.pass(elapsedMs);
            backlog.pass(elapsedMs);
            runPace.pass(elapsedMs, limit.learnedPerS());
            publish();
        }
        callTokens.refill(limit.perS(), elapsedMs);
        shareTokens.refill(SHARE * limit.learnedPerS(), elapsedMs);
        expiryTokens.refill(EXPIRY_SHARE * limit.learnedPerS(), elapsedMs);
        crowdTokens.refill(CROWDED_SHARE * crowdPerS, elapsedMs);
        pollTokens.refill(SHARE * limit.capacityPerS(), elapsedMs);
    }

    private void publish() {
        limited = Double.isFinite(limit.perS());
        knownPerS = limit.isOn() ? limit.learnedPerS() : limit.capacityPerS();
        crowdPerS = Double.isFinite(knownPerS) ? knownPerS : bursts.perS();
        strained = limit.isOn() || backlog.hasOverdueCalls() || backlog.open() >= MAX_OPEN_CALLS;
    }

    /**
     * Returns null and counts on the work, or says why it is refused.
     *
     * @param priority of its first call
     * @param calls how many it will make
     * @param timeoutMs after which it would be undone
     */
    public @Nullable String admit(Priority priority, int calls, long timeoutMs, long nowMs) {
        if (priority == Priority.AUTHORIZATION && !strained) {
            return null;
        }
        synchronized (this) {
            advance(nowMs);
            String why = whyClosed(priority);
            if (why == null) {
                why = whyTooLate(priority, calls, DEADLINE_SHARE * Math.min(timeoutMs, FINAL_WITHIN_MS) / 1000);
            }
            if (why == null) {
                backlog.reserve(priority, calls);
            }
            return why;
        }
    }

    public Crowd crowd() {
        return crowd;
    }

    /** Says why an order that allows a challenge is refused, or gives null. Its {@code timeoutMs} starts at the pass. */
    public @Nullable String whyCrowded(int captures, long timeoutMs, long nowMs) {
        if (Double.isInfinite(crowdPerS)) {
            return null;
        }
        synchronized (this) {
            advance(nowMs);
            if (crowd.hasRoom(crowdPerS, Math.min(timeoutMs, FINAL_WITHIN_MS))) {
                return null;
            }
            if (!crowdTokens.hasToken()) {
                return "the card gateway's rate limit is taken up by the shoppers who are at 3-D Secure";
            }
            crowdTokens.take(Crowd.callsOf(captures));
            return null;
        }
    }

    public boolean canReadCrowd() {
        return crowd.canBeRead(knownPerS);
    }

    /** How many voids or payouts that can wait may be opened now, up to {@code wanted}. They are counted on. */
    public synchronized int takeSpare(Priority priority, int wanted, long nowMs) {
        advance(nowMs);
        if (whyClosed(priority) != null) {
            return 0;
        }
        double spare = limit.isOn()
                ? Math.ceil((MAX_BACKGROUND_WAIT_S - waitS(priority)) * limit.learnedPerS())
                : Double.POSITIVE_INFINITY;
        if (goesByPace(priority)) {
            spare = Math.min(spare, backlog.window(priority, MAX_WAIT_S / 2));
        }
        if (priority == Priority.PAYOUT && !limit.isOn()) {
            spare = Math.min(spare, runPace.room());
        }
        int granted = Math.clamp((long) spare, 0, wanted);
        if (priority == Priority.PAYOUT) {
            runPace.take(granted);
        }
        if (granted == 0 && priority == Priority.VOID && limit.isOn() && expiryTokens.hasToken()) {
            granted = Math.min(wanted, (int) Math.ceil(EXPIRY_SHARE * limit.learnedPerS()));
            expiryTokens.take(granted);
        }
        backlog.reserve(priority, granted);
        return granted;
    }

    private @Nullable String whyClosed(Priority priority) {
        int mostOpen = switch (priority) {
            case AUTHORIZATION -> MAX_OPEN_CALLS;
            case PAYOUT -> MAX_OPEN_CALLS / 2;
            default -> MAX_OPEN_CALLS / 4 * 3;
        };
        if (backlog.open() >= mostOpen) {
            return "too many calls to the card gateway are open";
        }
        return backlog.isTooLongForOutage(priority)
                ? "the card gateway isn't answering, and open payments come first"
                : null;
    }

    private @Nullable String whyTooLate(Priority priority, int calls, double allowedS) {
        if (priority == Priority.AUTHORIZATION) {
            // Captures that were taken before the limit was known delay checkouts, but don't keep them out.
            double behindOthersS = waitS(priority) - waitS(Priority.CAPTURE);
            return behindOthersS > MAX_WAIT_S || waitS(priority) > allowedS ? AT_RATE_LIMIT : null;
        }
        // Half, since other nodes may be counting on the same capacity.
        double window = backlog.isSlow(priority)
                ? backlog.slowWindow(priority, allowedS / 2)
                : backlog.window(priority, allowedS / 2);
        if (goesByPace(priority) && window <= 0) {
            return "the card gateway has yet to show that it takes more";
        }
        if (!limit.isOn()) {
            return null;
        }
        // Its own calls may take as long again, or a large order would never fit.
        if (waitS(priority) > allowedS || calls / limit.learnedPerS() > 2 * allowedS) {
            return AT_RATE_LIMIT;
        }
        if (priority == Priority.CAPTURE
                ? waitS(Priority.AUTHORIZATION) <= MAX_CAPTURE_WAIT_S
                : waitS(priority) <= MAX_WAIT_S) {
            return null;
        }
        if (!shareTokens.hasToken()) {
            return AT_RATE_LIMIT;
        }
        shareTokens.take(calls);
        return null;
    }

    /** Whether no learned rate says how many of these calls the gateway takes. */
    private boolean goesByPace(Priority priority) {
        return !limit.isOn() || backlog.isRefusedAlone(priority);
    }

    /** How long the gateway needs for the calls that come before one of this priority. */
    private double waitS(Priority priority) {
        double calls = 0;
        for (Priority ahead :
                priority.isTransfer() ? Priority.OPERATIONS : Priority.OPERATIONS.subList(0, priority.ordinal() + 1)) {
            calls += backlog.calls(ahead, queue.size(ahead));
        }
        return calls / limit.learnedPerS();
    }
}
