package pay.tessaly.load.report;

/** Calls, those of them answered 429, and operations created, over all gateways and all parts of a run. */
public record GatewayCounts(long calls, long throttled, long operations) {
    public GatewayCounts since(GatewayCounts before) {
        return new GatewayCounts(calls - before.calls, throttled - before.throttled, operations - before.operations);
    }
}
