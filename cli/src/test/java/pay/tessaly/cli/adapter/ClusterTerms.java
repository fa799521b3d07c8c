package pay.tessaly.cli.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import tools.jackson.databind.node.ObjectNode;

/**
 * Puts the checks' requests as a node would: with a cluster's references, the currency, and a seller's account. A connector finds an
 * order's operations by those references. Answers change only in their references. All calls come on one thread.
 */
final class ClusterTerms implements HttpGateway.Endpoint {
    private static final References REFERENCES = new References("test");

    private final HttpGateway.Endpoint connector;

    /** By the checks' references. */
    private final Map<String, OperationRef> refs = new HashMap<>();

    private final Map<String, String> ordersOfOperations = new HashMap<>();

    ClusterTerms(HttpGateway.Endpoint connector) {
        this.connector = connector;
    }

    @Override
    public void send(Request request, long timeoutMs, Consumer<Response> then) {
        if (request.method().equals("GET")) {
            OperationRef ref = refs.get(request.target().replaceFirst(".*reference=", ""));
            String target = ref == null ? request.target() : "/v1/operations?reference=" + REFERENCES.reference(ref);
            connector.send(Request.get(target, request.headers()), timeoutMs, answer -> then.accept(shown(answer)));
            return;
        }
        var body = (ObjectNode) Json.MAPPER.readTree(request.body());
        OperationRef ref = refs.computeIfAbsent(body.path("reference").asString(), _ -> refOf(request.target(), body));
        body.put("reference", REFERENCES.reference(ref)).put("destination_account", "acct_check");
        List<String> fields = new ArrayList<>(List.of(HttpGateway.CURRENCY_HEADER, "USD"));
        request.headers().forEach((name, value) -> Collections.addAll(fields, name, value));
        Headers headers = Headers.of(fields.toArray(String[]::new));
        connector.send(
                new Request("POST", request.target(), headers, Json.MAPPER.writeValueAsBytes(body)),
                timeoutMs,
                answer -> {
                    ordersOfOperations.put(
                            Adapter.json(answer.body()).path("id").asString(""), ref.owner());
                    then.accept(shown(answer));
                });
    }

    private OperationRef refOf(String path, ObjectNode body) {
        String fresh = "n" + refs.size();
        String parent = body.path("authorization").asString(body.path("capture").asString("none"));
        String order = ordersOfOperations.getOrDefault(parent, fresh);
        return switch (path) {
            case "/v1/authorizations" -> new OperationRef(Kind.AUTHORIZATION, order, "", 1);
            case "/v1/captures" -> new OperationRef(Kind.CAPTURE, order, "", 1);
            case "/v1/voids" -> new OperationRef(Kind.VOID, order, "", 1);
            case "/v1/refunds" -> new OperationRef(Kind.REFUND, order, fresh, 1);
            default -> new OperationRef(Kind.PAYOUT, body.path("destination").asString(), fresh, 1);
        };
    }

    private Response shown(Response answer) {
        String text = answer.bodyText();
        for (Map.Entry<String, OperationRef> each : refs.entrySet()) {
            text = text.replace('"' + REFERENCES.reference(each.getValue()), '"' + each.getKey());
        }
        return new Response(answer.status(), answer.headers(), text.getBytes(UTF_8));
    }
}
