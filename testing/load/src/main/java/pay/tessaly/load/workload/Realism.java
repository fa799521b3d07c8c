package pay.tessaly.load.workload;

/**
 * What makes a workload's checkouts cost as much as a real shop's.
 *
 * @param uuids whether ids and shoppers are UUIDs, and a card's token has 27 characters
 * @param deferred the share of legs whose funds are pending until {@code deferredForS} after their checkout's arrival
 * @param storedKey whether checkouts and refunds are sent with a key that the cluster has made
 * @param huffman whether requests' headers are Huffman-coded, as most clients' are
 * @param toOwners whether calls about a checkout go to the node that leads its shard, as the Java client's do, and as they do by default
 */
public record Realism(
        boolean uuids,
        int metadataFields,
        double deferred,
        double deferredForS,
        boolean storedKey,
        boolean tls,
        boolean huffman,
        boolean toOwners) {
    private static final int MAX_METADATA_FIELDS = 10;

    /** A run waits so long for its last funds. */
    private static final int MAX_AWAITED_S = 600;

    private static final int DAY_S = 86_400;
    private static final int MAX_DEFERRED_S = 365 * DAY_S;

    /** Whether they outlast the run, and pile up as in a real sale. Otherwise the run waits for them, and audits their releases. */
    public boolean fundsStayPending() {
        return deferredForS > MAX_AWAITED_S;
    }

    static Realism read(Fields fields) {
        double deferredForS =
                fields.optional("deferred_for_s", 0, MAX_DEFERRED_S).orElse(0);
        if (deferredForS > MAX_AWAITED_S && deferredForS < DAY_S) {
            throw new InvalidWorkloadException("deferred_for_s must be at most " + MAX_AWAITED_S
                    + ", for funds that the run waits for, or at least " + DAY_S + ", for funds that outlast it");
        }
        return new Realism(
                fields.flag("uuids"),
                fields.has("metadata_fields") ? (int) fields.whole("metadata_fields", 0, MAX_METADATA_FIELDS) : 0,
                fields.share("deferred"),
                deferredForS,
                fields.flag("stored_key"),
                fields.flag("tls"),
                fields.flag("huffman"),
                !fields.has("to_owners") || fields.flag("to_owners"));
    }

    Realism behindBalancer() {
        return new Realism(uuids, metadataFields, deferred, deferredForS, storedKey, tls, huffman, false);
    }
}
