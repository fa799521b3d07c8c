package pay.tessaly.money.saga;

import java.util.function.Consumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;

/** A checkout, refund or payout. Its binary form leaves out its key, which is stored beside it. */
public interface Saga extends Encodable, Reply {
    /** Unique on its shard. */
    String key();

    /** Rises with every change that a client can see. */
    default int version() {
        return isFinal() ? 2 : 1;
    }

    boolean isFinal();

    /**
     * The most heap that it takes on a replica at any time until it ends, with the entries that it will owe and its part of an image.
     * It never changes.
     */
    int mostBytes();

    /** Whether it will be left alone for a while. If so, each look-up gives a new copy. */
    default boolean mayBePacked() {
        return false;
    }

    /** Whether it is open, but nothing will happen to it until a client calls or it times out. */
    default boolean isIdle() {
        return false;
    }

    /** For an idle one: whether it must be woken on time, however many others are due. */
    default boolean isUrgent() {
        return false;
    }

    /** The gateway whose part of the shard's memory it takes, counted from 0. */
    default int place() {
        return 0;
    }

    /** The {@link #place} that it had when it was read, or at the last such call. Only its store may ask. */
    default int takeFormerPlace() {
        return place();
    }

    /** The kind of its record, if it is parked now. */
    default int parkedKind() {
        return Stored.PARKED;
    }

    /** When it times out, by the wall clock. */
    default long dueMs() {
        return Long.MAX_VALUE;
    }

    /** Whether this open call is for money that the gateway has taken back, or given up, since. It should not be sent any more. */
    default boolean isOutdated(OperationRef ref) {
        return false;
    }

    /** Lists the calls that await an outcome. A new leader finds its work this way. */
    void forEachOpenCall(Consumer<GatewayCall> action);

    @Override
    default void writeReply(Encoder out) {
        write(out.choice(Verdict.OK));
    }

    /** The key of a refund or payout. No id contains a slash. */
    static String key(String owner, String id) {
        return owner + '/' + id;
    }

    /** Whether the key is that of a refund or payout. */
    static boolean hasOwner(String key) {
        return key.indexOf('/') >= 0;
    }

    static String ownerOf(String key) {
        if (!hasOwner(key)) {
            throw new MalformedException("expected the key of a refund or payout, found " + key);
        }
        return key.substring(0, key.indexOf('/'));
    }

    static String idOf(String key) {
        return key.substring(key.indexOf('/') + 1);
    }
}
