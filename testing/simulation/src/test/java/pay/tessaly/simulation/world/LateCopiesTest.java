package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Copies of one change to the cluster that arrive late, and different changes that arrive together. */
class LateCopiesTest {
    private static final String OPPOSITES = """
            POST /v1/intake/payouts/resume              | POST /v1/intake/payouts/pause
            POST /v1/intake/checkouts/pause             | POST /v1/intake/checkouts/resume
            PUT /v1/webhooks/w {'url':'http://shop/a'}  | DELETE /v1/webhooks/w
            PUT /v1/webhooks/w {'url':'http://shop/a'}  | PUT /v1/webhooks/w {'url':'http://shop/b'}
            DELETE /v1/webhooks/w                       | PUT /v1/webhooks/w {'url':'http://shop/b'}
            PUT /v1/cluster/nodes/n3/drain              | DELETE /v1/cluster/nodes/n3/drain
            DELETE /v1/cluster/nodes/n3/drain           | PUT /v1/cluster/nodes/n3/drain
            DELETE /v1/cluster/leader-zone              | PUT /v1/cluster/leader-zone {'zone':'zone0'}
            DELETE /v1/cluster/checkout-shards          | PUT /v1/cluster/checkout-shards {'count':1}
            PUT /v1/gateway/webhook-secret {'secret':'whsec_AAAAAAAA'} | PUT /v1/gateway/webhook-secret {'secret':'whsec_BBBBBBBB'}
            """;
    private static final String KEY = "Bearer " + Client.ADMIN_KEY;
    private static final String HOOK = "PUT /v1/webhooks/w {'url':'http://shop/a'}";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(4, 2).withShards(1, 1));

    @BeforeEach
    void found() {
        world.found();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/sellers/s/payout-holds/h", "/v1/payout-holds/h"})
    void aCopyOfAReleaseThatFoundNoHoldReleasesNoLaterOne(String hold) {
        assertThat(answer(sendPlain("n0", "DELETE " + hold)).status()).isEqualTo(404);
        json(answer(send("n0", "PUT " + hold + " {'reason':'papers'}", "two")));
        var placed = world.client().get(hold);

        assertThat(answer(sendPlain("n1", "DELETE " + hold)).status()).isEqualTo(428);

        assertThat(world.client().get(hold)).isEqualTo(placed);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/sellers/s/payout-holds/h", "/v1/payout-holds/h"})
    void norDoesTheOnlyCopyOfAReleaseThatWasGivenUp(String hold) {
        assertThat(answer(send("n0", "DELETE " + hold, "one", "0")).status()).isEqualTo(404);
        json(answer(send("n0", "PUT " + hold + " {'reason':'papers'}", "two")));

        String offered = versionOffered(answer(send("n1", "DELETE " + hold, "late", "0")));

        assertThat(world.client().get(hold).path("status").asString()).isEqualTo("active");
        assertThat(json(answer(send("n1", "DELETE " + hold, "late", offered)))
                        .path("status")
                        .asString())
                .isEqualTo("released");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = OPPOSITES)
    void aCopyThatTheNetworkHeldUpUndoesNoLaterCall(String first, String later) {
        assertThat(answer(send("n0", first, "one")).status()).isEqualTo(200);
        assertThat(answer(send("n0", later, "two")).status()).isEqualTo(200);
        time.passMs(20_000);
        Placement before = placement();

        answer(send("n1", first, "one"));
        time.passMs(2000);

        assertThat(placement().settings()).isEqualTo(before.settings());
        assertThat(placement().member("n3")).isEqualTo(before.member("n3"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            POST /v1/intake/payouts/resume
            PUT /v1/payout-runs/r {'currency':'USD'}
            PUT /v1/checkouts/c/full-refunds/r {}
            """)
    void aNodeThatWakesRefusesTheWritesThatWaitedForIt(String call) {
        Runnable thaw = world.machine("n1").freeze();
        List<Response> answers = send("n1", call, "");
        time.passMs(5000);
        thaw.run();

        assertThat(answer(answers).status()).isEqualTo(503);
        time.passMs(3000);
        assertThat(answer(send("n1", call, "")).status()).isLessThan(500);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = OPPOSITES)
    void norDoesTheOnlyCopyOfACallThatWasGivenUp(String first, String later) {
        String seen = versionOffered(answer(send("n0", first, "one", "0")));
        assertThat(answer(send("n0", later, "")).status()).isEqualTo(200);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(20_000);
        Placement before = placement();

        String newer = versionOffered(answer(send("n1", first, "one", seen)));
        time.passMs(2000);
        assertThat(placement().settings()).isEqualTo(before.settings());
        assertThat(placement().member("n3")).isEqualTo(before.member("n3"));
        assertThat(answer(send("n1", first, "one", newer)).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "POST /v1/intake/payouts/resume, POST /v1/intake/payouts/pause",
        "DELETE /v1/cluster/nodes/n3/drain, PUT /v1/cluster/nodes/n3/drain"
    })
    void evenIfTheLaterCallChangedNothing(String first, String later) {
        answer(send("n0", later, ""));
        time.passMs(30_000);
        String seen = versionOffered(answer(send("n0", first, "one", "0")));
        assertThat(answer(send("n0", later, "")).status()).isEqualTo(200);
        assertThat(answer(send("n1", first, "one", seen)).status()).isEqualTo(412);
    }

    @Test
    void aCopyOfARetirementThatWasNotDueRetiresNothing() {
        String retire = "PUT /v1/gateways/gateway-1 {'state':'retired'}";
        json(answer(send("n0", retire, "")));
        json(answer(send("n0", retire, "one")));
        json(answer(send("n0", retire.replace("retired", "active"), "")));

        answer(send("n0", retire, "one"));
        assertThat(world.client().get("/v1/gateways/gateway-1").path("state").asString())
                .isEqualTo("active");
    }

    private static String versionOffered(Response refusal) {
        assertThat(refusal.status()).isEqualTo(412);
        return requireNonNull(refusal.headers().get("tpay-settings-version"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = OPPOSITES)
    void aLateCopyWithoutARequestIdUndoesNothing(String first, String later) {
        Response refusal = answer(sendPlain("n0", first));
        assertThat(refusal.status()).isEqualTo(428);
        Headers dated = Headers.of(
                "authorization",
                KEY,
                "tpay-settings-version",
                requireNonNull(refusal.headers().get("tpay-settings-version")));
        json(answer(send("n0", first, dated)));
        json(answer(send("n0", later, "")));
        time.passMs(20_000);
        Placement before = placement();

        assertThat(answer(sendPlain("n1", first)).status()).isEqualTo(428);
        assertThat(answer(send("n1", first, dated)).status()).isEqualTo(412);
        time.passMs(2000);

        assertThat(placement().settings()).isEqualTo(before.settings());
        assertThat(placement().member("n3")).isEqualTo(before.member("n3"));
    }

    @ParameterizedTest
    @CsvSource({"500, one, 200", "500, two, 409", "500, '', 409", "501, two, 200"})
    void aCaptureWithoutAnIdIsARepeatOnlyIfItCanBeNoSecondParcel(int amount, String secondId, int status) {
        answer(send(
                "n0",
                "PUT /v1/checkouts/c?wait=9&until=authorized {'shopper':'u','currency':'USD','payment_method':'tok','capture':'manual',"
                        + "'legs':[{'seller':'s','amount':1000}]}",
                ""));
        String capture = "POST /v1/checkouts/c/legs/s/capture?wait=9 {'amount':" + amount + '}';
        assertThat(answer(send("n0", capture, "one")).status()).isEqualTo(200);
        time.passMs(5000);

        assertThat(answer(send("n1", capture, secondId)).status()).isEqualTo(status);
    }

    @Test
    void twoCallsThatAddOneWebhookAreGivenItsOneSecret() {
        List<Response> one = send("n0", HOOK, "");
        List<Response> other = send("n1", HOOK, "");

        JsonNode first = json(answer(one));
        assertThat(json(answer(other))).isEqualTo(first);
        assertThat(json(answer(send("n2", HOOK, "")))).isEqualTo(first);
    }

    @Test
    void aRepeatIsAnsweredWithTheSecretThatIsSaved() {
        JsonNode first = json(answer(send("n0", HOOK, "one")));

        assertThat(json(answer(send("n1", HOOK, "one")))).isEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource({"one, read-only", "two, finance"})
    void twoCallsThatRaceForANameMakeOneKey(String otherId, String otherScope) {
        List<Response> one = send("n0", "POST /v1/keys {'name':'job','scope':'read-only'}", "one");
        List<Response> other = send("n1", "POST /v1/keys {'name':'job','scope':'" + otherScope + "'}", otherId);

        assertThat(List.of(answer(one).status(), answer(other).status())).containsExactlyInAnyOrder(200, 409);
        time.passMs(2000);
        assertThat(world.client().get("/v1/keys").get("keys")).hasSize(1);
    }

    @Test
    void aKeyThatAnotherNodeHasJustMadeIsRevoked() {
        for (int round = 0; round < 10; round++) {
            answer(send("n0", "POST /v1/keys {'name':'k" + round + "','scope':'finance'}", ""));

            assertThat(answer(send("n" + (1 + round % 3), "DELETE /v1/keys/k" + round, ""))
                            .status())
                    .isEqualTo(200);
        }
        assertThat(answer(send("n1", "DELETE /v1/keys/nobody", "")).status()).isEqualTo(404);
    }

    @Test
    void aPauseHoldsEverywhereOnceItIsAnswered() {
        world.machines().forEach(machine -> machine.delayLogWrites(20));
        for (int round = 0; round < 12; round++) {
            String node = "n" + round % 4;
            assertThat(answer(send(node, "POST /v1/intake/checkouts/pause", "")).status())
                    .isEqualTo(200);

            String order = "{'shopper':'u','currency':'USD','payment_method':'tok','legs':[{'seller':'s','amount':9}]}";
            assertThat(answer(send(node, "PUT /v1/checkouts/c" + round + ' ' + order, ""))
                            .status())
                    .isEqualTo(503);
            answer(send(node, "POST /v1/intake/checkouts/resume", ""));
            time.passMs(2000);
        }
    }

    private Placement placement() {
        return world.placement().orElseThrow();
    }

    private List<Response> sendPlain(String node, String call) {
        return send(node, call, Headers.of("authorization", KEY));
    }

    /**
     * It names the newest version, so only its request id can show that it is a copy.
     *
     * @param call a method, a target and perhaps a body
     */
    private List<Response> send(String node, String call, String id) {
        String newest = Long.toString(Integer.MAX_VALUE);
        return id.isEmpty()
                ? send(node, call, Headers.of("authorization", KEY, "tpay-settings-version", newest))
                : send(node, call, id, newest);
    }

    private List<Response> send(String node, String call, String id, String seenVersion) {
        return send(
                node,
                call,
                Headers.of("authorization", KEY, "tpay-request-id", id, "tpay-settings-version", seenVersion));
    }

    private List<Response> send(String node, String call, Headers headers) {
        String[] words = call.replace('\'', '"').split(" ", 3);
        List<Response> answers = new ArrayList<>();
        byte[] body = (words.length > 2 ? words[2] : "").getBytes(UTF_8);
        world.machine(node).handle(new Request(words[0], words[1], headers, body), answers::add);
        return answers;
    }

    private Response answer(List<Response> answers) {
        time.passUntil(() -> !answers.isEmpty(), 10_000);
        return answers.getFirst();
    }

    private static JsonNode json(Response answer) {
        assertThat(answer.status()).isEqualTo(200);
        return JsonMapper.shared().readTree(answer.body());
    }
}
