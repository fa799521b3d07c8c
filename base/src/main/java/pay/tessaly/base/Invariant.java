package pay.tessaly.base;

/** Checks that are always on. A broken one is a bug, and halts its replica if a state machine meets it, or else the node. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean holds, String claim) {
        if (!holds) {
            throw new IllegalStateException("broken invariant: " + claim);
        }
    }
}
