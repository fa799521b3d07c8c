package pay.tessaly.engine.metrics;

import java.util.List;

/** Everything that a node measures. Times are in milliseconds here, and in seconds at {@code /metrics}. */
public enum Metric {
    HTTP_REQUESTS(Type.COUNTER, "Requests answered.", "method", "route", "status"),
    HTTP_REQUEST_DURATION(Type.TIMES, "Time to answer, for requests that didn't ask to wait.", "method", "route"),
    REFUSALS(Type.COUNTER, "Requests that were answered with 429, 503 or 504.", "status", "cause"),
    CHECKOUTS(Type.COUNTER, "Checkouts that ended: completed, or why they were compensated.", "outcome"),
    OPEN_CHECKOUTS(Type.GAUGE, "Checkouts that are neither final nor parked, on the shards that this node leads."),
    GATEWAY_CALLS(Type.COUNTER, "Requests to the card gateway.", "result", "gateway"),
    GATEWAY_CALL_DURATION(Type.TIMES, "Time until the gateway answered or the request timed out.", "gateway"),
    OPEN_GATEWAY_CALLS(Type.GAUGE, "Gateway operations that await their outcome.", "gateway"),
    UNKNOWN_OUTCOMES(
            Type.GAUGE,
            "Open gateway operations that have had a timeout or an error, and aren't known to be pending.",
            "gateway"),
    UNKNOWN_OUTCOME_AGE(Type.AGE, "Time since the oldest operation with an unknown outcome was decided on.", "gateway"),
    FAILING_UNDOINGS(
            Type.GAUGE, "Open voids and reversals that have failed at their ninth key or a later one.", "gateway"),
    OUTBOX_ENTRIES(Type.GAUGE, "Entries that the ledger has yet to acknowledge."),
    OUTBOX_LAG(Type.AGE, "The longest that a captured checkout has been waiting for the ledger."),
    REPLICAS(Type.GAUGE, "This node's replicas.", "state"),
    SHARDS_LED(Type.GAUGE, "Shards that this node leads.", "kind"),
    LEADERLESS_SHARDS(Type.SHARED, "Shards of which this node knows no live leader."),
    INTAKE_PAUSED(Type.SHARED, "1 while new work of this kind is refused.", "kind"),
    DISK_FREE_BYTES(Type.GAUGE, "Free space on the data folder's disk. New work is refused below 512 MiB."),
    CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS(Type.GAUGE, "When a certificate of this node expires.", "shown_to"),
    OPEN_BREAKS(
            Type.GAUGE,
            "Differences from the gateway's record that nobody has resolved, on the shards that this node leads."),
    RECONCILIATION_LAG(Type.AGE, "The age of the oldest thing that reconciliation may not have looked at."),
    LAST_BACKUP_TIMESTAMP_SECONDS(Type.SHARED, "When the last complete backup was taken, or 0."),
    FSYNC_DURATION(
            Type.TIMES, "Time that a sync of a file took. Nearly all are the log's, which every write waits for."),
    STORAGE_DAMAGE(Type.COUNTER, "Damage that was found in the data folder, unreadable sectors included.", "part"),
    STORAGE_REPAIRS(Type.COUNTER, "Damage that was repaired.", "part"),
    HEALTH_CHECK_FAILING(Type.GAUGE, "1 while this node fails the health check.", "check"),
    NODE_IMPAIRED(Type.GAUGE, "1 while this node is worse off than its peers, and so leads nothing and is unready."),
    PENDING_OPERATION_AGE(
            Type.AGE, "The age of the oldest operation that the gateway keeps pending.", "kind", "gateway"),
    AUTHORIZATIONS(Type.COUNTER, "Authorizations that the gateway answered.", "result", "gateway"),
    PARKED_HOLDS(
            Type.GAUGE, "Manual checkouts that wait on disk for their capture, on the shards that this node leads."),
    CHECKOUT_STEP_DURATION(Type.TIMES, "Time of each step of one automatic checkout in 16.", "step"),
    COMMIT_WAIT_DURATION(Type.TIMES, "Time from a batch's first command until the batch was proposed.", "kind"),
    COMMIT_DURATION(Type.TIMES, "Time from a batch's proposal until it was committed.", "kind"),
    LEDGER_POST_DURATION(Type.TIMES, "Time from sending a batch of entries until the ledger acknowledged it."),
    HEAP_USED_BYTES(Type.GAUGE, "The heap in use, garbage included."),
    HEAP_RETAINED_BYTES(Type.GAUGE, "The heap in use after each of its parts was last collected."),
    HEAP_MAX_BYTES(Type.GAUGE, "The heap's limit. A node that needs more exits."),
    PENDING_LEGS(Type.GAUGE, "Legs whose funds have yet to be released, on the shards that this node leads."),
    RELEASE_LAG(Type.AGE, "How long the funds that are next to be released have been due."),
    WEBHOOK_LAG(Type.AGE, "How long the oldest event that a webhook hasn't taken has been waiting.", "webhook"),
    ARCHIVE_ON(Type.SHARED, "1 once the archive protects the cluster, and 0 while it is being turned on."),
    ARCHIVE_CUT_AGE(Type.AGE, "How much a restore would lose of an archive that nobody waits for."),
    ARCHIVE_LAG(
            Type.AGE, "How long the oldest entry has waited for the archive's store, or the store has been silent."),
    GATEWAY_UNHEALTHY(Type.SHARED, "1 while this node passes over a gateway that isn't retired.", "gateway"),
    GATEWAY_FAILOVERS(Type.COUNTER, "Authorizations in doubt that left this gateway for another.", "gateway"),
    HISTORY_FETCHES(Type.COUNTER, "Reads of old history from the archive's store.", "result"),
    CHECKOUT_DURATION(Type.TIMES, "Time from admission to completion, of one automatic checkout in 16."),
    LOG_LINES_DROPPED(Type.COUNTER, "Lines of the log that were dropped, because its reader was too far behind."),
    SHARDS_AWAITING_NODE(Type.GAUGE, "Shards without a leader whose replica here waits for this silent node.", "node"),
    FILTER_BYTES(Type.GAUGE, "The filters of this node's indexes, which tell that an id is new."),
    FILTER_ROOM_BYTES(Type.GAUGE, "The memory for filters. Those that find no room are read from the disk."),
    FILTER_MISSES(Type.COUNTER, "Look-ups that a filter in memory didn't spare the disk.", "cause"),
    FOLLOWER_LAG(Type.AGE, "How long the oldest commit that a follower here has yet to apply has waited."),
    SEARCH_BACKLOG_BYTES(Type.GAUGE, "History that the search has yet to index, on the shards that this node leads."),
    HISTORY_UNSEALED_BYTES(Type.GAUGE, "History on this node that is not yet sealed and compressed."),
    PADDED_INDEX_KEYS(Type.GAUGE, "Keys of no record, which `tpay age` has put in this node's indexes for a test."),
    DISK_USED_BYTES(Type.GAUGE, "About how much of its disk this node's histories, indexes, checkpoints and log take."),
    DISK_BUDGET_BYTES(Type.GAUGE, "How much they may take before old history leaves. It is absent if none may.");

    static final List<Metric> ALL = List.of(values());

    public enum Type {
        COUNTER,
        GAUGE,
        /** A gauge of which the highest counts. */
        AGE,
        /** A gauge about the whole cluster, which every node reports. The highest counts. */
        SHARED,
        /** A {@link Times} histogram. */
        TIMES
    }

    private final Type type;
    private final String help;
    private final String labels;

    Metric(Type type, String help, String... labels) {
        this.type = type;
        this.help = help;
        this.labels = String.join(" ", labels);
    }

    public Type type() {
        return type;
    }

    String help() {
        return help;
    }

    public List<String> labels() {
        return labels.isEmpty() ? List.of() : List.of(labels.split(" "));
    }

    long combine(long one, long other) {
        return type == Type.AGE || type == Type.SHARED ? Math.max(one, other) : one + other;
    }
}
