package pay.tessaly.base;

import java.util.function.Consumer;

/**
 * A record's value was asked for, and only the archive's store has it. Its fetch has begun, so the same read succeeds a little later.
 * A {@linkplain ShardHistory#prefetch page of the index} that isn't cached is awaited in the same way.
 * A request that meets this is run again by itself. Any other work of a leader must catch it, and a command must never meet it.
 */
public final class Evicted extends RuntimeException {
    /** The way to wait for one fetch. Exactly one of the two is called, in a later task of the shard's loop. */
    @FunctionalInterface
    public interface Fetch {
        void await(Runnable onArrival, Consumer<String> onFailure);
    }

    private final long position;
    private final transient Fetch fetch;
    private final boolean isByLaterRule;

    public Evicted(long position, Fetch fetch) {
        this(position, fetch, false);
    }

    private Evicted(long position, Fetch fetch, boolean isByLaterRule) {
        super("the record at byte " + position + " of the history has left this node's disk");
        this.position = position;
        this.fetch = fetch;
        this.isByLaterRule = isByLaterRule;
    }

    /** The same, for a record that a peer has let go after commands that this replica has yet to apply. Those may meet it. */
    public Evicted byLaterRule() {
        return new Evicted(position, fetch, true);
    }

    public boolean isByLaterRule() {
        return isByLaterRule;
    }

    /** Runs work that is tried again later anyway. Returns whether it was cut short. */
    public static boolean interrupts(Runnable work) {
        try {
            work.run();
            return false;
        } catch (Evicted _) {
            return true;
        }
    }

    public long position() {
        return position;
    }

    public Fetch fetch() {
        return fetch;
    }
}
