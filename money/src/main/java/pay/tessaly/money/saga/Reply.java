package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** What a command gives back to its sender: a {@link Verdict}, and after {@code OK} perhaps a value. */
@FunctionalInterface
public interface Reply {
    /** For a command whose sender only waits for the commit. */
    Reply NONE = _ -> {};

    void writeReply(Encoder out);

    static Reply of(Encodable value) {
        return out -> value.write(out.choice(Verdict.OK));
    }

    /** Moves past the verdict of a reply that is always {@code OK}, to its value. */
    static Decoder valueOf(Decoder reply) {
        reply.choice(Verdict.ALL);
        return reply;
    }
}
