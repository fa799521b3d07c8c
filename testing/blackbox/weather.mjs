// How the gateway behaves.
export const LONGEST_HOLD_MS = 12_000;
const CALM = { latency_ms: { p50: 30, p99: 250 }, async: 0.1, echo_callback: 0.1, duplicate_callback: 0.3 };
export const HEALTHY = {
  ...CALM,
  decline_auth: 0.04,
  decline_capture: 0.02,
  decline_payout: 0.08,
  decline_refund: 0.1,
};

/** @param {number} share of the calls that meet each of the five faults */
export const faulty = (share) => ({
  ...HEALTHY,
  ...Object.fromEntries(
    ["drop_request", "drop_response", "late", "error_500_before", "error_500_after"].map((fault) => [fault, share]),
  ),
  late_ms: [500, LONGEST_HOLD_MS],
  lose_callback: 0.3,
});
