package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** A cluster that was founded with one gateway is given another, and the first is retired. */
class GatewayResourceTest {
    private static final String OWN_SECRET = "whsec_YW5vdGhlci1zZWNyZXQ=";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(2, 2).withKeyTtlMs(86_400_000));

    @BeforeEach
    void addOne() {
        world.addSpareGateway();
        world.addSpareGateway();
        world.found();
        assertThat(put("/v1/gateways/b", CardGateway.resourceOf(1)).text("state"))
                .isEqualTo("active");
    }

    private Reply put(String path, String json) {
        return world.client().await("PUT", path, json.replace('\'', '"'));
    }

    private static String order(String fields) {
        return "{'shopper':'u','currency':'USD','legs':[{'seller':'s','amount':1000}]," + fields + '}';
    }

    /** @param methods each a gateway, a space and a token */
    private static String methods(String... methods) {
        return Stream.of(methods)
                .map(each -> "{'gateway':'" + each.replace(" ", "','token':'") + "'}")
                .collect(Collectors.joining(",", "'payment_methods':[", "]"));
    }

    private JsonNode sell(String id, String fields) {
        assertThat(put("/v1/checkouts/" + id, order(fields)).isSuccess()).isTrue();
        time.passMs(3000);
        return checkout(id);
    }

    private JsonNode checkout(String id) {
        return world.client().get("/v1/checkouts/" + id);
    }

    private static String whereabouts(JsonNode checkout) {
        return checkout.path("status").asString() + " at "
                + checkout.path("gateway").asString();
    }

    private List<OperationType> madeAt(int place) {
        return world.gateways().get(place).operations().stream()
                .map(OperationRecord::type)
                .toList();
    }

    private void setWeather(int place, String json) {
        world.gateways().get(place).setWeather(Weather.parse(json.replace('\'', '"')));
    }

    private Reply once(String path, String json) {
        List<Reply> replies = new ArrayList<>();
        world.client().call("PUT", path, json.replace('\'', '"'), replies::add);
        assertThat(time.passUntil(() -> !replies.isEmpty(), 30_000)).isTrue();
        return replies.getFirst();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        /v1/gateways/c | {'url':'https://gateway-2'} | key is missing
        /v1/gateways/b | {'url':'http://gateway-1'} | plain text
        /v1/gateways/b | {'url':'ftp://gateway-1'} | url
        /v1/gateways/b | {'key':''} | printable
        /v1/gateways/b | {'webhook_secret':'x'} | whsec_
        /v1/gateways/b | {'state':'off'} | active, draining or retired
        /v1/gateways/b | {'key_ttl_s':39} | at least 40
        /v1/gateways/b | {'profile':{'closes_keys':true}} | held_up_ms
        /v1/gateways/b | {'rate':-1} | rate
        /v1/sellers/s/payouts/p | {'currency':'USD','amount':1,'gateway':'c'} | not the name
        /v1/payout-runs/r | {'currency':'USD','gateway':'c'} | not the name
        """)
    void badInputIsNamed(String path, String body, String cause) {
        Reply reply = put(path, body);
        assertThat(reply.status()).isEqualTo(422);
        assertThat(reply.text("detail")).contains(cause);
    }

    @Test
    void anOrderNamesEachKnownGatewayOnceAndKeepsItsMethods() {
        for (String wrong : List.of(
                methods("c t"),
                methods("b t", "b u"),
                methods(),
                methods("b t") + ",'payment_method':'t'",
                methods("b 4242424242424242"))) {
            assertThat(put("/v1/checkouts/x", order(wrong)).status()).as(wrong).isEqualTo(422);
        }
        assertThat(sell("x", methods("b t", "gateway-1 u"))
                        .at("/payment_methods/1/token")
                        .asString())
                .isEqualTo("u");
        assertThat(put("/v1/checkouts/x", order(methods("gateway-1 u", "b t"))).text("code"))
                .isEqualTo("id_reused");
        assertThat(madeAt(0)).isEmpty();
    }

    @Test
    void secretsAreStoredEncrypted() {
        assertThat(world.placement().orElseThrow().settings().get("gateway/1")
                        + world.client().get("/v1/gateways"))
                .contains("https://gateway-1")
                .doesNotContain(CardGateway.KEY, "whsec_");
    }

    @Test
    void aGatewayKeepsItsAccountAndAnAccountItsName() {
        sell("held", methods("b t") + ",'capture':'manual'");
        assertThat(put("/v1/gateways/b", CardGateway.resourceOf(2)).text("code"))
                .isEqualTo("other_account");
        world.client().await("POST", "/v1/checkouts/held/capture?wait=2", "");
        time.passMs(5000);
        assertThat(put("/v1/gateways/b", CardGateway.resourceOf(2)).text("code"))
                .isEqualTo("other_account");
        assertThat(put("/v1/gateways/c", CardGateway.resourceOf(1)).text("code"))
                .isEqualTo("same_account");
        assertThat(put("/v1/gateways/c", CardGateway.resourceOf(1).replace("//gateway-1", "//gateway-1:8443"))
                        .text("code"))
                .isEqualTo("same_account");
        assertThat(put("/v1/gateways/b", "{'key':'wrong'}").text("detail")).contains("refused");
    }

    @Test
    void oneOfTheFlagTakesANameAndKeepsItsCheckouts() {
        assertThat(whereabouts(sell("old", "'payment_method':'t'"))).isEqualTo("completed at gateway-1");
        assertThat(put("/v1/gateways/a", CardGateway.resourceOf(0)).number("number"))
                .isEqualTo(1);
        assertThat(whereabouts(checkout("old"))).isEqualTo("completed at a");
    }

    @Test
    void oneWithAWrongKeyIsPassedOverUntilThatIsMended() {
        String wrongKey = CardGateway.resourceOf(2).replace(CardGateway.KEY, "wrong");
        assertThat(put("/v1/gateways/c", wrongKey).status()).isEqualTo(422);
        setWeather(2, "{'silent':true}");
        assertThat(put("/v1/gateways/c", wrongKey).status()).isEqualTo(200);
        setWeather(2, "{}");
        time.passMs(5000);
        assertThat(world.isReady()).isTrue();
        assertThat(world.client().get("/v1/gateways/c").path("problem").asString())
                .contains("refuses its key");
        assertThat(whereabouts(sell("x", methods("c t", "b t")))).isEqualTo("completed at b");

        put("/v1/gateways/c", CardGateway.resourceOf(2));
        time.passMs(5000);
        assertThat(whereabouts(sell("y", methods("c t", "b t")))).isEqualTo("completed at c");
    }

    @Test
    void aParkedHoldKeepsItsGatewayFromRetiringAndARetiredOnePaysNothing() {
        sell("held", "'payment_method':'t','capture':'manual'");
        assertThat(put("/v1/gateways/gateway-1", "{'state':'retired'}").text("detail"))
                .contains("held is still open");
        put("/v1/gateways/gateway-1", "{'state':'draining'}");
        assertThat(once("/v1/checkouts/plain", order("'payment_method':'t'")).status())
                .isEqualTo(503);
        assertThat(whereabouts(sell("both", methods("gateway-1 t", "b t")))).isEqualTo("completed at b");
        world.client().await("POST", "/v1/checkouts/held/capture?wait=2", "");

        assertThat(put("/v1/gateways/gateway-1", "{'state':'retired'}").text("state"))
                .isEqualTo("retired");
        assertThat(world.client()
                        .get("/v1/payout-run-preview?currency=USD")
                        .path("available")
                        .asLong())
                .isEqualTo(1000);
        assertThat(put("/v1/payout-runs/r", "{'currency':'USD','gateway':'gateway-1'}")
                        .text("code"))
                .isEqualTo("gateway_retired");
        String refund = "{'seller':'s','amount':10}";
        assertThat(put("/v1/checkouts/held/refunds/r", refund).text("code")).isEqualTo("gateway_retired");
        assertThat(put("/v1/sellers/s/payouts/p", "{'currency':'USD','amount':5,'gateway':'gateway-1'}")
                        .text("code"))
                .isEqualTo("gateway_retired");
        assertThat(put("/v1/sellers/s/payouts/p", "{'currency':'USD','amount':5}")
                        .text("gateway"))
                .isEqualTo("b");

        put("/v1/gateways/gateway-1", "{'state':'draining'}");
        assertThat(put("/v1/checkouts/held/refunds/r?wait=2", refund).text("status"))
                .isEqualTo("succeeded");
    }

    @Test
    void aRetiredOnesChargebackIsBookedAndItsClosedAccountStopsNothing() {
        sell("x", methods("b t"));
        put("/v1/gateways/b", "{'state':'retired','webhook_secret':'" + OWN_SECRET + "'}");
        String capture = world.gateways().get(1).operations().getLast().id();
        assertThat(world.gateways()
                        .get(1)
                        .control("POST", "/sim/chargebacks", "{\"operation\": \"" + capture + "\"}")
                        .status())
                .isEqualTo(200);
        time.passMs(30_000);
        assertThat(checkout("x").path("charged_back").asLong()).isEqualTo(1000);

        world.gateways().get(1).intercept(_ -> new Response(401, Headers.NONE, new byte[0]));
        sell("y", "'payment_method':'t'");
        time.passMs(60_000);
        JsonNode status = world.client().get("/v1/reconciliation");
        assertThat(status.path("reconciled").asBoolean()).as("%s", status).isTrue();
    }

    @Test
    void oneThatATrailingArchiveLacksIsAddedAgainAfterThePromotion() {
        Enabling.atOnce(world);
        world.client().await("PUT", Enabling.PATH, Enabling.waiting(false));
        time.passMs(15_000);
        Runnable mend = world.store().cutOff(_ -> true);
        put("/v1/gateways/c", CardGateway.resourceOf(2));
        assertThat(whereabouts(sell("x", methods("c t")))).isEqualTo("completed at c");
        world.machines().forEach(Machine::destroy);
        mend.run();
        ArchiveOperator operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(world.client().await("GET", "/v1/gateways/c", "").status()).isEqualTo(404);

        assertThat(put("/v1/gateways/c", CardGateway.resourceOf(2)).text("code"))
                .isEqualTo("not_promoted");
        new RestoreSteps(world).promote();
        assertThat(put("/v1/gateways/c", CardGateway.resourceOf(2)).status()).isEqualTo(200);
        new RestoreSteps(world).nameGateways("gateway-1", "b", "c");
        sell("x", methods("c t"));
        time.passMs(120_000);
        assertThat(whereabouts(checkout("x"))).isEqualTo("completed at c");
        assertThat(madeAt(2)).containsExactly(OperationType.AUTHORIZATION, OperationType.CAPTURE);
    }

    @Test
    void noGatewaysSecretSignsForAnothersPayment() {
        put("/v1/gateways/b", "{'webhook_secret':'" + OWN_SECRET + "'}");
        List<String> references = new ArrayList<>();
        world.gateways()
                .get(1)
                .onCall((_, request) -> references.add(request.headers().get("idempotency-key")));
        sell("x", methods("b tok_timeout"));
        String reference =
                references.stream().filter(Objects::nonNull).findFirst().orElseThrow();
        world.gateway()
                .callBack(
                        ("{'id':'e','type':'operation.updated','operation':{'id':'op_9','type':'authorization','status':'declined','amount':1000,'currency':'USD','reference':'"
                                        + reference + "'}}")
                                .replace('\'', '"'));
        time.passMs(15_000);
        assertThat(whereabouts(checkout("x"))).isEqualTo("completed at b");
    }

    @Test
    void aPayoutAndARunDrawOnTheGatewayThatTheyName() {
        sell("x", methods("b t"));
        sell("y", methods("gateway-1 t"));
        assertThat(put("/v1/sellers/s/payouts/p", "{'currency':'USD','amount':900,'gateway':'b'}")
                        .text("gateway"))
                .isEqualTo("b");
        assertThat(put("/v1/sellers/s/payouts/p", "{'currency':'USD','amount':900,'gateway':'gateway-1'}")
                        .text("code"))
                .isEqualTo("id_reused");
        assertThat(put("/v1/payout-runs/r", "{'currency':'USD','gateway':'b'}").text("gateway"))
                .isEqualTo("b");
        time.passMs(10_000);
        assertThat(madeAt(0)).doesNotContain(OperationType.PAYOUT);
        assertThat(madeAt(1)).filteredOn(OperationType.PAYOUT::equals).hasSize(2);
    }

    @Test
    void aScheduleAndTheRetirementOfItsGatewayExcludeEachOther() {
        String daily = "{'currency':'USD','every_s':86400,'gateway':'b'}";
        put("/v1/payout-schedules/daily", daily);
        assertThat(put("/v1/gateways/b", "{'state':'retired'}").text("detail")).contains("schedule daily");
        world.client().await("DELETE", "/v1/payout-schedules/daily", "");
        put("/v1/payout-holds/all", "{'reason':'r'}");
        sell("x", methods("b t"));
        put("/v1/payout-runs/r", "{'currency':'USD','gateway':'b'}");

        assertThat(put("/v1/gateways/b", "{'state':'retired'}").status()).isEqualTo(200);
        assertThat(put("/v1/payout-schedules/next", daily).text("code")).isEqualTo("gateway_retired");
        assertThat(world.client()
                        .get("/v1/payout-runs/r")
                        .path("gateway_retired")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void aBreakIsFoundWhileAnotherFeedIsDownAndCountsAtItsOwnGateway() {
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/settlements")
                        ? new Response(503, Headers.NONE, new byte[0])
                        : null);
        sell("waits", methods("gateway-1 t"));
        sell("plain", methods("b t"));
        time.passMs(120_000);
        world.gateways().get(1).control("POST", "/sim/breaks", "{\"kinds\": [\"left_out\"]}");
        sell("left-out", methods("b t"));
        time.passMs(30_000);

        JsonNode breaks = world.client().get("/v1/reconciliation/breaks");
        assertThat(breaks.findValuesAsString("checkout")).containsExactly("left-out");
        assertThat(Stream.of("gateway-1:", "b:", "")
                        .map(name -> world.client().get("/v1/accounts/gateway:" + name + "clearing?currency=USD"))
                        .map(account -> account.path("debits") + " - " + account.path("credits")))
                .containsExactly("1000 - 0", "2000 - 1000", "3000 - 1000");
        assertThat(world.client()
                        .get("/v1/ledger-summary?from=1970-01-01&to=2200-01-01")
                        .findValuesAsString("net"))
                .containsExactly("1000", "1000");
        assertThat(world.client().get("/v1/journal").findValuesAsString("gateway"))
                .containsExactly("gateway-1", "b", "b", "b");
    }

    @Test
    void anAuthorizationInDoubtFailsOverButNeitherADeclineNorAChallengeDoes() {
        assertThat(whereabouts(sell("declined", methods("b tok_decline", "gateway-1 t"))))
                .isEqualTo("compensated at b");
        sell(
                "challenged",
                methods("b tok_3ds", "gateway-1 t") + ",'three_d_secure':{'return_url':'https://shop.test'}");

        setWeather(1, "{'drop_response':1,'lose_callback':1}");
        sell("doubted", methods("b t", "gateway-1 t"));
        time.passMs(2000);
        assertThat(put("/v1/checkouts/new", order(methods("b t", "gateway-1 t")))
                        .text("gateway"))
                .isEqualTo("gateway-1");
        assertThat(once("/v1/checkouts/only", order(methods("b t"))).status()).isEqualTo(503);
        assertThat(whereabouts(checkout("doubted"))).isEqualTo("completed at gateway-1");
        time.passMs(300_000);
        assertThat(world.client()
                        .get("/v1/checkouts/doubted/timeline")
                        .at("/abandoned_gateways/0")
                        .asString())
                .isEqualTo("b");
        assertThat(whereabouts(checkout("challenged"))).isEqualTo("requires_action at b");

        setWeather(1, "{}");
        time.passMs(20_000);
        assertThat(madeAt(1))
                .endsWith(OperationType.AUTHORIZATION, OperationType.VOID)
                .doesNotContain(OperationType.CAPTURE);
        assertThat(whereabouts(sell("back", methods("b t", "gateway-1 t")))).isEqualTo("completed at b");
    }
}
