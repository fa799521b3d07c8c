package pay.tessaly.engine.extension;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.money.saga.Reply;

/** A state machine that shares a shard's log, image and leader. Its commands and queries start with its own tag. */
public interface StateMachineExtension extends Encodable {
    /** The tags are stored, and stay clear of those that the books use. */
    int FIRST_TAG = 100;

    int RECONCILIATION = FIRST_TAG;
    int EVENTS = FIRST_TAG + 1;

    /** Payments come first: a duty rests while commits take this long. */
    long YIELD_AT_BACKLOG_MS = 100;

    /** What an extension does while its replica leads. */
    interface Duty {
        Reply answer(Decoder query);

        /** Answers a caller's command that must not be committed here, or gives null. */
        default @Nullable Answer screen(Decoder command) {
            return null;
        }

        default void read(Decoder query, Consumer<Answer> reply) {
            reply.accept(Answer.ok(answer(query)::writeReply));
        }

        /** Called about ten times a second. */
        void tick();

        void end();
    }

    /** Throws {@link MalformedException} for a command that a caller sent, if {@link #apply} would. */
    void check(Decoder command);

    Reply apply(Decoder command, long nowMs);

    /** See {@link pay.tessaly.cluster.statemachine.StateMachine#upgrade}. */
    default void upgrade(FeatureLevel level) {}

    void load(Decoder image);

    /** At a split, in the parent: writes what the child needs beside the history, and gives that up. */
    default void handOver(HashSlice given, Encoder out) {}

    /** In the child, which has copied its half of the history. */
    default void takeOver(Decoder in, CopiedPositions positions) {}

    Duty lead(Leader leader, BackupHold backup);

    /** A command or query for the extension with this tag. */
    static Encodable addressed(int tag, Encodable message) {
        return out -> message.write(out.number(tag));
    }
}
