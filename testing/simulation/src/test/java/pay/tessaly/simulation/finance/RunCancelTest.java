package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class RunCancelTest {
    private static final String HOLD = "/v1/payout-holds/stop";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(5, 0).withReplicas(3, 5).withShards(1, 6));

    @BeforeEach
    void sell() {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        String legs = IntStream.range(0, 50)
                .mapToObj(seller -> "{'seller': 's" + seller + "', 'amount': 900}")
                .collect(Collectors.joining(","));
        call(
                "PUT",
                "/v1/checkouts/c?wait=9",
                "{'shopper': 'u', 'currency': 'USD', 'payment_method': 'tok', 'legs': [" + legs + "]}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PUT  | /v1/payout-holds/stop%d  | {'reason': 'r'} | DELETE | /v1/payout-holds/stop%d
            POST | /v1/intake/payouts/pause | ""              | POST   | /v1/intake/payouts/resume
            """)
    void nothingThatFollowsAnAnsweredCancelOvertakesIt(
            String stop, String stopAt, String body, String go, String goAt) {
        for (int round = 0; round < 10; round++) {
            call(stop, stopAt.formatted(round), body);
            time.passMs(1500);
            call("PUT", "/v1/payout-runs/r" + round, "{'currency': 'USD'}");
            time.passMs(round * 37);
            call("POST", "/v1/payout-runs/r" + round + "/cancel", "");
            call(go, goAt.formatted(round), "");
            time.passMs(3000);
            assertThat(payouts()).isZero();
            assertThat(world.client()
                            .get("/v1/payout-runs/r" + round)
                            .path("status")
                            .asString())
                    .isEqualTo("canceled");
        }
    }

    @Test
    void aShardThatIsOutOfReachKeepsACancelFromNoOther() {
        call("PUT", HOLD, "{'reason': 'r'}");
        List<Shard> ledgers = world.placement().orElseThrow().shards(ShardKinds.LEDGER);
        List<Machine> down = ledgers.stream()
                .map(this::hostsOf)
                .map(hosts -> hosts.subList(0, 2))
                .filter(two -> !hostsOf(ledgers.getFirst()).containsAll(two))
                .findFirst()
                .orElseThrow();
        Machine up = world.machines().stream()
                .filter(each -> !down.contains(each))
                .findFirst()
                .orElseThrow();
        down.forEach(Machine::kill);
        time.passMs(4000);

        call("PUT", "/v1/payout-runs/r", "{'currency': 'USD'}");
        time.passMs(3000);
        assertThat(statusAt(up, "POST", "/v1/payout-runs/r/cancel")).isEqualTo(504);
        assertThat(statusAt(up, "DELETE", HOLD)).isEqualTo(504);
        time.passMs(5000);
        down.forEach(Machine::start);
        call("DELETE", HOLD, "");
        time.passMs(5000);

        assertThat(payouts()).isZero();
        assertThat(world.client().get("/v1/payout-runs/r").path("status").asString())
                .isEqualTo("canceled");
    }

    private List<Machine> hostsOf(Shard shard) {
        return shard.assignments().stream()
                .map(assignment -> world.machine(assignment.node()))
                .toList();
    }

    private int statusAt(Machine machine, String method, String target) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(machine, method, target, "", replies::add);
        time.passUntil(() -> !replies.isEmpty(), 11_000);
        return replies.getFirst().status();
    }

    private long payouts() {
        return world.gateway().operations().stream()
                .filter(each -> each.payout() != null)
                .count();
    }

    private void call(String method, String target, String json) {
        Reply reply = world.client().await(method, target, json.replace('\'', '"'));
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
    }
}
