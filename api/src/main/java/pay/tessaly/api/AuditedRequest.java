package pay.tessaly.api;

import java.util.List;
import java.util.Map;
import java.util.Set;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A request as its audit record keeps it, so that an operator can send it again after a restore has lost it. */
public final class AuditedRequest {
    /** The log is kept for ever and sent to webhooks. So it leaves out any field that isn't known to hold no secret, as a URL may. */
    private static final Set<String> KEPT = Set.of(
            "account",
            "amount",
            "approval_above",
            "block_if_in_debt",
            "bytes",
            "count",
            "credit",
            "cron",
            "currency",
            "daily_amount",
            "debit",
            "direction",
            "disputed",
            "every_s",
            "expires_at",
            "fee",
            "first_at",
            "gateway",
            "group",
            "if_version",
            "keep",
            "key_ttl_s",
            "max_amount",
            "minimum",
            "name",
            "names",
            "note",
            "overlap_s",
            "payout_group",
            "payout_rate",
            "platform_share",
            "profile",
            "rate",
            "reason",
            "refund_rate",
            "reserve",
            "resolution",
            "scope",
            "state",
            "tax",
            "time_zone",
            "types",
            "wait");

    private static final int MAX_BODY_CHARS = 8000;

    private AuditedRequest() {}

    /** Empty while a node of an earlier release may have to read it. */
    public static String of(Exchange exchange) {
        return of(exchange, Map.of());
    }

    /** @param chosen fields that the body left to the cluster, and that a repeat must state */
    public static String of(Exchange exchange, Map<String, String> chosen) {
        if (!exchange.placement().featureLevel().atLeast(FeatureLevel.V0_7)) {
            return "";
        }
        ObjectNode request = Json.MAPPER
                .createObjectNode()
                .put("method", exchange.request().method())
                .put("path", exchange.target().repeatable());
        if (bodyOf(exchange) instanceof ObjectNode body && body.toString().length() <= MAX_BODY_CHARS) {
            List<String> withheld = body.propertyNames().stream()
                    .filter(name -> !KEPT.contains(name) && name.matches("[a-z_]+"))
                    .toList();
            chosen.forEach(body::put);
            request.set("body", body.retain(KEPT));
            withheld.forEach(name -> request.withArrayProperty("withheld").add(name));
        }
        return request.toString();
    }

    /** A call that takes no body doesn't look at one. */
    private static JsonNode bodyOf(Exchange exchange) {
        try {
            return Json.MAPPER.readTree(exchange.request().body());
        } catch (JacksonException _) {
            return Json.MAPPER.missingNode();
        }
    }
}
