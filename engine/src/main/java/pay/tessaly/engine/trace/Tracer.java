package pay.tessaly.engine.trace;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.OperationRef;

/**
 * Makes one reactor's spans. A checkout's trace has this shape, and a span is recorded by the node at which it happens:
 *
 * <pre>
 * PUT /v1/checkouts/{id}      at the node that was called
 *   queue, commit             at the shard's leader, as for any write
 *   checkout                  until it is final or waits for a person, or the leader changes
 *     gateway authorization, gateway capture, ...
 *     commit capturing, commit posting, commit completed, ...
 *     post                    one for each ledger shard
 *       queue, commit         at that shard's leader
 * </pre>
 */
public final class Tracer {
    /** A caller who samples every request of a sale must not slow that sale down. */
    public static final int MAX_REQUESTS_PER_S = 500;

    private static final int MAX_OPEN_CHECKOUTS = 4096;

    /** A span that has yet to end. */
    public record Open(SpanContext context, long parentId, long startUs) {}

    private record Followed(Open span, int shard, Checkout.Phase phase) {}

    private final Loop loop;
    private final SpanLog log;
    private final Map<String, Followed> checkouts = new LinkedHashMap<>();
    private List<SpanContext> admitting = List.of();
    private long roundSentUs;
    private long roundCommittedUs;
    private long countedSecond;
    private int requests;

    public Tracer(Loop loop, SpanLog log) {
        this.loop = loop;
        this.log = log;
    }

    /** Null unless the caller has sampled the request, and this second has room for it. */
    public @Nullable Open startRequest(@Nullable SpanContext caller) {
        if (caller == null || !caller.isSampled()) {
            return null;
        }
        long second = loop.nowMs() / 1000;
        requests = second == countedSecond ? requests + 1 : 1;
        countedSecond = second;
        return requests > MAX_REQUESTS_PER_S ? null : start(caller);
    }

    public void endRequest(Open span, String route, String checkout, int status) {
        log.add(new Span(
                span.context, span.parentId, Span.Kind.SERVER, route, span.startUs, loop.nowUs(), checkout, status));
    }

    public Open start(SpanContext parent) {
        return new Open(childOf(parent), parent.spanId(), loop.nowUs());
    }

    public void end(Open span, Span.Kind kind, String name, String checkout) {
        log.add(new Span(span.context, span.parentId, kind, name, span.startUs, loop.nowUs(), checkout, 0));
    }

    /** An id of 0 is invalid. */
    private SpanContext childOf(SpanContext parent) {
        return new SpanContext(parent.traceId(), loop.random().nextLong() | 1, true);
    }

    private void record(SpanContext parent, String name, long startUs, long endUs) {
        log.add(new Span(childOf(parent), parent.spanId(), Span.Kind.INTERNAL, name, startUs, endUs, "", 0));
    }

    /** A leader on this reactor is about to apply a round that took so long. */
    public void roundCommitted(long tookUs) {
        roundCommittedUs = loop.nowUs();
        roundSentUs = roundCommittedUs - tookUs;
    }

    /** A caller's command, which came at that time, is in the round that is being applied. */
    public void commandCommitted(List<SpanContext> parents, long arrivedUs) {
        for (SpanContext parent : parents) {
            record(parent, "queue", arrivedUs, roundSentUs);
            record(parent, "commit", roundSentUs, roundCommittedUs);
        }
    }

    /** Decides on a command that these spans wait for. A checkout that it starts joins their trace. */
    public <T> T admit(List<SpanContext> parents, Supplier<T> decision) {
        admitting = parents;
        try {
            return decision.get();
        } finally {
            admitting = List.of();
        }
    }

    /** The command that is being admitted starts this checkout. */
    public void checkoutAdmitted(int shard, String id) {
        if (!admitting.isEmpty()) {
            checkouts.put(id, new Followed(start(admitting.getFirst()), shard, Checkout.Phase.AUTHORIZING));
            if (checkouts.size() > MAX_OPEN_CHECKOUTS) {
                endCheckout(checkouts.keySet().iterator().next());
            }
        }
    }

    /** The next leader knows nothing of these traces. Their spans end here, or those under them would have no parent. */
    public void leaderEnded(int shard) {
        checkouts.entrySet().stream()
                .filter(each -> each.getValue().shard == shard)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::endCheckout);
    }

    private void endCheckout(String id) {
        end(requireNonNull(checkouts.remove(id)).span, Span.Kind.INTERNAL, "checkout", id);
    }

    private @Nullable Followed followed(String id) {
        return checkouts.isEmpty() ? null : checkouts.get(id);
    }

    /** Gives the checkout's span if it is traced, and has just reached another phase. */
    public @Nullable SpanContext checkoutChanged(Checkout checkout) {
        Followed before = followed(checkout.key());
        if (before == null) {
            return null;
        }
        boolean advanced = before.phase != checkout.phase();
        if (advanced) {
            record(before.span.context, "commit " + nameOf(checkout.phase()), roundSentUs, roundCommittedUs);
            checkouts.put(checkout.key(), new Followed(before.span, before.shard, checkout.phase()));
        }
        if (checkout.isFinal() || checkout.phase() == Checkout.Phase.HELD || checkout.awaitsShopper()) {
            endCheckout(checkout.key());
        }
        return advanced ? before.span.context : null;
    }

    /** For a request that is about to go to the gateway. Gives what ends its span, or null unless the checkout is traced. */
    public @Nullable Runnable gatewayCall(OperationRef ref) {
        Followed checkout = followed(ref.owner());
        if (checkout == null) {
            return null;
        }
        Open span = start(checkout.span.context);
        return () -> end(span, Span.Kind.CLIENT, "gateway " + nameOf(ref.kind()), "");
    }

    private static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
