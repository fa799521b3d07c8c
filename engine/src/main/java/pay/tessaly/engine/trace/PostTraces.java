package pay.tessaly.engine.trace;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.money.checkout.Outbox;

/** Knows which of an outbox's entries traced checkouts wait for, so that a batch gets a span in each of their traces. */
public final class PostTraces {
    private record Awaited(SpanContext checkout, int ledgerShard, long entry) {}

    private final Tracer tracer;
    private final Outbox outbox;
    private final List<Awaited> awaited = new ArrayList<>();

    public PostTraces(Tracer tracer, Outbox outbox) {
        this.tracer = tracer;
        this.outbox = outbox;
    }

    /** The command that has just been applied has queued this checkout's entries. */
    public void queued(String id, SpanContext checkout) {
        for (int ledgerShard = 0; ledgerShard < outbox.ledgerShards(); ledgerShard++) {
            if (outbox.endsWithEntryOf(ledgerShard, id)) {
                awaited.add(new Awaited(checkout, ledgerShard, outbox.made(ledgerShard)));
            }
        }
    }

    /** Starts the spans of a batch that ends with this entry. A batch that is sent again has none. */
    public List<Tracer.Open> start(int ledgerShard, long lastEntry) {
        if (awaited.isEmpty()) {
            return List.of();
        }
        List<Tracer.Open> spans = new ArrayList<>(0);
        awaited.removeIf(each ->
                each.ledgerShard == ledgerShard && each.entry <= lastEntry && spans.add(tracer.start(each.checkout)));
        return spans;
    }

    public void end(List<Tracer.Open> spans) {
        spans.forEach(span -> tracer.end(span, Span.Kind.CLIENT, "post", ""));
    }
}
