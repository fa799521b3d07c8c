package pay.tessaly.cluster.placement;

import pay.tessaly.base.HashSlice;

/**
 * How a shard came by half of another's ids. The directory only makes the child and follows its progress: the parent's
 * log decides when the ids change hands.
 *
 * @param slice the child's ids, before any split of its own
 */
public record Split(int child, int parent, HashSlice slice, Stage stage) {
    static final String PREFIX = "split/";

    public enum Stage {
        /** Its replicas have yet to meet, so an empty one has lost nothing. It does no work, and nobody asks it. */
        NEW,
        /** It copies its half of the history, and may have taken the ids over. Calls still go to the parent first. */
        FILLING,
        OWNING
    }

    public Split at(Stage next) {
        return new Split(child, parent, slice, next);
    }

    /** Its name among {@link Placement#settings}. */
    public String setting() {
        return PREFIX + child;
    }

    public String value() {
        return parent + " " + stage;
    }
}
