package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.http.Response;

/** A cluster of 0.6 has no accounts, and knows a gateway by what that release put on record. */
class BindingUpgradeTest extends AccountWorld {
    private String feed = "";

    BindingUpgradeTest() {
        super(FeatureLevel.V0_6);
    }

    /** Its nodes don't watch the gateway until they are upgraded, so the record is written here. */
    private void foundAndSell(String recorded) {
        world.found();
        order("c", PLAIN);
        time.passMs(5000);
        feed = world.gateway().settlements();
        List<String> row = List.of(feed.lines().toList().get(1).split(",", -1));
        Map<String, String> record =
                Map.of("mark", row.get(1), "first-reference", "1 " + row.get(3), "answered-at", "gateway-0");
        for (String name : recorded.split(" ", -1)) {
            configure("gateway-" + name + "/0", record.getOrDefault(name, ""));
        }
    }

    private void configure(String name, String value) {
        Reactor reactor = world.anyMachine().node().reactors().getFirst();
        var command = new DirectoryCommand.Configure(time.random().nextLong(), name, value);
        reactor.loop().execute(() -> reactor.router().write(Shard.DIRECTORY_ID, command, _ -> {}));
        time.passMs(2000);
    }

    private void upgradeAll() {
        world.watchGateway();
        restartAllAfter(() -> world.machines().forEach(Machine::upgrade));
    }

    private FeatureLevel level() {
        return world.placement().orElseThrow().featureLevel();
    }

    @Test
    void theLevelWaitsForTheAdapter() {
        foundAndSell("mark first-reference");
        world.gateway().state("{\"withheld\": true}");

        upgradeAll();

        assertUnready("serves no profile");
        assertThat(world.placement().orElseThrow().level().required()).isEqualTo(FeatureLevel.V0_6);
        assertThat(world.client()
                        .get("/v1/cluster")
                        .path("upgrade_awaits_gateways")
                        .toString())
                .isEqualTo("[\"gateway-1\"]");

        world.gateway().state("{\"withheld\": false}");
        time.passMs(10_000);
        assertThat(world.isReady()).isTrue();
        assertThat(level()).isEqualTo(FeatureLevel.LATEST);
    }

    @Test
    void anAdapterThatComesLateWithAnotherAccountMakesNoNodeReady() {
        foundAndSell("mark first-reference");
        world.gateway().state("{\"withheld\": true}");
        upgradeAll();

        world.gateway().state("{\"withheld\": false, \"account\": \"wrong\"}");
        world.gateway().intercept(request -> DoubtWorld.pageOf(feed.replace("op_", "other_"), request));
        time.passMs(20_000);

        assertUnready("has another settlement feed");
    }

    @Test
    void aStatedRateHoldsBeforeTheLevelRises() {
        world.gateway().state("{\"rate\": 6}");
        found();

        assertKeepsToSixCallsASecond();
        assertThat(level()).isEqualTo(FeatureLevel.V0_6);
    }

    @Test
    void anUpgradeInAnOutageIsReadyAndBindsLater() {
        foundAndSell("mark first-reference");
        world.gateway().intercept(_ -> Response.NO_ANSWER);

        upgradeAll();

        assertThat(world.isReady()).isTrue();
        assertThat(level()).isEqualTo(FeatureLevel.V0_6);
        world.gateway().intercept(_ -> null);
        time.passMs(10_000);
        assertThat(level()).isEqualTo(FeatureLevel.LATEST);
    }

    @ParameterizedTest
    @CsvSource({
        "mark first-reference, op_, other_, has another settlement feed",
        "mark first-reference, :c:, :x:, has another settlement feed",
        "mark, :c:, :x:, doesn't show the capture",
        "answered-at, op_, other_, doesn't show the capture"
    })
    void anotherAccountIsNotBound(String recorded, String own, String others, String why) {
        foundAndSell(recorded);
        String right = world.gateway().account();
        setAccount(world.gateway(), "wrong");
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/operations/")
                        ? DoubtWorld.json(404, "{}")
                        : DoubtWorld.pageOf(feed.replace(own, others), request));

        upgradeAll();

        assertUnready(why);
        assertThat(level()).isEqualTo(FeatureLevel.V0_6);
        assertThat(text("/v1/gateways/gateway-1", "account")).isEmpty();

        setAccount(world.gateway(), right);
        world.gateway().intercept(_ -> null);
        time.passMs(10_000);
        assertThat(text("/v1/gateways/gateway-1", "account")).isEqualTo(right);
        assertThat(world.isReady()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                PLAIN + ", \"capture\": \"manual\"",
                "\"payment_method\": \"tok_3ds\", \"three_d_secure\": {\"return_url\": \"https://shop.example/\"}"
            })
    void whereNothingHasSettledItMustShowAnOpenHold(String fields) {
        world.found();
        configure("gateway-answered-at/0", "gateway-0");
        order("c", fields);
        time.passMs(120_000);
        world.gateway().intercept(request -> DoubtWorld.isWrite(request) ? Response.NO_ANSWER : null);
        IntStream.range(0, 12).forEach(number -> order("unanswered" + number, fields));
        world.machines().forEach(Machine::kill);
        world.gateway()
                .intercept(
                        request -> request.target().startsWith("/v1/operations/") ? DoubtWorld.json(404, "{}") : null);

        upgradeAll();

        assertUnready("doesn't show the authorization");
        world.gateway().intercept(_ -> null);
        assertThat(time.passUntil(world::isReady, 5000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whereNothingIsOnRecordAnOpenPayoutIsLeftToAnOperator(boolean closesKeys) {
        world.found();
        configure("gateway-answered-at/0", "gateway-0");
        world.client().await("PUT", "/v1/sellers/s/adjustments/a", """
                {"currency": "USD", "amount": 500, "debit": "platform:adjustments", "credit": "seller:s:payable", "reason": "r"}""");
        world.gateway().intercept(request -> DoubtWorld.isWrite(request) ? Response.NO_ANSWER : null);
        world.client().await("PUT", "/v1/sellers/s/payouts/p", "{\"currency\": \"USD\", \"amount\": 500}");
        time.passMs(1000);
        world.machines().forEach(Machine::kill);
        world.gateway().intercept(_ -> null);
        world.gateway().state("{\"account\": \"other\", \"closes_keys\": " + closesKeys + '}');

        upgradeAll();
        time.passMs(70_000);

        assertThat(world.gateway().operations()).isEmpty();
        assertThat(world.client().get("/v1/stuck-transfers").findValuesAsString("cause"))
                .containsExactly("needs_operator");
        assertThat(order("c", PLAIN).isSuccess()).isTrue();
    }

    @Test
    void whereNothingHasSettledTheAddressMustBeTheSame() {
        world.found();
        configure("gateway-answered-at/0", "elsewhere");

        upgradeAll();

        assertUnready("have it answer at elsewhere");
    }
}
