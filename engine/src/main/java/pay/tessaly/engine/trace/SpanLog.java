package pay.tessaly.engine.trace;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/** A node's newest spans, numbered in order. Each reader keeps its own position, so a slow one loses spans and delays nobody. */
public final class SpanLog {
    public static final int CAPACITY = 32_768;

    private static final int SPANS_A_BLOCK = 64;

    /** With the one that is being filled. */
    private static final int BLOCKS = CAPACITY / SPANS_A_BLOCK + 1;

    /** @param lost how many spans after the reader's position were overwritten before it came for them */
    public record Page(List<Span> spans, long next, long lost) {}

    /** Spans wait in their binary form, since the collector would otherwise copy four objects for each. */
    private final List<Encoder> ring = new ArrayList<>();

    private final long first;
    private long next;

    /** @param first is above all numbers of the node's earlier runs, so that a reader's position outlasts a restart */
    public SpanLog(long first) {
        this.first = first;
        next = first;
    }

    synchronized void add(Span span) {
        if (ring.size() == blockOf(next)) {
            ring.add(new Encoder());
        }
        Encoder block = ring.get(blockOf(next));
        span.write(placeInBlock(next) == 0 ? block.clear() : block);
        next++;
    }

    private int blockOf(long number) {
        return (int) ((number - first) / SPANS_A_BLOCK % BLOCKS);
    }

    private long placeInBlock(long number) {
        return (number - first) % SPANS_A_BLOCK;
    }

    /** @param position the {@link Page#next} of the last page, or 0 */
    public synchronized Page from(long position) {
        long wanted = position > next ? first : Math.max(first, position);
        long oldest = Math.max(wanted, next - CAPACITY);
        List<Span> spans = new ArrayList<>((int) (next - oldest));
        for (long number = oldest - placeInBlock(oldest); number < next; ) {
            Encoder block = ring.get(blockOf(number));
            for (Decoder in = new Decoder(block.array(), 0, block.size()); in.remaining() > 0; number++) {
                Span span = Span.read(in);
                if (number >= oldest) {
                    spans.add(span);
                }
            }
        }
        return new Page(spans, next, oldest - wanted);
    }
}
