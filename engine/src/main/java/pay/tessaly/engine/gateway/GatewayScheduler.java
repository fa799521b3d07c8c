package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.admission.CallCounts;
import pay.tessaly.engine.admission.CallCounts.Count;
import pay.tessaly.engine.admission.CallCounts.State;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.engine.admission.Turn;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.metrics.CallMeters;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * All of one reactor's calls to one gateway pass here. It sends each at once or queues it for the node's {@link GatewayBudget}, and
 * tells that what became of them.
 */
public final class GatewayScheduler {
    /** How far the nodes' times of day may differ. */
    private static final long CLOCK_SKEW_MS = 3_600_000;

    private static final Logger LOG = LoggerFactory.getLogger(GatewayScheduler.class);

    /** Keys that are forgotten sooner leave no time in which a request can safely be sent. */
    public static final long MIN_KEY_TTL_MS = 40_000;

    /** The reactors take a lock once in this time, and not once a call. */
    private static final long REPORT_MS = 20;

    /** More than any call's age, with what a new leader adds to that for the clocks. */
    private static final long LONG_WINDOW_MS = 7_200_000;

    /** A void or reversal that has been declined this often ranks with the polls. */
    private static final int PROMPT_ATTEMPTS = 8;

    /** Once their refusals are this far ahead of twice their other answers, authorizations and captures are spread out, since a limit takes a second to come. */
    private static final int FLOOD_REFUSALS = 8;

    private static final long FLOOD_SPREAD_MS = 4000;

    private final Loop loop;
    private final Gateway gateway;
    private final int place;
    private final GatewayHealth health;
    private final CallMeters callMeters = new CallMeters();
    private final GatewayBudget budget;
    private final ArrayDeque<Long> readsQueuedMs = new ArrayDeque<>();
    private final CallTimeouts timeouts;
    private final FirstCopies firstCopies;
    private final Meters meters;
    private final OpenSince unknown = new OpenSince();

    /** By kind, the calls that have stayed pending. */
    private final List<OpenSince> polled =
            OperationRef.Kind.ALL.stream().map(_ -> new OpenSince()).toList();

    private final CallCounts counts = new CallCounts();
    private final CallPlaces places;
    private GatewayHealth.Sightings seen = new GatewayHealth.Sightings();
    private final LongSupplier agreedKeyTtlMs;
    private long keyTtlMs;
    private boolean reportDue;
    private long safeWindowMs;
    private int open;
    private int excessRefusals;
    private int failingUndoings;
    private long authorized;
    private long declined;
    private long failovers;

    /** @param timeouts those that {@code gateway} uses */
    public GatewayScheduler(
            Loop loop,
            Gateway gateway,
            int place,
            GatewayBudget budget,
            GatewayHealth health,
            CallTimeouts timeouts,
            LongSupplier agreedKeyTtlMs,
            Meters meters) {
        this.loop = loop;
        this.gateway = gateway;
        this.place = place;
        this.health = health;
        this.budget = budget;
        places = new CallPlaces(loop, budget, counts);
        this.timeouts = timeouts;
        firstCopies = new FirstCopies(timeouts);
        this.meters = meters;
        this.agreedKeyTtlMs = agreedKeyTtlMs;
        setKeyTtl(agreedKeyTtlMs.getAsLong());
        loop.every(1000, () -> {
            setKeyTtl(agreedKeyTtlMs.getAsLong());
            timeouts.setNodesMeanMs(health.latestMeanMs());
        });
    }

    private void setKeyTtl(long keyTtlMs) {
        this.keyTtlMs = keyTtlMs;
        long windowMs = gateway.profile().replayWindowMs(keyTtlMs);
        if (windowMs <= 0 && windowMs != safeWindowMs) {
            LOG.warn(
                    "the shortest lifetime of keys in any profile or --gateway-key-ttl, {} s, is too short for the weakest profile, so a call is sent again only once its last copy is outwaited",
                    keyTtlMs / 1000);
        }
        safeWindowMs = windowMs;
        timeouts.setKeysOutlastCalls(safeWindowMs > LONG_WINDOW_MS);
    }

    public Meters meters() {
        return meters;
    }

    public Gateway gateway() {
        return gateway;
    }

    public GatewayBudget budget() {
        return budget;
    }

    public GatewayHealth health() {
        return health;
    }

    CallTimeouts timeouts() {
        return timeouts;
    }

    /** Sends a copy at once, and listens no longer than its timeout. */
    public void sendOnce(GatewayCall call, Consumer<GatewayResult> then) {
        gateway.send(call, timeouts.nextMs(call.ref().kind()), then);
    }

    FirstCopies firstCopies() {
        return firstCopies;
    }

    public long keyTtlMs() {
        if (agreedKeyTtlMs.getAsLong() != keyTtlMs) {
            // A gateway's first calls may follow its profile at once.
            setKeyTtl(agreedKeyTtlMs.getAsLong());
        }
        return keyTtlMs;
    }

    public int place() {
        return place;
    }

    void mismatchedCallback(OperationRef ref) {
        callMeters.mismatchedCallback();
        meters.log().mismatch(ref);
    }

    void measure(Readings readings, String name, boolean isRetired) {
        callMeters.addTo(readings, name);
        readings.add(Metric.GATEWAY_FAILOVERS, failovers, name);
        readings.add(Metric.GATEWAY_UNHEALTHY, isRetired || health.isHealthy(loop.nowMs()) ? 0 : 1, name);
        long wallMs = loop.wallMs();
        readings.add(Metric.OPEN_GATEWAY_CALLS, open, name);
        readings.add(Metric.FAILING_UNDOINGS, failingUndoings, name);
        readings.add(Metric.UNKNOWN_OUTCOMES, unknown.size(), name);
        readings.add(Metric.UNKNOWN_OUTCOME_AGE, unknown.oldestAgeMs(wallMs), name);
        OperationRef.Kind.ALL.forEach(kind -> readings.add(
                Metric.PENDING_OPERATION_AGE, polled.get(kind.ordinal()).oldestAgeMs(wallMs), Json.name(kind), name));
        readings.add(Metric.AUTHORIZATIONS, authorized, "succeeded", name);
        readings.add(Metric.AUTHORIZATIONS, declined, "declined", name);
    }

    long mostAgeMs(long sinceWallMs) {
        return Math.max(0, loop.mostMsSince(sinceWallMs)) + CLOCK_SKEW_MS;
    }

    /** Whether a key that was first sent at this time of day could be forgotten before a copy that is sent now arrives. */
    boolean mayForgetKeyOf(long sinceWallMs) {
        return mostAgeMs(sinceWallMs) >= safeWindowMs();
    }

    long safeWindowMs() {
        return gateway.profile().replayWindowMs(keyTtlMs());
    }

    void enqueue(InFlightCall inFlightCall) {
        Priority lane = priorityOf(inFlightCall);
        Turn turn = wasRefused(inFlightCall) ? places.turnOf(inFlightCall) : Turn.ANY_TIME;
        if (turn == Turn.LATER) {
            loop.schedule(RetrySchedule.FIRST_PAUSE_MS, () -> enqueue(inFlightCall));
        } else if (inFlightCall.isLeftToOperator() && budget.mustQueue(lane)) {
            // In a queue of such calls, the operator's word on one would wait for minutes.
            if (budget.takeIdleTurn(loop.nowMs())) {
                send(inFlightCall, lane);
            } else {
                inFlightCall.retry(0);
            }
        } else if (budget.mustQueue(lane)) {
            sendInTurn(inFlightCall, lane, turn == Turn.NOW || goesFirst(inFlightCall, lane));
        } else if (excessRefusals >= FLOOD_REFUSALS && lane.isOfSale() && turn != Turn.NOW) {
            loop.schedule(loop.random().nextLong(FLOOD_SPREAD_MS), () -> sendInTurn(inFlightCall, lane, false));
        } else {
            send(inFlightCall, lane);
        }
    }

    /**
     * A crowd's captures can queue for half a minute, and there is no time for that twice. And only a new transfer can show that those
     * before it are stuck, and that the gateway isn't out.
     */
    private boolean goesFirst(InFlightCall inFlightCall, Priority lane) {
        return lane == Priority.CAPTURE
                ? wasRefused(inFlightCall)
                : lane.isTransfer() && inFlightCall.isUntouched() && budget.isOut(lane);
    }

    private static boolean wasRefused(InFlightCall inFlightCall) {
        return inFlightCall.lastResult() == Meters.CallResult.THROTTLED;
    }

    /** A look-up allows a copy for only a few seconds. At the end of a long queue it would run out, again and again. */
    void enqueueAfterLookUp(InFlightCall inFlightCall) {
        sendInTurn(inFlightCall, priorityOf(inFlightCall), true);
    }

    private void sendInTurn(InFlightCall inFlightCall, Priority lane, boolean goesFirst) {
        if (budget.mustQueue(lane)) {
            budget.enqueue(lane, goesFirst, loop, () -> send(inFlightCall, lane));
        } else {
            send(inFlightCall, lane);
        }
    }

    private static Priority priorityOf(InFlightCall inFlightCall) {
        if (isRepeatedUndoing(inFlightCall) && inFlightCall.ref().attempt() > PROMPT_ATTEMPTS) {
            return Priority.POLL;
        }
        Priority priority = inFlightCall.priority();
        return priority.isPoll() ? priority : CallPlaces.laneOf(inFlightCall);
    }

    private void send(InFlightCall inFlightCall, Priority lane) {
        if (inFlightCall.proceed()) {
            counts().add(Count.SENT, lane, 1);
            seen.requests++;
            seen.authorizations +=
                    inFlightCall.kind == OperationRef.Kind.AUTHORIZATION && inFlightCall.isSending() ? 1 : 0;
        } else {
            counts().add(Count.OUT_OF_TURN, lane, -1);
        }
    }

    /** @param first whether it answers the call's first request */
    void observe(InFlightCall inFlightCall, GatewayResult gatewayResult, long askedMs, boolean first) {
        long tookMs = Math.max(0, loop.recentMs() - askedMs);
        note(priorityOf(inFlightCall), gatewayResult, tookMs);
        seen.authorized += inFlightCall.kind == OperationRef.Kind.AUTHORIZATION && gatewayResult.isOperation() ? 1 : 0;
        if (gatewayResult instanceof GatewayResult.Throttled(long retryAfterMs)) {
            places.refused(inFlightCall, retryAfterMs, first);
        } else if (gatewayResult.isSilence()) {
            timeouts.unanswered(inFlightCall.kind, tookMs);
            places.unanswered(inFlightCall);
        } else if (gatewayResult == GatewayResult.Nothing.STILL_RUNNING) {
            boolean wasOverdue = inFlightCall.state == State.OVERDUE;
            if ((places.stillRunning(inFlightCall) && !first) || wasOverdue) {
                timeouts.outlasted(inFlightCall.kind);
            }
        } else {
            timeouts.answered(inFlightCall.kind, askedMs, first);
            counts.add(Count.ANSWERED, CallPlaces.laneOf(inFlightCall), 1);
            counts.add(Count.ANSWER_MS, CallPlaces.laneOf(inFlightCall), tookMs);
            if (inFlightCall.isSending()) {
                places.copyAnswered(
                        inFlightCall, gatewayResult, first && inFlightCall.origin == CallSafety.Origin.NOBODY);
            } else {
                places.lookedUp(inFlightCall, gatewayResult);
            }
            if (gatewayResult instanceof GatewayResult.Decided decided
                    && inFlightCall.kind == OperationRef.Kind.AUTHORIZATION) {
                authorized += decided.succeeded() ? 1 : 0;
                declined += decided.succeeded() ? 0 : 1;
            }
        }
    }

    /** For a first copy's answer that comes after its timeout. The request has been counted, and only its time is news. */
    void observeLate(InFlightCall inFlightCall, GatewayResult gatewayResult) {
        if (gatewayResult.isOperation()) {
            heard(gatewayResult, loop.recentMs() - inFlightCall.firstAskedMs());
            seen.authorized += inFlightCall.kind == OperationRef.Kind.AUTHORIZATION ? 1 : 0;
            timeouts.answered(inFlightCall.kind, inFlightCall.firstAskedMs(), true);
            places.copyAnswered(inFlightCall, gatewayResult, true);
        }
    }

    /** For a request that belongs to no open call, and that its maker paces. It is paid for afterwards. */
    void observeUnqueued(GatewayResult gatewayResult, long askedMs) {
        counts.add(Count.OUT_OF_TURN, Priority.POLL, 1);
        observeRead(Priority.POLL, gatewayResult, askedMs);
    }

    /** For a read that belongs to no open call, and is safe whenever it leaves. It must show its answer to the observer. */
    void readInTurn(Consumer<Consumer<GatewayResult>> read) {
        readsQueuedMs.add(loop.nowMs());
        budget.enqueue(Priority.SHOPPER_READ, false, loop, () -> {
            readsQueuedMs.remove();
            long askedMs = loop.nowMs();
            read.accept(answer -> observeRead(Priority.SHOPPER_READ, answer, askedMs));
        });
    }

    /** How long the oldest such read has waited for its turn. */
    long readWaitMs() {
        return readsQueuedMs.isEmpty() ? 0 : loop.nowMs() - readsQueuedMs.element();
    }

    /** For one that has had its turn in this lane. */
    void observeRead(Priority lane, GatewayResult gatewayResult, long askedMs) {
        counts.add(Count.SENT, lane, 1);
        note(lane, gatewayResult, loop.nowMs() - askedMs);
    }

    private void note(Priority lane, GatewayResult gatewayResult, long tookMs) {
        reportSoon();
        callMeters.called(gatewayResult.result(), tookMs);
        heard(gatewayResult, tookMs);
        if (gatewayResult instanceof GatewayResult.Throttled) {
            counts.add(Count.REFUSED, lane, 1);
            counts.add(Count.REFUSAL_MS, lane, tookMs);
        }
        if (lane.isOfSale()) {
            excessRefusals = Math.clamp(
                    excessRefusals + (gatewayResult instanceof GatewayResult.Throttled ? 1L : -2L),
                    0,
                    2 * FLOOD_REFUSALS);
        }
    }

    /** One that says it is busy isn't silent. */
    private void heard(GatewayResult gatewayResult, long tookMs) {
        if (!gatewayResult.isSilence()) {
            reportSoon();
            seen.answers++;
            seen.answerMs += tookMs;
        }
    }

    /** Searches for an operation that can't exist, since it has no owner, so that the gateway's health is known with no order at stake. */
    void probe() {
        long askedMs = loop.nowMs();
        counts().add(Count.OUT_OF_TURN, Priority.POLL, 1);
        seen.requests++;
        gateway.searchAny(new OperationRef(OperationRef.Kind.AUTHORIZATION, "", "", 1), (answer, _) -> {
            heard(answer, loop.nowMs() - askedMs);
            if (answer.isAnswer()) {
                // It may have had the one long wait that tells a slow gateway from a silent one.
                timeouts.answered(OperationRef.Kind.AUTHORIZATION, askedMs, false);
            }
        });
    }

    void opened(InFlightCall inFlightCall, int capturesToCome) {
        open++;
        counts.addCapturesToCome(capturesToCome);
        failingUndoings += isFailingUndoing(inFlightCall) ? 1 : 0;
        reportSoon();
        places.opened(inFlightCall, inFlightCall.isOnlyPolled() || isRepeatedUndoing(inFlightCall));
    }

    /** A void or reversal that is declined is tried for ever, and spends that time in pauses. */
    private static boolean isRepeatedUndoing(InFlightCall inFlightCall) {
        return (inFlightCall.kind == OperationRef.Kind.VOID || inFlightCall.kind == OperationRef.Kind.REVERSAL)
                && inFlightCall.ref().attempt() > 1;
    }

    /** A restored checkout skips its first void keys, so only a later attempt shows that one has failed. */
    private static boolean isFailingUndoing(InFlightCall inFlightCall) {
        return isRepeatedUndoing(inFlightCall) && inFlightCall.ref().attempt() > CheckoutSteps.VOID_KEYS_SKIPPED + 1;
    }

    void failedOver() {
        failovers++;
    }

    void becameUnknown(InFlightCall inFlightCall) {
        recountUnknown(inFlightCall);
        meters.log().unknown(inFlightCall.ref());
    }

    /** One that has been unknown counts as such while it isn't pending. */
    void recountUnknown(InFlightCall inFlightCall) {
        unknown.set(inFlightCall, !inFlightCall.isOver() && !inFlightCall.isPending());
    }

    void stayedPending(InFlightCall inFlightCall) {
        polled.get(inFlightCall.kind.ordinal()).set(inFlightCall, true);
    }

    void closed(InFlightCall inFlightCall, boolean settled, boolean wasUnknown) {
        open--;
        if (inFlightCall.kind == OperationRef.Kind.AUTHORIZATION) {
            counts.addCapturesToCome(-inFlightCall.call().capturesToCome());
        }
        failingUndoings -= isFailingUndoing(inFlightCall) ? 1 : 0;
        reportSoon();
        places.closed(inFlightCall, settled);
        if (wasUnknown) {
            recountUnknown(inFlightCall);
        }
        if (inFlightCall.isPending()) {
            polled.get(inFlightCall.kind.ordinal()).set(inFlightCall, false);
        }
    }

    /** They are reported soon. */
    private CallCounts counts() {
        reportSoon();
        return counts;
    }

    private void reportSoon() {
        if (!reportDue) {
            reportDue = true;
            loop.schedule(REPORT_MS, this::report);
        }
    }

    private void report() {
        reportDue = false;
        health.report(seen, loop.nowMs());
        seen = new GatewayHealth.Sightings();
        if (places.noteOldest()) {
            reportSoon();
        }
        budget.report(counts, loop.nowMs());
        counts.clear();
    }
}
