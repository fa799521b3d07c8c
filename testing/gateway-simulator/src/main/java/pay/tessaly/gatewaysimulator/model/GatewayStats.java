package pay.tessaly.gatewaysimulator.model;

import java.util.Map;

/**
 * Counts since the gateway started.
 *
 * @param calls every {@code /v1} call that arrived
 * @param throttled those answered 429
 * @param answers by kind of call (an operation's type, {@code read}, {@code search}, {@code settlements}), then by
 *     status, where {@code none} means no answer
 * @param unsettled operations still pending, and writes held up or running. Reads never stop, and move no money
 * @param callbacks callbacks posted
 */
public record GatewayStats(
        long calls,
        long throttled,
        Map<String, Map<String, Long>> answers,
        long operations,
        long unsettled,
        long callbacks) {}
