package pay.tessaly.cluster.replica;

/**
 * How many commands a leader puts into one entry, by how long the last took to apply. An entry is applied in one turn, and its bytes
 * don't bound that: a short command may rewrite a large record.
 */
final class BatchLimit {
    private static final long APPLY_US = 40_000;

    /** A pause of the process during one batch must not starve the next. */
    static final int LEAST = 256;

    private int most = Integer.MAX_VALUE;

    int commands() {
        return most;
    }

    void onApplied(int commands, long tookUs) {
        most = tookUs <= 0 ? Integer.MAX_VALUE : Math.clamp(commands * APPLY_US / tookUs, LEAST, Integer.MAX_VALUE);
    }
}
