package pay.tessaly.api;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.http.Response;

/**
 * Bounds the bytes of the single payments that one reactor has asked for. Their answers share a connection with Raft, and those that come
 * together are written out in one turn.
 *
 * <p>An order's size is known only from its answer, so a read is taken to be like the recent ones. The reads of a sudden flood have none
 * to go by, and most of them wait for the first answers.
 */
public final class SingleReads {
    private static final Answer TOO_MANY = Answer.overloaded("too many reads of large orders are waiting at this node");
    private static final Response TOO_MANY_RESPONSE = Problem.of(TOO_MANY).toResponse();

    /** So much of each answer isn't counted. Reads of usual orders are then never refused for their size. */
    private static final int FREE_BYTES = 1024;

    private static final int MOST_BYTES = 4 << 20;
    private static final double AVERAGE_OVER_ANSWERS = 32;

    /** So many may be open beyond one for each recent answer. */
    private static final int FIRST_READS = 128;

    private static final long RECENT_MS = 2000;
    private static final int MOST_WAITING = 50_000;

    private record Read(Runnable start, Runnable refuse) {}

    private final ArrayDeque<Read> waiting = new ArrayDeque<>();
    private int open;
    private double meanBytes;
    private double recentAnswers;
    private long decayedMs = Long.MIN_VALUE / 2;

    SingleReads() {}

    /** Like {@link Exchange#read}, but it answers 429 beyond the limit. */
    public static void read(Exchange exchange, Shard shard, Encodable query, Consumer<Decoder> then) {
        SingleReads reads = exchange.budget().singleReads();
        Loop loop = exchange.reactor().loop();
        Runnable refuse = () -> exchange.refuse(Problem.of(TOO_MANY), TOO_MANY_RESPONSE);
        Consumer<Answer> onAnswer = answer -> {
            if (reads.end(answer, loop.recentMs())) {
                then.accept(Exchange.open(answer));
            } else {
                refuse.run();
            }
        };
        reads.begin(loop.recentMs(), () -> exchange.ask(shard, query, onAnswer), refuse);
    }

    /** One of the two tasks runs, now or later. {@link #end} must follow the first. */
    private void begin(long nowMs, Runnable start, Runnable refuse) {
        if (waiting.size() >= MOST_WAITING) {
            refuse.run();
        } else {
            waiting.add(new Read(start, refuse));
            decideWaiting(nowMs);
        }
    }

    /** Returns whether to use the answer. Reads that were let in as small ones may be far beyond the limit, and are then dropped. */
    private boolean end(Answer answer, long nowMs) {
        int bytes = 0;
        if (answer instanceof Answer.Ok(byte[] all)) {
            bytes = Math.max(0, all.length - FREE_BYTES);
            meanBytes += (bytes - meanBytes) / AVERAGE_OVER_ANSWERS;
        }
        boolean isUsed = --open * Math.min(meanBytes, bytes) < 2.0 * MOST_BYTES;
        recentAnswers++;
        decideWaiting(nowMs);
        return isUsed;
    }

    private void decideWaiting(long nowMs) {
        if (nowMs > decayedMs) {
            recentAnswers *= StrictMath.exp((double) (decayedMs - nowMs) / RECENT_MS);
            decayedMs = nowMs;
        }
        while (!waiting.isEmpty() && open < FIRST_READS + recentAnswers) {
            if (open * meanBytes < MOST_BYTES) {
                open++;
                waiting.remove().start.run();
            } else {
                waiting.remove().refuse.run();
            }
        }
    }
}
