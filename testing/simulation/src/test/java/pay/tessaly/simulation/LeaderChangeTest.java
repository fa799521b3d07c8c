package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** How long clients wait when the leader of the only checkout shard changes at an awkward moment. */
class LeaderChangeTest {
    private static final int SHARD = 1;
    private static final String HOLD = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "capture": "manual", "legs": [{"seller": "s", "amount": 500}]}""";

    private Timeline time = new Timeline(0, null);
    private World world = new World(time, Shape.small(time));

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 10);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWaitAcrossAHandOverEndsOnTimeWithTheLatestState(long seed) {
        found(seed, 4, 1 << 20);
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 1000, \"p99\": 1001}}"));
        Machine leader = leader();
        List<Reply> replies = new ArrayList<>();
        for (Machine asked : world.machines()) {
            world.client().call(asked, "PUT", "/v1/checkouts/" + asked + "?wait=5", HOLD, replies::add);
        }

        time.passMs(200 + seed % 10 * 500);
        leader.node().leave();
        time.passMs(10_000);

        assertThat(leader()).isNotSameAs(leader);
        assertThat(replies).hasSize(4).allSatisfy(reply -> {
            assertThat(reply.body().path("status").asString()).isEqualTo("authorized");
            assertThat(tookMs(reply)).isBetween(4900L, 5500L);
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aHandOverToANodeThatCrashesIsSoonGivenUp(long seed) {
        found(seed, 3, 1 << 20);
        Machine leader = leader();
        Machine heir = heir();
        leader.node().leave();
        world.wires().setDistance((from, to) -> from == leader && to == heir ? 20 : 0);
        for (int waitedMs = 0; leader.inspect(SHARD).leasedForNewWork(); waitedMs++) {
            assertThat(waitedMs).isLessThan(1000);
            time.passMs(1);
        }

        heir.kill();

        assertThat(writeMs(leader)).isLessThan(450);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNodeThatHasJustCrashedIsHandedNothing(long seed) {
        found(seed, 3, 1 << 20);
        Machine leader = leader();
        writeMs(leader);
        heir().kill();
        time.passMs(20);

        leader.node().leave();
        time.passMs(200);

        assertThat(leader()).isNotSameAs(leader);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFollowerThatCopiesFromALostLeaderTurnsToTheNext(long seed) {
        found(seed, 3, 200);
        Machine leader = leader();
        Machine behind = heir();
        List<Message> fetches = new ArrayList<>();
        world.wires()
                .censorWith((from, to, packet) -> from == behind && to == leader
                        ? Censor.without(packet, each -> each.type() == Message.Type.FETCH && fetches.add(each))
                        : packet);
        Runnable cure = world.wires().add(new Wires.Trouble(Set.of(leader), Set.of(behind), 1, 0, false));
        for (int write = 0; write < 35; write++) {
            writeMs(leader);
            time.passMs(100);
        }
        cure.run();
        time.passMs(500);
        assertThat(fetches).isNotEmpty();
        assertThat(behind.inspect(SHARD).applied())
                .isNotEqualTo(leader.inspect(SHARD).applied());

        leader.cutPower();

        assertThat(writeMs(behind)).isLessThan(2000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWaitEndsOnTimeThoughItsShardHasLostItsLeader(long seed) {
        found(seed, 3, 1 << 20);
        Machine asked = heir();
        List<Reply> replies = new ArrayList<>();
        world.client().call(asked, "PUT", "/v1/checkouts/c?wait=5", HOLD, replies::add);
        time.passMs(4800);
        world.machines().stream().filter(each -> each != asked).forEach(Machine::freeze);
        time.passMs(10_000);

        assertThat(replies.getFirst().status()).isEqualTo(202);
        assertThat(tookMs(replies.getFirst())).isBetween(4900L, 6000L);
    }

    @Test
    void aWaitWhoseAnswerIsLostWithAConnectionEndsSoon() {
        found(1, 3, 1 << 20);
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 1000, \"p99\": 1001}}"));
        Machine asked = heir();
        List<Reply> replies = new ArrayList<>();
        world.client().call(asked, "PUT", "/v1/checkouts/c?wait=8&until=authorized", HOLD, replies::add);
        time.passMs(800);
        world.wires()
                .censorWith((_, to, packet) ->
                        Censor.without(packet, each -> to == asked && each.type() == Message.Type.ANSWER));
        time.passMs(600);
        // Only the routers hear of it, or an election would send the wait again anyway.
        String address = leader().member().address();
        asked.node()
                .reactors()
                .forEach(each -> each.loop().execute(() -> each.router().onConnectionClosed(address)));
        world.wires().censorWith((_, _, packet) -> packet);
        assertThat(replies).isEmpty();
        time.passMs(1000);

        assertThat(replies)
                .singleElement()
                .matches(reply -> reply.text("status").equals("authorized"));
    }

    private void found(long seed, int nodes, int segmentBytes) {
        time = new Timeline(seed, null);
        world = new World(time, new Shape(nodes, 0, 1, 1, 1, segmentBytes, 86_400_000, 0));
        world.found();
        assertThat(time.passUntil(world::areLeadersInPlace, 30_000)).isTrue();
        time.passMs(2000);
    }

    private Machine leader() {
        return world.machines().stream()
                .filter(each -> each.leads(SHARD))
                .findAny()
                .orElseThrow();
    }

    private Machine heir() {
        var shard = world.placement().orElseThrow().shard(SHARD);
        return world.succession(shard).get(1);
    }

    private long writeMs(Machine asked) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(asked, "PUT", "/v1/checkouts/c" + time.nowUs(), Probe.CHECKOUT, replies::add);
        time.passUntil(() -> !replies.isEmpty(), 10_000);
        assertThat(replies).singleElement().matches(Reply::isSuccess);
        return tookMs(replies.getFirst());
    }

    private static long tookMs(Reply reply) {
        return (reply.receivedUs() - reply.sentUs()) / 1000;
    }
}
