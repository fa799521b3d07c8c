package pay.tessaly.money.approval;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Requester;

/**
 * How far an approved request has got. Its command may be on its way for any time, so its approval fails only once its permit is
 * closed wherever that command can arrive: at its target, and at the home shard.
 *
 * @param isTraced false if release 0.7 approved it, and may have made it without a permit. Only its handler can then tell
 * @param target null until a command may have left
 * @param error empty until it is given up. It then gets no target any more, and fails with this unless it was made
 * @param withdrawer who gave it up, if anybody did
 */
public record Making(boolean isTraced, @Nullable Target target, String error, Requester withdrawer)
        implements Encodable {
    static final Making UNSENT = new Making(true, null, "", Requester.UNKNOWN);
    static final Making UNTRACED = new Making(false, null, "", Requester.UNKNOWN);

    /** @param subject see {@link pay.tessaly.money.part.Permit#subject} */
    public record Target(int shard, String subject) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(shard).text(subject);
        }

        static Target read(Decoder in) {
            return new Target(in.count(), in.text());
        }
    }

    public boolean isGivenUp() {
        return !error.isEmpty();
    }

    Making aimedAt(Target where) {
        return new Making(true, where, error, withdrawer);
    }

    /** The first reason stays. */
    Making givenUp(String why, Requester by) {
        return isGivenUp() ? this : new Making(isTraced, target, why, by);
    }

    @Override
    public void write(Encoder out) {
        out.flag(isTraced).flag(target != null);
        if (target != null) {
            target.write(out);
        }
        withdrawer.write(out.text(error));
    }

    public static Making read(Decoder in) {
        return new Making(in.flag(), in.flag() ? Target.read(in) : null, in.text(), Requester.read(in));
    }
}
