package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.QuorumMark;

/** Commands that commit as one log entry, after the leader's time of day, and the callers who wait for them. */
public final class Batch {
    /** A shard commits one batch a round, so this is its ceiling on a busy node, whose rounds can take 100 ms. */
    private static final int FULL_BYTES = 1 << 20;

    /** What more would need leaves the cache again before its turn. */
    private static final int PREFETCHED_COMMANDS = 48;

    final long startedMs;
    private final Encoder commands;
    private final List<@Nullable Consumer<Answer>> replies = new ArrayList<>();

    /** Those who wait for the whole batch, and have no command in it. */
    private final List<Waiter> waiters = new ArrayList<>();

    private int takenBytes;

    private record Waiter(Consumer<Answer> reply, Answer onceCommitted) {}

    /** @param commands is this batch's until it is sealed */
    Batch(long startedMs, Encoder commands) {
        this.commands = commands.clear();
        this.startedMs = startedMs;
    }

    void add(Encoder command, @Nullable Consumer<Answer> reply) {
        commands.bytes(command);
        replies.add(reply);
    }

    void addWaiter(Consumer<Answer> reply, Answer onceCommitted) {
        waiters.add(new Waiter(reply, onceCommitted));
    }

    void answerWaiters() {
        waiters.forEach(waiter -> waiter.reply.accept(waiter.onceCommitted));
        waiters.clear();
    }

    boolean isFull() {
        return commands.size() >= FULL_BYTES || takenBytes > 0;
    }

    int size() {
        return replies.size();
    }

    /** Takes the first few commands out, as a batch of their own. Those who wait for the whole stay with the rest. */
    Batch takeFirst(int count) {
        Decoder in = new Decoder(commands.array(), takenBytes, commands.size());
        for (int left = count; left > 0; left--) {
            in.nested();
        }
        int end = commands.size() - in.remaining();
        Batch first = new Batch(startedMs, new Encoder());
        first.commands.raw(commands.array(), takenBytes, end - takenBytes);
        takenBytes = end;
        first.replies.addAll(replies.subList(0, count));
        replies.subList(0, count).clear();
        return first;
    }

    byte[] seal(long timeMs) {
        Encoder time = new Encoder(16).number(Math.max(1, timeMs));
        byte[] sealed = Arrays.copyOf(time.array(), time.size() + commands.size() - takenBytes);
        System.arraycopy(commands.array(), takenBytes, sealed, time.size(), commands.size() - takenBytes);
        return sealed;
    }

    void answerAll(Answer answer) {
        replies.stream().filter(Objects::nonNull).forEach(reply -> reply.accept(answer));
        waiters.forEach(waiter -> waiter.reply.accept(answer));
    }

    /** Applies a log entry that nobody waits for. */
    public static void replay(byte[] sealed, StateMachine stateMachine) {
        apply(sealed, stateMachine, null);
    }

    /** @param own the batch that these bytes were sealed from, if this replica did that and still leads */
    static void apply(byte[] sealed, StateMachine stateMachine, @Nullable Batch own) {
        if (sealed.length > 0 && !QuorumMark.isMark(sealed)) {
            CorruptException.haltOnFailure("apply a committed command", () -> applyEach(sealed, stateMachine, own));
        }
    }

    private static void applyEach(byte[] sealed, StateMachine stateMachine, @Nullable Batch own) {
        Decoder in = new Decoder(sealed);
        long timeMs = in.number();
        Encoder result = new Encoder();
        for (int i = 0; in.remaining() > 0; i++) {
            if (i % PREFETCHED_COMMANDS == 0) {
                stateMachine.prefetch(in.fork(), PREFETCHED_COMMANDS);
            }
            Consumer<Answer> reply = own == null ? null : own.replies.get(i);
            stateMachine.apply(in.nested(), timeMs, reply == null ? null : result.clear());
            if (own != null && reply != null) {
                own.replies.set(i, null);
                reply.accept(new Answer.Ok(result.toBytes()));
            }
        }
    }
}
