package pay.tessaly.load.report;

/** What a report says of any run, limited or not. The name in lower case is the JSON field. */
public enum Figure {
    /** Only of a cluster whose indexes are padded. */
    PADDED_INDEX_KEYS("PADDED index keys, most on one node"),
    OFFERED("checkouts offered"),
    ACCEPTED("accepted"),
    COMPLETED("completed"),
    COMPENSATED("compensated"),
    LEFT_OPEN("holds left open"),
    MARKET_ORDERS("marketplace orders"),
    MARKET_CHALLENGES("  that met 3-D Secure"),
    MARKET_FULL_REFUNDS("  that were refunded in full"),
    MARKET_LEGS_CAPTURED("  legs captured"),
    MARKET_LEGS_RELEASED("  legs released at delivery"),
    PAYOUTS_AND_REFUNDS("payouts and refunds"),
    BALANCE_READS("balance reads"),
    JOURNAL_ENTRIES("journal entries read"),
    GATEWAY_OPERATIONS("gateway operations"),
    GATEWAY_CALLS_PER_OPERATION("gateway calls an operation"),
    PEAK_UNKNOWN_OUTCOMES("peak unknown outcomes"),
    HEAL_TO_LAST_FINAL_S("heal to last final state, s"),
    MEASURED_FROM_S("the figures below are from second"),
    MEASURED_TO_S("to second"),
    COMPLETED_PER_S("completed a second"),
    SUBMIT_P50_MS("submit p50, ms"),
    SUBMIT_P99_MS("submit p99, ms"),
    READ_P99_MS("read p99, ms"),
    OVERHEAD_P50_MS("overhead p50, ms"),
    OVERHEAD_P99_MS("overhead p99, ms"),
    SIGHTING_LAG_P99_MS("final to seen final p99, whole run, ms"),
    GENERATOR_LAG_P99_MS("generator's own lag p99, whole run, ms"),
    AUDIT_S("audit took, s");

    private final String label;

    Figure(String label) {
        this.label = label;
    }

    String label() {
        return label;
    }
}
