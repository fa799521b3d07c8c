package pay.tessaly.simulation.world;

/**
 * One part of a run: clients, faults or a check. It is made once the cluster is ready, and schedules what it does on
 * the world's timeline for as long as {@link World#isFaulty}. It throws a {@link Violation} when it sees one.
 */
public interface Scenario {
    /** Ends its faults, and starts finishing its open work. */
    default void heal() {}

    /** What is still open, or empty. All scenarios must get there within 60 seconds of the heal. */
    default String unfinished() {
        return "";
    }

    /** Looks at the healthy, settled cluster. It may let time pass, as with {@link Client#get}. */
    default void inspect() {}

    /** The last word: the nodes are off, and every request that was held up has reached the gateway. */
    default void audit() {}
}
