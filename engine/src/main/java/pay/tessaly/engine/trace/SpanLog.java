package pay.tessaly.engine.trace;

import java.util.ArrayList;
import java.util.List;

/** A node's newest spans, numbered in order. Each reader keeps its own position, so a slow one loses spans and delays nobody. */
public final class SpanLog {
    public static final int CAPACITY = 32_768;

    /** @param lost how many spans after the reader's position were overwritten before it came for them */
    public record Page(List<Span> spans, long next, long lost) {}

    private final List<Span> ring = new ArrayList<>();
    private final long first;
    private long next;

    /** @param first is above all numbers of the node's earlier runs, so that a reader's position outlasts a restart */
    public SpanLog(long first) {
        this.first = first;
        next = first;
    }

    synchronized void add(Span span) {
        if (ring.size() < CAPACITY) {
            ring.add(span);
        } else {
            ring.set(slotOf(next), span);
        }
        next++;
    }

    private int slotOf(long number) {
        return (int) ((number - first) % CAPACITY);
    }

    /** @param position the {@link Page#next} of the last page, or 0 */
    public synchronized Page from(long position) {
        long wanted = position > next ? first : Math.max(first, position);
        long oldest = Math.max(wanted, next - ring.size());
        List<Span> spans = new ArrayList<>((int) (next - oldest));
        for (long number = oldest; number < next; number++) {
            spans.add(ring.get(slotOf(number)));
        }
        return new Page(spans, next, oldest - wanted);
    }
}
