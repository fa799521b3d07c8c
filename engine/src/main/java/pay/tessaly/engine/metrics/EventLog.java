package pay.tessaly.engine.metrics;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.spi.LoggingEventBuilder;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/**
 * One reactor's log of what happens to payments. Each kind of event has a small budget of lines a second, since an outage
 * brings them by the thousand. Its callers pass ids and fixed phrases, never a request's body or headers.
 */
public final class EventLog {
    private static final Logger LOG = LoggerFactory.getLogger(EventLog.class);
    private static final int LINES_PER_S = 5;
    private static final int MAX_TRACES = 50_000;

    public enum Event {
        REQUEST_REFUSED(Level.WARN),
        REQUEST_DENIED(Level.WARN),
        REQUEST_FAILED(Level.ERROR),
        OUTCOME_UNKNOWN(Level.WARN),
        GATEWAY_MISMATCH(Level.ERROR),
        LATE_OPERATION(Level.ERROR),
        /** An everyday event, with a budget of its own so that it can't crowd out the next. */
        CHECKOUT_DECLINED(Level.INFO),
        CHECKOUT_COMPENSATED(Level.INFO);

        private final Level level;

        Event(Level level) {
            this.level = level;
        }
    }

    private static final class Budget {
        long second;
        int lines;
        long skipped;
    }

    private final Loop loop;
    private final Map<Event, Budget> budgets = new EnumMap<>(Event.class);

    /** The trace ids of open sagas. They are only in the leader's memory, so a change of leader loses them. */
    private final LinkedHashMap<String, String> traces = new LinkedHashMap<>();

    EventLog(Loop loop) {
        this.loop = loop;
    }

    /** A line to add fields to, or null if this second's budget is spent. */
    public @Nullable LoggingEventBuilder line(Event event) {
        Budget budget = budgets.computeIfAbsent(event, _ -> new Budget());
        long second = loop.nowMs() / 1000;
        budget.lines = second == budget.second ? budget.lines + 1 : 1;
        budget.second = second;
        if (budget.lines > LINES_PER_S) {
            budget.skipped++;
            return null;
        }
        LoggingEventBuilder line = LOG.atLevel(event.level).addKeyValue("event", Json.name(event));
        long skipped = budget.skipped;
        budget.skipped = 0;
        return skipped == 0 ? line : line.addKeyValue("skipped", skipped);
    }

    public void trace(String sagaKey, String traceId) {
        traces.put(sagaKey, traceId);
        if (traces.size() > MAX_TRACES) {
            traces.pollFirstEntry();
        }
    }

    public void unknown(OperationRef ref) {
        aboutCall(Event.OUTCOME_UNKNOWN, ref, "the gateway gave no definite answer, and will be asked until it does");
    }

    public void mismatch(OperationRef ref) {
        aboutCall(
                Event.GATEWAY_MISMATCH,
                ref,
                "the gateway showed an operation that isn't this call's, which settles nothing");
    }

    public void lateOperation(OperationRef ref) {
        aboutCall(
                Event.LATE_OPERATION,
                ref,
                "a key that was given up made an operation, so the gateway is outside its bounds");
    }

    private void aboutCall(Event event, OperationRef ref, String message) {
        LoggingEventBuilder line = line(event);
        if (line != null) {
            boolean payout = ref.kind() == OperationRef.Kind.PAYOUT;
            boolean transfer = payout || ref.kind() == OperationRef.Kind.REFUND;
            line = with(line, payout ? "seller" : "checkout", ref.owner());
            line = with(line, transfer ? Json.name(ref.kind()) : "seller", ref.part());
            with(line, "trace_id", traces.get(transfer ? Saga.key(ref.owner(), ref.part()) : ref.owner()))
                    .addKeyValue("operation", Json.name(ref.kind()))
                    .addKeyValue("attempt", ref.attempt())
                    .log(message);
        }
    }

    void finished(Saga saga) {
        String traceId = traces.isEmpty() ? null : traces.remove(saga.key());
        if (saga instanceof Checkout checkout && checkout.phase() == Checkout.Phase.COMPENSATED) {
            boolean declined = checkout.reason() == Checkout.Reason.AUTHORIZATION_DECLINED;
            LoggingEventBuilder line = line(declined ? Event.CHECKOUT_DECLINED : Event.CHECKOUT_COMPENSATED);
            if (line != null) {
                with(line.addKeyValue("checkout", checkout.key()), "trace_id", traceId)
                        .addKeyValue("reason", Json.name(checkout.reason()))
                        .log("the checkout is compensated");
            }
        }
    }

    /** Leaves the field out if it has no value. */
    public static LoggingEventBuilder with(LoggingEventBuilder line, String name, @Nullable String value) {
        return value == null || value.isEmpty() ? line : line.addKeyValue(name, value);
    }
}
