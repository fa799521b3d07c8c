package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Splits, drains and new work count on no node that is dead or short of disk. */
class UnfitHostTest {
    private static final int SHARDS = 6;

    /** Until then, a silent node may be restarting. */
    private static final long DEAD_MS = 60_000;

    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "legs": [{"seller": "s", "amount": 5}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(4, 0).withShards(2, 1));

    @Test
    void aSplitPassesAnImpairedNodeOver() {
        world.found();
        world.machine("n3").disk().setNearlyFull(true);
        time.passMs(10_000);

        assertThat(split().shards().stream().skip(4))
                .allMatch(child -> !child.involves("n3")
                        && child.assignments().stream().allMatch(assignment -> assignment.epoch() == 1));
    }

    @Test
    void aSplitEndsThoughADiskFillsAsItBegins() {
        world.found();
        time.passMs(5000);
        Machine full = world.machine("n3");
        full.disk().setNearlyFull(true);
        for (int stall = 0; stall < 20; stall++) {
            full.stallDisk();
        }

        assertThat(split().shards()).hasSize(2 + SHARDS);
    }

    @ParameterizedTest
    @ValueSource(longs = {10_000, DEAD_MS - 1000})
    void aDrainBesideARestartIsAcceptedAndEnds(long downMs) {
        world.found();
        world.machine("n3").kill();
        time.passMs(downMs);

        assertThat(world.client().await("PUT", "/v1/cluster/nodes/n0/drain", "").isSuccess())
                .isTrue();
        world.machine("n3").start();
        assertThat(time.passUntil(
                        () -> world.placement().orElseThrow().shards().stream()
                                .noneMatch(shard -> shard.involves("n0")),
                        60_000))
                .isTrue();
    }

    @Test
    void aDrainThatLeavesTooFewRunningNodesIsRefused() {
        world.found();
        world.machine("n3").kill();
        time.passMs(DEAD_MS + 500);

        Reply drain = world.client().await("PUT", "/v1/cluster/nodes/n0/drain", "");
        assertThat(drain.status()).isEqualTo(409);
        assertThat(drain.text("detail")).contains("start n3 again");
        assertThat(world.client().await("DELETE", "/v1/cluster/nodes/n3", "").status())
                .isEqualTo(200);
    }

    @Test
    void aLeaderThatWasJustElectedRefusesItToo() {
        world.found();
        world.machine("n3").kill();
        time.passMs(2 * DEAD_MS);
        Machine deposed = directoryLeaders().getFirst();
        Runnable thaw = deposed.freeze();
        assertThat(time.passUntil(() -> directoryLeaders().size() == 2, 10_000)).isTrue();
        thaw.run();

        Reply drain = world.client().await("PUT", "/v1/cluster/nodes/n0/drain", "");

        assertThat(drain.text("detail")).contains("start n3 again");
    }

    private List<Machine> directoryLeaders() {
        return world.machines().stream()
                .filter(each -> each.leads(Shard.DIRECTORY_ID))
                .toList();
    }

    @Test
    void newWorkIsRefusedOnceEveryMajorityHasAShortDisk() {
        World three = new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));
        three.found();
        Machine healthy = three.machine("n0");
        three.machine("n1").disk().setNearlyFull(true);
        assertThat(submit(three, healthy, "one-short")).isEqualTo(202);

        three.machine("n2").disk().setNearlyFull(true);
        assertThat(submit(three, healthy, "two-short")).isEqualTo(429);

        three.machine("n2").disk().setNearlyFull(false);
        assertThat(submit(three, healthy, "room-again")).isEqualTo(202);

        three.machine("n2").kill();
        assertThat(submit(three, healthy, "short-and-dead")).isEqualTo(429);
    }

    @Test
    void noCheckoutIsAcceptedWhileTheLedgerNeedsAShortDisk() {
        World five = new World(time, Shape.small(time).withNodes(5, 0).withShards(10, 10));
        five.found();
        List.of("n2", "n3", "n4").forEach(name -> five.machine(name).disk().setNearlyFull(true));

        assertThat(IntStream.range(0, 12).map(number -> submit(five, five.machine("n0"), "c" + number)))
                .containsOnly(429);

        List.of("n3", "n4").forEach(name -> five.machine(name).disk().setNearlyFull(false));
        assertThat(IntStream.range(0, 6).map(number -> submit(five, five.machine("n0"), "d" + number)))
                .containsOnly(202);
    }

    @Test
    void aLedgersLeaderCountsItsOwnShortDisk() {
        World six = new World(time, Shape.small(time).withNodes(6, 0).withShards(1, 1));
        six.found();
        Placement placement = six.placement().orElseThrow();
        Shard ledger = placement.shard(2);
        List<Machine> hosts = IntStream.range(0, 3)
                .mapToObj(each -> six.machine(ledger.node(each)))
                .sorted(Comparator.comparing(host -> !placement.shard(1).involves(host.name())))
                .toList();
        assertThat(hosts.subList(1, 3)).noneMatch(host -> placement.shard(1).involves(host.name()));
        hosts.getFirst().setWallErrorMs(10_000);
        time.passMs(15_000);
        hosts.subList(1, 3).forEach(host -> host.disk().setNearlyFull(true));
        Machine caller = six.machine(placement.shard(1).node(0));

        assertThat(submit(six, caller, "short")).isEqualTo(429);
        assertThat(hosts.getFirst().leads(ledger.id())).isFalse();

        hosts.getLast().disk().setNearlyFull(false);
        assertThat(submit(six, caller, "room")).isEqualTo(202);
    }

    @Test
    void checkoutsAreAcceptedAsSoonAsThereIsRoomAgain() {
        World three = new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));
        three.found();
        List.of("n1", "n2").forEach(name -> three.machine(name).disk().setNearlyFull(true));
        assertThat(submit(three, three.machine("n0"), "short")).isEqualTo(429);

        List.of("n1", "n2").forEach(name -> three.machine(name).disk().setNearlyFull(false));
        time.passMs(2000);
        List<Reply> replies = new ArrayList<>();
        three.client().call(three.machine("n0"), "PUT", "/v1/checkouts/c", ORDER, replies::add);
        time.passMs(1000);
        assertThat(replies).map(Reply::status).containsExactly(202);
    }

    private int submit(World cluster, Machine at, String id) {
        time.passMs(20_000);
        List<Reply> replies = new ArrayList<>();
        cluster.client().call(at, "PUT", "/v1/checkouts/" + id, ORDER, replies::add);
        time.passMs(5000);
        return replies.getFirst().status();
    }

    private Placement split() {
        world.client().insist("PUT", "/v1/cluster/checkout-shards", "{\"count\": " + SHARDS + '}', _ -> {});
        assertThat(time.passUntil(() -> owningChildren() == SHARDS - 2, 60_000)).isTrue();
        return world.placement().orElseThrow();
    }

    private long owningChildren() {
        return world.placement().orElseThrow().splits().all().stream()
                .filter(split -> split.stage() == Split.Stage.OWNING)
                .count();
    }
}
