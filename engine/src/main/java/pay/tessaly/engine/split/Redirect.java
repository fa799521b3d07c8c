package pay.tessaly.engine.split;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Stored;

/** Turns away a call about an id that the shard doesn't own. */
public final class Redirect {
    private Redirect() {}

    /** @param key starts with the id. It is null for a call about no one id */
    public static @Nullable Answer ifNeeded(Ownership ownership, int shard, @Nullable String key) {
        return key == null || ownership.isWhole() ? null : ofId(ownership, shard, Stored.idIn(key));
    }

    /** For an id of the gateway's too, which may have any characters. */
    public static @Nullable Answer ofId(Ownership ownership, int shard, String id) {
        return ownership.owns(id) ? null : new Answer.Moved(Math.max(shard, ownership.heirOf(id)));
    }
}
