package pay.tessaly.cluster.route;

import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Shard;

/** A request that a {@link Router} has yet to answer. */
final class Call {
    final long id;
    final Message.Type type;

    final byte[] body;
    final long holdMs;
    final long deadlineMs;
    final Consumer<Answer> reply;
    Circuit circuit;
    Predicate<Answer.Ok> turnedDown = _ -> false;
    /** Of a read whose hold ends at a fixed time: its query, for the time that is left. */
    @Nullable
    LongFunction<Encodable> shortened;

    /** Runs when the shard first {@link Answer.NotYet puts it off}. */
    Runnable ifPutOff = () -> {};

    long putOffUntilMs = Long.MIN_VALUE;
    int sends;

    /** How often its shard has asked for it to be sent again. */
    int bounces;

    /** Copies that weren't refused. While there is one, nobody can say that the call changed nothing. */
    int undecided;

    /** Where its last copy went, or {@link Shard#NO_REPLICA_ID} if none is awaited. */
    int replicaId = Shard.NO_REPLICA_ID;

    String address = "";
    long sentMs;
    long overdueAtMs;

    /** Calls with this id or a higher one left after its last copy. */
    long firstLaterId;

    /** How many answers the shard had given when this call last looked. */
    long answersSeen;

    Call(
            long id,
            Message.Type type,
            Circuit circuit,
            byte[] body,
            long holdMs,
            long deadlineMs,
            Consumer<Answer> reply) {
        this.id = id;
        this.type = type;
        this.circuit = circuit;
        this.body = body;
        this.holdMs = holdMs;
        this.deadlineMs = deadlineMs;
        this.reply = reply;
    }

    long startMs() {
        return deadlineMs - holdMs - Router.DEADLINE_MS;
    }

    /** How long the shard may hold its answer to a copy that leaves now. */
    long holdLeftMs(long nowMs) {
        return shortened == null ? holdMs : Math.max(1, startMs() + holdMs - nowMs);
    }

    int shard() {
        return circuit.shard;
    }

    /** Whether the shard may rightly keep silent about it for a while. */
    boolean isHeld() {
        return holdMs > 0;
    }
}
