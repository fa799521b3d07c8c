package pay.tessaly.api;

/**
 * A refusal that rests on this node's copy of the settings, which may be old. {@link Exchange} gives it only once the
 * directory has confirmed that copy. The 404s and 409s of an admin's calls count as such without saying so.
 */
public final class BySettings extends RuntimeException {
    private final Problem refusal;

    public BySettings(Problem refusal) {
        super(refusal.getMessage(), null, false, false);
        this.refusal = refusal;
    }

    Problem refusal() {
        return refusal;
    }
}
