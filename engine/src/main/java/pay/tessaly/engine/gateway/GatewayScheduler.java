package pay.tessaly.engine.gateway;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.admission.CallCounts;
import pay.tessaly.engine.admission.CallCounts.State;
import pay.tessaly.engine.admission.GatewayCapacity;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.metrics.CallMeters;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.saga.OperationRef;

/**
 * All of one reactor's calls to one gateway pass here. It sends each at once or queues it for the node's {@link GatewayCapacity}, and
 * tells that what became of them.
 */
public final class GatewayScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayScheduler.class);

    /** Keys that are forgotten sooner leave no time in which a request can safely be sent. */
    public static final long MIN_KEY_TTL_MS = 40_000;

    /** The reactors take a lock once in this time, and not once a call. */
    private static final long REPORT_MS = 20;

    /** More than any call's age, with what a new leader adds to that for the clocks. */
    private static final long LONG_WINDOW_MS = 7_200_000;

    /** A void or reversal that has been declined this often ranks with the polls. */
    private static final int PROMPT_ATTEMPTS = 8;

    /** A call that is still refused at this request, while new ones are taken, is refused for its own sake. */
    private static final int STUCK_REQUESTS = 5;

    /** A call that has made this many requests has waited about 15 s. */
    private static final int UNLUCKY_REQUESTS = 9;

    private static final long UNLUCKY_PAUSE_MS = 1000;

    /** The same for one that is told to wait. It is back as soon as it may be, ahead of newer calls that were told the same. */
    private static final int UNLUCKY_PUT_OFF_REQUESTS = 4;

    private static final long UNLUCKY_PUT_OFF_PAUSE_MS = 100;

    private final Loop loop;
    private final Gateway gateway;
    private final int place;
    private final GatewayHealth health;
    private final CallMeters callMeters = new CallMeters();
    private final GatewayCapacity capacity;
    private final CallTimeouts timeouts;
    private final Meters meters;
    private final Set<InFlightCall> unknown = new HashSet<>();
    private final Set<InFlightCall> polled = new HashSet<>();
    private final RefusingServices refusing;
    private CallCounts counts = new CallCounts();
    private GatewayHealth.Sightings seen = new GatewayHealth.Sightings();
    private boolean reportDue;
    private long safeWindowMs;
    private int open;
    private int failingUndoings;
    private long authorized;
    private long declined;
    private long failovers;

    /** @param timeouts those that {@code gateway} uses */
    public GatewayScheduler(
            Loop loop,
            Gateway gateway,
            int place,
            GatewayCapacity capacity,
            GatewayHealth health,
            CallTimeouts timeouts,
            LongSupplier agreedKeyTtlMs,
            Meters meters) {
        this.loop = loop;
        this.gateway = gateway;
        this.place = place;
        this.health = health;
        this.capacity = capacity;
        this.timeouts = timeouts;
        this.meters = meters;
        refusing = new RefusingServices(loop, this::sendInTurn, capacity::isSlow);

        setKeyTtl(agreedKeyTtlMs.getAsLong());
        loop.every(1000, () -> {
            setKeyTtl(agreedKeyTtlMs.getAsLong());
            timeouts.setNodesMeanMs(health.latestMeanMs());
        });
    }

    private void setKeyTtl(long keyTtlMs) {
        long windowMs = gateway.profile().replayWindowMs(keyTtlMs);
        if (windowMs <= 0 && windowMs != safeWindowMs) {
            LOG.warn(
                    "the shortest --gateway-key-ttl of any node, {} s, is too short for the weakest --gateway-profile, so a call is sent again only once its last copy is outwaited",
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

    public GatewayCapacity capacity() {
        return capacity;
    }

    public GatewayHealth health() {
        return health;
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
        List<InFlightCall> inDoubt =
                unknown.stream().filter(each -> !each.isPending()).toList();
        readings.add(Metric.UNKNOWN_OUTCOMES, inDoubt.size(), name);
        readings.add(
                Metric.UNKNOWN_OUTCOME_AGE,
                inDoubt.stream()
                        .mapToLong(each -> wallMs - each.call().sinceMs())
                        .reduce(0, Math::max),
                name);
        long[] oldestMs = new long[OperationRef.Kind.ALL.size()];
        for (InFlightCall each : polled) {
            int kind = each.kind.ordinal();
            oldestMs[kind] = Math.max(oldestMs[kind], wallMs - each.call().sinceMs());
        }
        OperationRef.Kind.ALL.forEach(
                kind -> readings.add(Metric.PENDING_OPERATION_AGE, oldestMs[kind.ordinal()], Json.name(kind), name));
        readings.add(Metric.AUTHORIZATIONS, authorized, "succeeded", name);
        readings.add(Metric.AUTHORIZATIONS, declined, "declined", name);
    }

    long safeWindowMs() {
        return safeWindowMs;
    }

    private static Priority serviceOf(InFlightCall inFlightCall) {
        return Priority.of(inFlightCall.kind);
    }

    /** The service that its latest request went to. */
    private static Priority askedOf(InFlightCall inFlightCall) {

        return inFlightCall.isPending() ? Priority.pollOf(inFlightCall.kind) : serviceOf(inFlightCall);
    }

    /** If the gateway refuses all checkouts, there is nothing to protect from the limit that this brings. */
    private static boolean mayBeDownAlone(InFlightCall inFlightCall) {
        return Priority.of(inFlightCall.kind).isTransfer();
    }

    void enqueue(InFlightCall inFlightCall) {
        if (inFlightCall.state != State.OVERDUE
                || refusing.isEmpty()
                || !refusing.holdBack(serviceOf(inFlightCall), inFlightCall)) {
            sendInTurn(inFlightCall);
        }
    }

    private void sendInTurn(InFlightCall inFlightCall) {
        Priority priority = priorityOf(inFlightCall);
        if (!capacity.mustQueue(priority)) {
            send(inFlightCall);
        } else if (priority == Priority.CAPTURE
                && inFlightCall.progress().lastResult() == Meters.CallResult.THROTTLED) {
            // A crowd's captures can queue for half a minute, and there is no time for that twice.
            capacity.enqueueFirst(priority, loop, () -> send(inFlightCall));
        } else {
            capacity.enqueue(priority, loop, () -> send(inFlightCall));
        }
    }

    /** A look-up allows a copy for only a few seconds. At the end of a long queue it would run out, again and again. */
    void enqueueAfterLookUp(InFlightCall inFlightCall) {
        Priority priority = priorityOf(inFlightCall);
        if (capacity.mustQueue(priority)) {
            capacity.enqueueFirst(priority, loop, () -> send(inFlightCall));
        } else {
            send(inFlightCall);
        }
    }

    private static Priority priorityOf(InFlightCall inFlightCall) {
        return isRepeatedUndoing(inFlightCall) && inFlightCall.ref().attempt() > PROMPT_ATTEMPTS
                ? Priority.POLL
                : inFlightCall.priority();
    }

    private void send(InFlightCall inFlightCall) {
        if (inFlightCall.proceed()) {
            counts().sent();
            seen.requests++;
            seen.authorizations +=
                    inFlightCall.kind == OperationRef.Kind.AUTHORIZATION && inFlightCall.isSending() ? 1 : 0;
        } else {
            counts().unsent();
        }
    }

    /** @param first whether it answers the call's first request */
    void observe(InFlightCall inFlightCall, GatewayResult gatewayResult, long askedMs, boolean first) {
        long tookMs = loop.nowMs() - askedMs;
        note(gatewayResult, tookMs);
        seen.authorized += inFlightCall.kind == OperationRef.Kind.AUTHORIZATION && gatewayResult.isOperation() ? 1 : 0;
        if (gatewayResult instanceof GatewayResult.Throttled(long retryAfterMs)) {
            refused(inFlightCall, tookMs);
            if (first && askedOf(inFlightCall).isTransfer()) {
                counts().refusedFirst(askedOf(inFlightCall));
                refusing.answeredFirst(askedOf(inFlightCall), true);
            }
            hurryIfUnlucky(inFlightCall, retryAfterMs);
        } else if (gatewayResult == GatewayResult.Nothing.NO_ANSWER) {
            timeouts.unanswered(inFlightCall.kind, tookMs);
            move(inFlightCall, inFlightCall.isPending() ? State.WAITING : State.OVERDUE);
        } else if (gatewayResult == GatewayResult.Nothing.STILL_RUNNING) {
            if (inFlightCall.state == State.OVERDUE) {
                timeouts.outlasted(inFlightCall.kind);
            }
            move(inFlightCall, State.WAITING);
        } else {
            timeouts.answered(inFlightCall.kind, askedMs, first);
            counts().answered(tookMs);
            if (!Priority.of(inFlightCall.kind).isTransfer()) {
                counts().checkoutCall(true);
            }
            if (!refusing.isEmpty() && inFlightCall.showsServiceUp(gatewayResult)) {
                noteIfSlow(inFlightCall, gatewayResult);
                if (first) {
                    refusing.answeredFirst(askedOf(inFlightCall), false);
                }
                // An error frees the calls that wait, but a service that makes nothing may well be down.
                int refusals = refusing.took(askedOf(inFlightCall));
                counts().refused(gatewayResult.isOperation() ? refusals : 0);
            }
            if (!(gatewayResult instanceof GatewayResult.Decided decided)) {
                move(inFlightCall, State.WAITING);
            } else if (inFlightCall.kind == OperationRef.Kind.AUTHORIZATION) {
                authorized += decided.succeeded() ? 1 : 0;
                declined += decided.succeeded() ? 0 : 1;
            }
        }
    }

    /** A service that is down takes nothing. A node without checkouts can't tell whose limit it meets, and sets its own. */
    private void noteIfSlow(InFlightCall inFlightCall, GatewayResult answer) {
        Priority asked = askedOf(inFlightCall);
        double share = refusing.refusedShare(asked);
        if (asked.isTransfer()
                && answer.isOperation()
                && (capacity.refusesAlone(share, loop.nowMs()) || capacity.refusesDespiteLimit(share))) {
            counts().tookAmongRefusals(asked, inFlightCall.progress().requests());
        }
    }

    /** A slow service takes whichever call comes next. New calls pause least, so without this an old one could lose for minutes. */
    private void hurryIfUnlucky(InFlightCall inFlightCall, long retryAfterMs) {
        int requests = inFlightCall.progress().requests();
        boolean isPutOff = retryAfterMs > 0;
        if (requests >= (isPutOff ? UNLUCKY_PUT_OFF_REQUESTS : UNLUCKY_REQUESTS)
                && capacity.isSlow(askedOf(inFlightCall))) {
            long pauseMs = isPutOff ? UNLUCKY_PUT_OFF_PAUSE_MS : UNLUCKY_PAUSE_MS;
            loop.schedule(retryAfterMs + loop.random().nextLong(pauseMs / 2, pauseMs), () -> {
                if (inFlightCall.progress().requests() == requests) {
                    inFlightCall.hurry();
                }
            });
        }
    }

    private void refused(InFlightCall inFlightCall, long tookMs) {
        if (!Priority.of(inFlightCall.kind).isTransfer()) {
            counts().checkoutCall(false);
        }
        if (!mayBeDownAlone(inFlightCall)) {
            counts().refused(1);
        } else if (refusedBy(inFlightCall, askedOf(inFlightCall), tookMs) && !inFlightCall.isPending()) {
            move(inFlightCall, State.OVERDUE);
        }
    }

    /** Returns whether the service is down. */
    private boolean refusedBy(InFlightCall inFlightCall, Priority service, long tookMs) {
        boolean alone = isRefusedAlone(inFlightCall, service);
        if (alone) {
            counts().refusedAlone(service, tookMs);
        }
        return refusing.refused(service, alone);
    }

    /** Whether the call's latest refusal was for a reason other than the gateway's rate. */
    private boolean isRefusedAlone(InFlightCall inFlightCall, Priority service) {
        return capacity.refusesAlone(refusing.refusedShare(service), loop.nowMs())
                || (service.isTransfer()
                        && inFlightCall.progress().requests() >= STUCK_REQUESTS
                        && refusing.takesNewCalls(service));
    }

    /** For a request that belongs to no open call, and that its maker paces. */
    void observeUnqueued(GatewayResult gatewayResult, long askedMs) {
        countUnqueued(gatewayResult, askedMs);
        if (gatewayResult instanceof GatewayResult.Throttled) {
            counts().refused(1);
        }
    }

    /** The same for the read of a checkout's challenge. */
    void observeShopperRead(GatewayResult gatewayResult, long askedMs) {
        countUnqueued(gatewayResult, askedMs);
        Priority reads = Priority.SHOPPER_READ;
        if (gatewayResult instanceof GatewayResult.Throttled) {
            refusing.refused(reads, false);
        } else if (gatewayResult.isOperation()) {
            counts().refused(refusing.took(reads));
        }
    }

    private void countUnqueued(GatewayResult gatewayResult, long askedMs) {
        long tookMs = loop.nowMs() - askedMs;
        note(gatewayResult, tookMs);
        counts().sent();
        if (gatewayResult.isAnswer()) {
            counts().answered(tookMs);
        }
    }

    private void note(GatewayResult gatewayResult, long tookMs) {
        callMeters.called(gatewayResult.result(), tookMs);
        heard(gatewayResult, tookMs);
    }

    /** One that says it is busy isn't silent. */
    private void heard(GatewayResult gatewayResult, long tookMs) {
        if (gatewayResult != GatewayResult.Nothing.NO_ANSWER) {
            reportSoon();
            seen.answers++;
            seen.answerMs += tookMs;
        }
    }

    /** Searches for an operation that can't exist, since it has no owner, so that the gateway's health is known with no order at stake. */
    void probe() {
        long askedMs = loop.nowMs();
        reportSoon();
        seen.requests++;
        gateway.searchAny(new OperationRef(OperationRef.Kind.AUTHORIZATION, "", "", 1), (answer, _) -> {
            heard(answer, loop.nowMs() - askedMs);
            if (answer.isAnswer()) {
                // It may have had the one long wait that tells a slow gateway from a silent one.
                timeouts.answered(OperationRef.Kind.AUTHORIZATION, askedMs, false);
            }
        });
    }

    private void move(InFlightCall inFlightCall, State to) {
        if (!inFlightCall.isOver()) {
            counts().moved(serviceOf(inFlightCall), inFlightCall.state, to);
            inFlightCall.state = to;
        }
    }

    void opened(InFlightCall inFlightCall) {
        open++;
        failingUndoings += isFailingUndoing(inFlightCall) ? 1 : 0;
        counts().opened(serviceOf(inFlightCall));
        if (inFlightCall.isPending() || isRepeatedUndoing(inFlightCall)) {
            move(inFlightCall, State.WAITING);
        }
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
        unknown.add(inFlightCall);
        meters.log().unknown(inFlightCall.call().ref());
    }

    void stayedPending(InFlightCall inFlightCall) {
        polled.add(inFlightCall);
    }

    void closed(InFlightCall inFlightCall, boolean settled, boolean wasUnknown) {
        open--;
        failingUndoings -= isFailingUndoing(inFlightCall) ? 1 : 0;
        counts().closed(serviceOf(inFlightCall), inFlightCall.state, settled);
        if (wasUnknown) {
            unknown.remove(inFlightCall);
        }
        if (inFlightCall.isPending()) {
            polled.remove(inFlightCall);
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
        capacity.setTimeOfDay(loop.wallMs(), loop.nowMs());
        health.report(seen, loop.nowMs());
        seen = new GatewayHealth.Sightings();
        capacity.report(counts, loop.nowMs());
        counts = new CallCounts();
    }
}
