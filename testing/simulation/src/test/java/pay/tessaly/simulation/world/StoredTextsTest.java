package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.api.Route;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.split.Censor;
import tools.jackson.databind.JsonNode;

/** No write in the table of routes stores a card number, wherever in the request it stands. */
class StoredTextsTest {
    private static final String CARD = "4111111111111111";
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

    /** A field whose text is in angle brackets gets a card number in its turn. The brackets hold a valid text. */
    private static final Pattern SLOT = Pattern.compile("<([^>]*)>");

    /** Valid calls for the routes that judge fields themselves. Each placeholder is {@code c}. */
    private static final String SAMPLES = """
        PUT /v1/checkouts/{id} {'shopper':'<u>','currency':'<USD>','payment_method':'<t>','capture':'manual','metadata':{'<k>':'<v>'},'three_d_secure':{'return_url':'https://s/?n=<1>'},'legs':[{'seller':'<c>','amount':900,'payable_at':'<2099-01-01T00:00:00Z>','funding':[{'source':'<g>','amount':1}]},{'platform':'<p>','amount':9}]}
        PUT /v1/checkouts/{id} {'shopper':'u','currency':'USD','retry_until':'<2001-01-01T00:00:00Z>','payment_methods':[{'gateway':'<gateway-1>','token':'<t>'}],'legs':[{'seller':'c','amount':9}]}
        PUT /v1/checkouts/{id}/attempts/{number} {'payment_method':'<t>'}
        PUT /v1/checkouts/{id}/attempts/{number} {'payment_methods':[{'gateway':'<gateway-1>','token':'<t>'}]}
        POST /v1/checkouts/{id}/legs/{seller}/capture {'id':'<p>'}
        PUT /v1/checkouts/{checkout}/refunds/{id} {'seller':'<c>','amount':1,'refund_reason':'<r>','metadata':{'<k>':'<v>'}}
        PUT /v1/checkouts/{checkout}/refunds/{id} {'platform':'<p>','amount':1}
        PUT /v1/checkouts/{checkout}/full-refunds/{id} {'seller':'<c>','refund_reason':'<r>','metadata':{'<k>':'<v>'}}
        PUT /v1/checkouts/{checkout}/full-refunds/{id} {'platform':'<p>'}
        PUT /v1/sellers/{seller}/payouts/{id} {'currency':'USD','amount':1,'gateway':'<gateway-1>'}
        PUT /v1/sellers/{seller}/adjustments/{id} {'currency':'USD','amount':1,'debit':'platform:<fees>','credit':'seller:<c>:payable','reason':'<r>'}
        PUT /v1/sellers/{seller}/repayments/{id} {'currency':'USD','amount':1,'reason':'<r>'}
        PUT /v1/sellers/{seller}/write-offs/{id} {'currency':'USD','amount':1,'reason':'<r>'}
        PUT /v1/sellers/{seller}/payout-holds/{id} {'reason':'<r>'}
        PUT /v1/payout-holds/{id} {'reason':'<r>'}
        PUT /v1/payout-runs/{id} {'currency':'USD','gateway':'<gateway-1>'}
        PUT /v1/payout-schedules/{id} {'currency':'USD','every_s':60,'gateway':'<gateway-1>'}
        PUT /v1/tax-remittances/{id} {'currency':'USD','amount':1}
        PUT /v1/webhooks/{id} {'url':'http://shop/a'}
        PUT /v1/gateways/{name} {'url':'https://other','key':'k','webhook_secret':'whsec_AAAAAAAA'}
        POST /v1/reconciliation/breaks/{id}/resolve {'resolution':'write_off','note':'<n>'}
        """;

    /** Addresses, secrets and names that another system or an earlier call has chosen. An operator can't give them a prefix. */
    private static final List<String> TAKEN_AS_GIVEN = List.of(
            "POST /v1/cluster/init archive_url",
            "POST /v1/restore/fail ids",
            "POST /v1/restore/gateways names",
            "POST /v1/restore/holds references",
            "POST /v1/restore/payouts old_keys",
            "POST /v1/restore/pending references",
            "POST /v1/restore/promote old_keys",
            "POST /v1/stuck-calls/settle gateway_operation",
            "POST /v1/stuck-calls/settle reference",
            "PUT /v1/cluster/archive url",
            "PUT /v1/cluster/archive/keep-local spare_url",
            "PUT /v1/gateway/webhook-secret secret",
            "PUT /v1/gateways/{name} key",
            "PUT /v1/gateways/{name} url",
            "PUT /v1/gateways/{name} webhook_secret",
            "PUT /v1/webhooks/{id} secret",
            "PUT /v1/webhooks/{id} url");

    private final ApiWorld api = new ApiWorld();
    private final StringBuilder replicated = new StringBuilder();

    @BeforeEach
    void listen() {
        api.world.wires().censorWith((_, _, packet) -> {
            replicated.append(
                    new String(Censor.without(packet, message -> message.type() != Message.Type.PEER), ISO_8859_1));
            return packet;
        });
    }

    @Test
    void anUndeclaredTextIsRefusedAtEveryRoute() {
        for (Route route : writes()) {
            String call = nameOf(route);
            List<String> calls = new ArrayList<>(List.of(call + "?wait=CARD"));
            placeholdersOf(route)
                    .filter(name -> !route.texts().contains(name))
                    .forEach(name -> calls.add(call.replace('{' + name + '}', CARD)));
            if (!route.texts().contains(Route.WHOLE_BODY)) {
                calls.addAll(List.of(call + " {'new':[{'deep':'paid with CARD'}]}", call + " {'new':{'CARD':1}}"));
            }
            if (route.access() != Route.Access.GATEWAY) {
                assertThat(calls)
                        .allSatisfy(each -> assertThat(new String(send(each).body(), UTF_8))
                                .contains("looks like a card number")
                                .doesNotContain(CARD));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'name':'LONG'}", "{'LONG':1}", "{'new':['LONG']}"})
    void aLongOneIsRefusedBeforeItIsSearched(String body) {
        assertThat(new String(
                        send("POST /v1/keys " + body.replace("LONG", "id-CARD,".repeat(13)))
                                .body(),
                        UTF_8))
                .contains("is far too long");
    }

    @Test
    void aDeclaredOneReachesNoLog() {
        api.takes(valid(samples().findFirst().orElseThrow()).replace("{id}", "c?wait=5&until=authorized"));
        for (Route route : writes()) {
            for (String call : samplesOf(route)) {
                List<String> calls = new ArrayList<>();
                placeholdersOf(route).forEach(name -> calls.add(valid(call).replace('{' + name + '}', CARD)));
                SLOT.matcher(call)
                        .results()
                        .forEach(slot ->
                                calls.add(valid(call.substring(0, slot.start()) + CARD + call.substring(slot.end()))));
                assertThat(calls).allSatisfy(each -> {
                    assertThat(send(each).status()).isIn(404, 409, 422);
                    assertThat(replicated).doesNotContain(CARD);
                });
            }
        }
    }

    @Test
    void theSamplesWouldReachIt() {
        api.takes(valid(samples().findFirst().orElseThrow()).replace("{id}", "c?wait=5&until=authorized"));
        assertThat(samples().filter(call -> !call.contains("/breaks/") && !call.contains("/gateways/")))
                .allSatisfy(call -> {
                    send(valid(call).replace("{id}", "id-CARD"));
                    assertThat(replicated).contains(CARD);
                });
    }

    @Test
    void everyDeclaredFieldHasASampleOrIsTakenAsGiven() {
        JsonNode document = api.world.client().get("/openapi.json");
        Set<String> untried = new TreeSet<>();
        for (Route route : writes()) {
            JsonNode body = document.path("paths")
                    .path(route.path())
                    .path(route.method().toLowerCase(Locale.ROOT))
                    .at("/requestBody/content/application~1json/schema");
            String tried = String.join("", samplesOf(route));
            forEachText(document, body, List.of(), (field, innermost) -> {
                boolean isDeclared = route.texts().contains(Route.WHOLE_BODY)
                        || route.texts().contains(field);
                if (isDeclared
                        && !Pattern.compile("'" + innermost + "':\\{?'[^']*<")
                                .matcher(tried)
                                .find()) {
                    untried.add(nameOf(route) + ' ' + innermost);
                }
            });
        }
        assertThat(untried).containsExactlyElementsOf(TAKEN_AS_GIVEN);
    }

    @Test
    void norDoesAHeader() {
        api.takes(valid(samples().findFirst().orElseThrow()).replace("{id}", "c?wait=5&until=authorized"));
        for (String header : List.of("tpay-actor", "tpay-request-id", "tpay-era", "user-agent", "idempotency-key")) {
            for (Route route : writes()) {
                for (String call : samplesOf(route)) {
                    send(valid(call), header, CARD);
                    assertThat(replicated).as("%s in %s", header, call).doesNotContain(CARD);
                }
            }
        }
    }

    /** Gives each string of a schema that has no fixed values: the body's field that holds it, and its own name. */
    private static void forEachText(
            JsonNode document, JsonNode given, List<String> names, BiConsumer<String, String> action) {
        JsonNode schema =
                given.has("$ref") ? document.at(given.path("$ref").asString().substring(1)) : given;
        if (schema.path("type").toString().contains("string") && !schema.has("enum")) {
            action.accept(names.getFirst(), names.getLast());
        }
        schema.path("properties")
                .forEachEntry((name, field) -> forEachText(
                        document,
                        field,
                        Stream.concat(names.stream(), Stream.of(name)).toList(),
                        action));
        Stream.concat(
                        Stream.of("items", "additionalProperties").map(schema::path),
                        Stream.of("oneOf", "anyOf", "allOf")
                                .flatMap(key -> schema.path(key).valueStream()))
                .filter(JsonNode::isObject)
                .forEach(inner -> forEachText(document, inner, names, action));
    }

    private List<Route> writes() {
        return api.world.machine("n0").routes().stream()
                .filter(route -> !route.method().equals("GET"))
                .toList();
    }

    private static String nameOf(Route route) {
        return route.method() + ' ' + route.path();
    }

    private static Stream<String> placeholdersOf(Route route) {
        return PLACEHOLDER.matcher(route.path()).results().map(each -> each.group(1));
    }

    private static Stream<String> samples() {
        return SAMPLES.lines();
    }

    private static List<String> samplesOf(Route route) {
        List<String> own =
                samples().filter(call -> call.startsWith(nameOf(route) + ' ')).toList();
        return own.isEmpty() ? List.of(nameOf(route)) : own;
    }

    private static String valid(String sample) {
        return SLOT.matcher(sample).replaceAll("$1");
    }

    private Response send(String call) {
        return send(call, "accept", "application/json");
    }

    private Response send(String call, String header, String value) {
        String[] words = call.replace("CARD", CARD).replace('\'', '"').split(" ", 3);
        String target = PLACEHOLDER
                .matcher(words[1].replace("breaks/{id}", "breaks/b1-1").replace("{number}", "2"))
                .replaceAll("c");
        String version = Long.toString(api.world.placement().orElseThrow().version());
        Headers headers = Headers.of(
                "authorization", "Bearer " + Client.ADMIN_KEY, "tpay-settings-version", version, header, value);
        byte[] body = (words.length > 2 ? words[2] : "").getBytes(UTF_8);
        List<Response> answers = new ArrayList<>();
        replicated.setLength(0);
        api.world.machine("n0").handle(new Request(words[0], target, headers, body), answers::add);
        assertThat(api.time.passUntil(() -> !answers.isEmpty(), 20_000))
                .as(call)
                .isTrue();
        api.time.passMs(100);
        return answers.getFirst();
    }
}
