package pay.tessaly.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** A leader can keep its majority while most of the nodes, and so most clients, can't reach it. */
class OneLinkTest {
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 5}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(7, 0).withShards(2, 1));

    @ParameterizedTest
    @ValueSource(ints = {Shard.DIRECTORY_ID, 1, 3})
    void aLeaderThatReachesOnlyOneFollowerHandsItsShardOver(int shardId) {
        Shard shard = settle(shardId);
        Set<Machine> others = leaveOneLink(shard);

        List<Machine> callers =
                world.machines().stream().filter(others::contains).toList();
        List<Reply> replies = new ArrayList<>();
        for (int turn = 0; turn < 100; turn++) {
            Machine caller = callers.get(turn % callers.size());
            world.client().call(caller, "PUT", "/v1/checkouts/c" + turn + "?wait=2", ORDER, replies::add);
            world.client()
                    .call(
                            caller,
                            "POST",
                            "/v1/keys",
                            "{\"name\": \"k" + turn + "\", \"scope\": \"metrics\"}",
                            replies::add);
            time.passMs(300);
        }
        time.passMs(5000);

        assertThat(replies).hasSize(200).allMatch(reply -> reply.status() == 200);
    }

    /** The cut comes at each point between two rounds of pings. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400})
    void thatTakesNoLongerThanAfterACrash(int laterMs) {
        assertThat(handOverMs(laterMs)).isLessThan(2000);
    }

    private long handOverMs(int laterMs) {
        Shard shard = settle(Shard.DIRECTORY_ID);
        if (laterMs > 0) {
            time.passMs(laterMs);
        }
        long cutMs = time.nowMs();
        AtomicLong ledMs = new AtomicLong();
        time.repeat(10, () -> !linkedTo(shard).leads(shard.id()), () -> ledMs.set(time.nowMs()));
        leaveOneLink(shard);
        return ledMs.get() - cutMs;
    }

    /** The directory moves the lead by itself only if it can't hear the leader, and its own shard's replicas can. */
    @ParameterizedTest
    @CsvSource({"0,true", "0,false", "1,true", "1,false"})
    void aLeaderThatReachesOnlyItsFollowersLeavesItsShardWithTheHealthyOne(int shardId, boolean ailsFirst) {
        Shard shard = settle(shardId);
        Machine leader = world.machine(shard.node(shard.preferred()));
        Machine ailing = world.succession(shard).get(1);
        Machine healthy = world.succession(shard).get(2);
        ailing.disk().setNearlyFull(ailsFirst);
        time.passMs(8000);
        long term = termOf(shard);
        Set<Machine> others = new HashSet<>(world.machines());
        others.removeAll(Set.of(leader, ailing, healthy));
        cut(leader, others);
        ailing.disk().setNearlyFull(true);
        time.passMs(8000);

        assertThat(healthy.leads(shard.id())).isTrue();
        assertThat(termOf(shard)).isLessThanOrEqualTo(term + (ailsFirst ? 1 : 2));
    }

    @Test
    void twoImpairedFollowersDoNotPassAShardBackAndForth() {
        Shard shard = settle(1);
        world.succession(shard).stream().skip(1).forEach(each -> each.disk().setNearlyFull(true));
        time.passMs(8000);
        long term = termOf(shard);
        leaveOneLink(shard);
        time.passMs(20_000);

        assertThat(linkedTo(shard).leads(shard.id())).isTrue();
        assertThat(termOf(shard)).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 15, 40})
    void losingTwoZonesOfFiveIsolatesNobody(int nodes) {
        // Among forty nodes, nested syncs would make some disk look slow, and its node unready.
        time.timeSyncsExactly();
        World zoned = new World(
                time,
                Shape.small(time).withNodes(nodes, 5).withShards(nodes / 2, 2).withReplicas(5, 5));
        zoned.found();
        time.passMs(15_000);
        List<Machine> survivors = new ArrayList<>();
        for (int each = 0; each < nodes; each++) {
            Machine machine = zoned.machines().get(each);
            if (each % 5 == 1 || each % 5 == 4) {
                machine.cutPower();
            } else {
                survivors.add(machine);
            }
        }
        List<Shard> ledBySurvivors = zoned.placement().orElseThrow().shards().stream()
                .filter(shard -> zoned.machine(shard.node(shard.preferred())).isUp())
                .toList();
        List<Integer> terms = termsAtPreferred(zoned, ledBySurvivors);
        time.passMs(20_000);

        assertThat(termsAtPreferred(zoned, ledBySurvivors)).isEqualTo(terms);
        assertThat(ledBySurvivors)
                .isNotEmpty()
                .allMatch(shard -> zoned.machine(shard.node(shard.preferred())).leads(shard.id()));
        assertThat(survivors).allMatch(each -> each.node().whyNotReady().isEmpty());
    }

    @Test
    void replicasThatAreAllInAMinorityKeepTheirLeader() {
        Shard shard = settle(1);
        world.machines().stream().filter(each -> !shard.involves(each.name())).forEach(Machine::kill);
        time.passMs(5000);
        long term = termOf(shard);
        time.passMs(40_000);

        assertThat(termOf(shard)).isEqualTo(term);
    }

    @Test
    void membersThatWereDrainedAndStoppedIsolateNobody() {
        settle(1);
        for (String name : List.of("n3", "n4", "n5", "n6")) {
            world.client().await("PUT", "/v1/cluster/nodes/" + name + "/drain", "");
            assertThat(time.passUntil(
                            () -> world.placement().orElseThrow().shards().stream()
                                    .noneMatch(shard -> shard.involves(name)),
                            120_000))
                    .isTrue();
            time.passMs(5000);
            world.machine(name).kill();
        }
        time.passMs(20_000);
        world.machine("n1").kill();
        world.machine("n1").start();
        time.passMs(30_000);

        assertThat(world.placement().orElseThrow().shards())
                .allMatch(shard -> requireNonNull(world.machine(shard.node(shard.preferred()))
                                .node()
                                .inspect(shard.id()))
                        .leading());
    }

    @Test
    void aNodeThatIsStoppingIsNotHandedTheShardAgain() {
        Shard shard = settle(1);
        Set<Machine> others = leaveOneLink(shard);
        others.stream().filter(each -> shard.involves(each.name())).forEach(Machine::kill);
        long term = termOf(shard);
        for (int turn = 0; turn < 100; turn++) {
            linkedTo(shard).node().leave();
            time.passMs(50);
        }

        assertThat(termOf(shard)).isBetween(term + 1, term + 3);
    }

    /** Returns the nodes that the leader no longer reaches. */
    private Set<Machine> leaveOneLink(Shard shard) {
        Machine leader = world.machine(shard.node(shard.preferred()));
        Set<Machine> others = new HashSet<>(world.machines());
        others.remove(leader);
        others.remove(linkedTo(shard));
        cut(leader, others);
        return others;
    }

    private void cut(Machine leader, Set<Machine> others) {
        world.wires().add(new Wires.Trouble(Set.of(leader), others, 1, 0, false));
        world.wires().add(new Wires.Trouble(others, Set.of(leader), 1, 0, false));
        time.passMs(15_000);
    }

    private Machine linkedTo(Shard shard) {
        return world.machine(shard.node((shard.preferred() + 1) % shard.replicas()));
    }

    private static List<Integer> termsAtPreferred(World in, List<Shard> shards) {
        return shards.stream()
                .map(shard -> requireNonNull(
                                in.machine(shard.node(shard.preferred())).inspect(shard.id()))
                        .term())
                .toList();
    }

    private long termOf(Shard shard) {
        return requireNonNull(linkedTo(shard).node().inspect(shard.id())).term();
    }

    private Shard settle(int shardId) {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(15_000);
        return world.placement().orElseThrow().shard(shardId);
    }
}
