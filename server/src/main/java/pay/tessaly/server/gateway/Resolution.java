package pay.tessaly.server.gateway;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.server.gateway.CallProgress.Activity;
import pay.tessaly.server.metrics.Meters.CallResult;

/**
 * Drives one gateway call to its outcome, without ever letting its key move money twice.
 *
 * <p>The gateway forgets a key after a while, and a request that arrives later runs as new. So a request is sent only
 * within the <em>safe window</em> of a moment at which the operation is known not to have existed: the commit of the
 * intent, or a search that found nothing. Whatever was made since is still remembered when the request arrives. Once
 * the window has passed, a search comes first. The window is timed on this node's own steady clock.
 */
final class Resolution extends PackedCall implements Consumer<Sighting> {
    private static final long SLACK_MS = 250;
    private static final long LEASE_WAIT_MS = 25;
    private static final long FIRST_PAUSE_MS = 200;
    private static final long MAX_PAUSE_MS = 4000;

    /** A pending operation usually calls back before this. */
    private static final long FIRST_POLL_MS = 2000;

    /** A call is given up once the gateway has rejected it for this long, so that a brief fault fails no payment. */
    private static final long REJECTED_FOR_GOOD_MS = 10_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Driver driver;

    /** Until then, the key can't be forgotten before any request that was ever sent with it has arrived. */
    private final long firstWindowEndMs;

    CaptureGatherer.@Nullable Group group;

    private long safeUntilMs;
    private long lastSentMs;

    /** Once set, nothing is sent. A search that starts at this time or later, and finds nothing, proves the key dead. */
    private long provableAtMs = NEVER;

    private long firstRejectedMs = NEVER;
    private boolean givenUp;

    private @Nullable String pending;
    private int pauses;
    private boolean unknown;
    private boolean over;

    private Activity activity = Activity.QUEUED;
    private @Nullable CallResult lastResult;
    private int requests;
    private long pauseEndMs;

    /** When the latest request was made. There is never more than one under way. */
    private long askedMs;

    /** @param ageMs at least as long as has passed since the key could first be used */
    Resolution(Driver driver, GatewayCall call, long ageMs) {
        super(call, driver.scratch());
        this.driver = driver;
        // Any earlier leader has stopped sending by now.
        lastSentMs = driver.loop().nowMs();
        firstWindowEndMs = lastSentMs + driver.desk().safeWindowMs() - ageMs;
        safeUntilMs = firstWindowEndMs;
        driver.desk().opened(this);
    }

    /** A new checkout's first call, which yields to all other work. */
    boolean isNewWork() {
        return pauses == 0 && isAuthorization();
    }

    boolean isAuthorization() {
        return kind == OperationRef.Kind.AUTHORIZATION;
    }

    boolean isOver() {
        return over;
    }

    void startAfter(long delayMs) {
        if (over) {
            return;
        }
        if (delayMs == 0) {
            activity = Activity.QUEUED;
            driver.desk().enqueue(this);
        } else {
            activity = Activity.PAUSED;
            pauseEndMs = driver.pauses().add(this, delayMs);
        }
    }

    /** Safe at any time: pauses only spare the gateway, and {@link #proceed} alone decides what may be sent. */
    void hurry() {
        if (activity == Activity.PAUSED) {
            driver.pauses().remove(this, pauseEndMs);
            startAfter(0);
        }
    }

    CallProgress progress() {
        long leftMs = activity == Activity.PAUSED
                ? Math.max(0, pauseEndMs - driver.loop().nowMs())
                : 0;
        return new CallProgress(ref(), activity, requests, lastResult, unknown, leftMs);
    }

    /** Makes the next request, if this replica is sure that it still leads. Returns whether it did. */
    boolean proceed() {
        if (over) {
            return false;
        }
        if (!driver.leader().holdsLease()) {
            requeueAfter(LEASE_WAIT_MS);
            return false;
        }
        GatewayCall call = call();
        if (driver.waitsForVoid(call.ref())) {
            requeueAfter(FIRST_PAUSE_MS);
            return false;
        }
        Gateway gateway = driver.desk().gateway();
        askedMs = driver.loop().nowMs();
        requests++;
        if (pending != null) {
            activity = Activity.POLLING;
            gateway.read(call.ref(), pending, this);
        } else if (provableAtMs != NEVER || askedMs >= safeUntilMs) {
            activity = Activity.SEARCHING;
            gateway.search(call, this);
        } else {
            lastSentMs = askedMs;
            activity = Activity.SENDING;
            gateway.send(call, this);
        }
        return true;
    }

    /** It shows as queued meanwhile, since this is no pause that a re-drive could end. */
    private void requeueAfter(long delayMs) {
        driver.loop().schedule(delayMs, () -> driver.desk().enqueue(this));
    }

    @Override
    public void accept(Sighting sighting) {
        driver.desk().observe(sighting, askedMs);
        lastResult = over ? lastResult : sighting.result();
        // Whatever doesn't end in a report goes on to pause or queue.
        activity = Activity.SAVING;
        switch (sighting) {
            case Sighting.Decided decided -> driver.report(this, decided.toOutcome(ref()));
            case Sighting.Pending(String operation) -> onPending(operation);
            case Sighting.Nothing.NOT_FOUND -> onNotFound();
            case Sighting.Nothing.KEY_SPOILED -> onSpoiled();
            case Sighting.Nothing.REJECTED -> onRejected();
            case Sighting.Nothing.REFERENCE_TAKEN -> {
                giveUp();
                onNotFound();
            }
            case Sighting.Nothing.THROTTLED -> retry(0);
            case Sighting.Nothing.STILL_RUNNING, Sighting.Nothing.NO_ANSWER -> {
                markUnknown();
                retry(0);
            }
        }
    }

    /** Its siblings' successes wait for its callback, but not beyond the first poll. */
    private void onPending(String operation) {
        pending = operation;
        if (pauses == 0) {
            pause(FIRST_POLL_MS);
        } else {
            retry(FIRST_POLL_MS);
        }
    }

    /** Within the first window, a copy that is held up will meet the same error. Later it might run as new, so it is outwaited. */
    private void onSpoiled() {
        long nowMs = driver.loop().nowMs();
        long lastRunMs = nowMs < firstWindowEndMs ? nowMs : lastSentMs + GatewayDesk.IN_FLIGHT_MS;
        provableAtMs = lastRunMs + Gateway.SEARCH_LAG_MS + SLACK_MS;
        markUnknown();
        retry(Gateway.SEARCH_LAG_MS + SLACK_MS);
    }

    /** An earlier copy may have made the operation, so a search comes next. */
    private void onRejected() {
        firstRejectedMs = Math.min(firstRejectedMs, askedMs);
        safeUntilMs = Long.MIN_VALUE;
        if (askedMs - firstRejectedMs >= REJECTED_FOR_GOOD_MS) {
            giveUp();
        }
        markUnknown();
        retry(0);
    }

    /** The call will count as declined, unless a copy that is still held up makes the operation. */
    private void giveUp() {
        givenUp = true;
        provableAtMs = lastSentMs + GatewayDesk.UNTIL_VISIBLE_MS + SLACK_MS;
    }

    private void onNotFound() {
        if (provableAtMs == NEVER) {
            safeUntilMs = askedMs + driver.desk().safeWindowMs();
            startAfter(0);
        } else if (askedMs < provableAtMs) {
            retry(0);
        } else if (!over) {
            driver.report(this, new Outcome(ref(), givenUp ? Outcome.Result.DECLINED : Outcome.Result.KEY_DEAD, ""));
        }
    }

    private void retry(long atLeastMs) {
        if (!over) {
            driver.gatherer().release(this);
            pause(atLeastMs);
        }
    }

    private void pause(long atLeastMs) {
        startAfter(atLeastMs + pauseMs(pauses++, driver.loop().random()));
    }

    static long pauseMs(int pausesBefore, RandomGenerator random) {
        long ceilingMs = Math.min(MAX_PAUSE_MS, FIRST_PAUSE_MS << Math.min(pausesBefore, Byte.SIZE));
        return random.nextLong(ceilingMs / 2, ceilingMs);
    }

    private void markUnknown() {
        if (!unknown && !over) {
            unknown = true;
            driver.desk().becameUnknown(this);
        }
    }

    /** It is known to have succeeded, perhaps by a callback, and now only waits to be committed. */
    void succeed() {
        lastResult = CallResult.SUCCEEDED;
        end(true);
    }

    void end(boolean settled) {
        if (!over) {
            over = true;
            if (activity == Activity.PAUSED) {
                driver.pauses().remove(this, pauseEndMs);
            }
            activity = Activity.SAVING;
            driver.desk().closed(this, settled, unknown);
        }
    }
}
