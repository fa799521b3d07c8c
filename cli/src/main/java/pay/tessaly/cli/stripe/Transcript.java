package pay.tessaly.cli.stripe;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Every exchange with Stripe, as lines of JSON that may be shown to others. So it keeps only the fields that are named here. */
final class Transcript {
    /** Not an error's message, which may repeat a part of the key, nor a challenge's URL, which has the client secret. */
    private static final Set<String> KEPT =
            Set.of(("id object amount amount_capturable amount_captured amount_received amount_refunded available "
                            + "balance_transaction capture_before captured card charge code created currency data decline_code default_currency "
                            + "error failure_code failure_reason fee has_more last_payment_error latest_charge livemode net next_action param "
                            + "payment_intent payment_method_details pending reporting_category source status transfer transfer_group type")
                    .split(" "));

    private final List<String> lines = new ArrayList<>();

    synchronized void add(String target, String idempotencyKey, String form, String note, HttpResponse<String> answer) {
        ObjectNode line = JsonMapper.shared()
                .createObjectNode()
                .put("at", Instant.now().toString())
                .put("request", (idempotencyKey.isEmpty() ? "GET " : "POST ") + target)
                .put("idempotency_key", idempotencyKey)
                .put("form", form)
                .put("note", note)
                .put("status", answer.statusCode())
                .put(
                        "replayed",
                        answer.headers().firstValue("idempotent-replayed").isPresent());
        JsonNode body = StripeAccess.parse(answer.body());
        lines.add((body.isObject() ? line.set("body", trimmed(body)) : line).toString());
    }

    private static JsonNode trimmed(JsonNode json) {
        if (json instanceof ObjectNode object) {
            object.retain(KEPT);
        }
        json.forEach(Transcript::trimmed);
        return json;
    }

    synchronized void saveTo(Path file) throws IOException {
        Files.write(file, lines);
    }
}
