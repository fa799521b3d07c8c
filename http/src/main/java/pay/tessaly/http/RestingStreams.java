package pay.tessaly.http;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one HTTP/2 connection that have been sent whole, and have heard nothing yet. Each is a row in a ring, at the place
 * that its stream's id gives. So the collector has nothing to copy for it, and finding it takes no chain of cache misses. It becomes
 * a {@link Call} again when it is woken.
 */
final class RestingStreams {
    /** Calls take uneven times, and with this much room few of them outlast a lap. */
    private static final int ROWS_FOR_A_CALL = 2;

    /** It is 0 in a free row, and negative for a call with the method HEAD. */
    private static final int STREAM_ID = 0;

    private static final int DEADLINE_NS = 1;
    private static final int FIRST = 2;
    private static final int SECOND = 3;
    private static final int WORDS_OF_A_ROW = 4;

    private final Executor guard;
    private final Consumer<Call> onWoken;
    private int rows = ROWS_FOR_A_CALL;
    private long[] words = new long[rows * WORDS_OF_A_ROW];

    /** For each row, a {@link Ticket}'s office and its holder, or null and another callback. */
    private @Nullable Object[] callbacks = new Object[2 * rows];

    private int size;

    /** @param onWoken takes each call that stops resting */
    RestingStreams(Executor guard, Consumer<Call> onWoken) {
        this.guard = guard;
        this.onWoken = onWoken;
    }

    int size() {
        return size;
    }

    /** The call object is spent. An older call in its row is woken. */
    void add(Call call) {
        if (size >= rows / ROWS_FOR_A_CALL) {
            grow();
        }
        int row = rowOf(call.id);
        if (streamIdIn(row) != 0) {
            wakeRow(row);
        }
        int at = row * WORDS_OF_A_ROW;
        words[at + STREAM_ID] = call.isHead ? -call.id : call.id;
        words[at + DEADLINE_NS] = call.deadlineNs;
        if (call.onResponse() instanceof Ticket<?> ticket) {
            words[at + FIRST] = ticket.first();
            words[at + SECOND] = ticket.second();
            callbacks[2 * row] = ticket.office();
            callbacks[2 * row + 1] = ticket.holder();
        } else {
            callbacks[2 * row + 1] = call.onResponse();
        }
        size++;
    }

    /** Ids that had different rows still do. */
    private void grow() {
        long[] oldWords = words;
        @Nullable Object[] oldCallbacks = callbacks;
        rows *= 2;
        words = new long[rows * WORDS_OF_A_ROW];
        callbacks = new Object[2 * rows];
        for (int old = 0; old < rows / 2; old++) {
            int streamId = (int) Math.abs(oldWords[old * WORDS_OF_A_ROW + STREAM_ID]);
            if (streamId != 0) {
                System.arraycopy(
                        oldWords, old * WORDS_OF_A_ROW, words, rowOf(streamId) * WORDS_OF_A_ROW, WORDS_OF_A_ROW);
                System.arraycopy(oldCallbacks, 2 * old, callbacks, 2 * rowOf(streamId), 2);
            }
        }
    }

    /** See {@link FrameReader.Listener#prefetch}. */
    int prefetch(int streamId) {
        int row = rowOf(streamId);
        return streamIdIn(row) + (int) words[row * WORDS_OF_A_ROW + SECOND] + (callbacks[2 * row] == null ? 0 : 1);
    }

    /** It does nothing if no such call rests. */
    void wake(int streamId) {
        if (streamId != 0 && streamIdIn(rowOf(streamId)) == streamId) {
            wakeRow(rowOf(streamId));
        }
    }

    /** Returns the earliest deadline of the others, or the highest number if there are none. */
    long wakeThoseDueBy(long deadlineNs) {
        long earliestNs = Long.MAX_VALUE;
        for (int row = 0; row < rows; row++) {
            long dueNs = words[row * WORDS_OF_A_ROW + DEADLINE_NS];
            if (streamIdIn(row) != 0 && dueNs <= deadlineNs) {
                wakeRow(row);
            } else if (streamIdIn(row) != 0) {
                earliestNs = Math.min(earliestNs, dueNs);
            }
        }
        return earliestNs;
    }

    @SuppressWarnings("unchecked")
    private void wakeRow(int row) {
        int at = row * WORDS_OF_A_ROW;
        var office = (Ticket.Office<Object>) callbacks[2 * row];
        Object holder = requireNonNull(callbacks[2 * row + 1]);
        var call = new Call(
                words[at + DEADLINE_NS],
                guard,
                office == null
                        ? (Consumer<Response>) holder
                        : new Ticket<>(office, holder, words[at + FIRST], words[at + SECOND]));
        call.id = streamIdIn(row);
        call.isHead = words[at + STREAM_ID] < 0;
        words[at + STREAM_ID] = 0;
        callbacks[2 * row] = null;
        callbacks[2 * row + 1] = null;
        size--;
        onWoken.accept(call);
    }

    private int streamIdIn(int row) {
        return (int) Math.abs(words[row * WORDS_OF_A_ROW + STREAM_ID]);
    }

    /** A client's ids are odd. */
    private int rowOf(int streamId) {
        return (streamId >>> 1) & (rows - 1);
    }
}
