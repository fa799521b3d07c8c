package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Shards that go on after a loss take no new work until an operator resumes it. */
class AcceptedLossTest {
    private static final List<String> KINDS = List.of("checkouts", "refunds", "payouts");

    private final Timeline time = new Timeline(1, null);

    private World found(int nodes, int shards) {
        World world = new World(time, Shape.small(time).withNodes(nodes, 0).withShards(shards, shards));
        world.found();
        world.client().await("PUT", "/v1/checkouts/sale?wait=9", Probe.CHECKOUT);
        return world;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void nothingNewIsTakenFromTheFirstMomentUntilTheResume(int restartsApartMs) {
        World world = found(3, 1);
        lose(world, world.machines().subList(1, 3));
        List<Reply> replies = new ArrayList<>();
        long untilMs = 30_000;
        for (long atMs = 0; atMs < untilMs; atMs += 50) {
            String path = "/v1/checkouts/c" + atMs;
            time.afterMs(atMs, () -> world.client().call("PUT", path, Probe.CHECKOUT, replies::add));
        }
        accept(world, restartsApartMs);
        time.passMs(untilMs);

        assertThat(replies)
                .noneMatch(Reply::isSuccess)
                .anyMatch(reply -> reply.text("detail").contains("paused"));
        assertPausedUntilResumed(world);
    }

    @Test
    void aDirectoryThatLostEveryCopyTakesThePlacementFromTheNodes() {
        World world = found(5, 3);
        lose(world, directoryHosts(world));
        accept(world, 0);

        assertPausedUntilResumed(world);
    }

    @Test
    void aDirectoryThatWentBackKeepsWhatTheNodesHadHeard() {
        World world = found(5, 3);
        List<Machine> hosts = directoryHosts(world);
        hosts.getFirst().cutPower();
        time.passMs(5000);
        for (int change = 0; change < 5; change++) {
            world.client().await("POST", "/v1/intake/payouts/pause", "");
            world.client().await("POST", "/v1/intake/payouts/resume", "");
        }
        Reply key = world.client().await("POST", "/v1/keys", "{\"name\": \"late\", \"scope\": \"read-only\"}");
        assertThat(key.isSuccess()).as("%s", key).isTrue();
        time.passMs(3000);
        lose(world, hosts.subList(1, 3));
        accept(world, 0);

        assertPausedUntilResumed(world);
        assertThat(world.client().await("GET", "/v1/keys", "").toString()).contains("late");
    }

    private static List<Machine> directoryHosts(World world) {
        return world.placement().orElseThrow().shard(Shard.DIRECTORY_ID).assignments().stream()
                .map(assignment -> world.machine(assignment.node()))
                .toList();
    }

    private void lose(World world, List<Machine> lost) {
        world.machines().forEach(Machine::cutPower);
        lost.forEach(Machine::wipe);
        world.machines().forEach(Machine::start);
        time.passMs(20_000);
    }

    private void accept(World world, long apartMs) {
        for (Machine machine : world.machines()) {
            machine.acceptDataLoss(true);
            machine.kill();
            machine.start();
            time.passMs(apartMs);
        }
        assertThat(time.passUntil(world::isReady, 60_000)).as("%s", world).isTrue();
    }

    private void assertPausedUntilResumed(World world) {
        Reply intake = world.client().await("GET", "/v1/intake", "");
        assertThat(KINDS).allMatch(kind -> intake.text(kind).equals("paused"));

        world.client().await("POST", "/v1/intake/checkouts/resume", "");
        time.passMs(10_000);
        assertThat(world.client()
                        .await("PUT", "/v1/checkouts/new?wait=9", Probe.CHECKOUT)
                        .text("status"))
                .isEqualTo("completed");
    }
}
