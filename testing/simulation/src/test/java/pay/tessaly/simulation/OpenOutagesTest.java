package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.fault.FalseDeath;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.script.OldDisks;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Outages that may lose data or need an operator. Each that still does has its reason in {@code journal/bugs}. */
class OpenOutagesTest {
    private static final String SALE = "/v1/checkouts/sale";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1).withLogSegmentBytes(1 << 20));

    @BeforeEach
    void found() {
        world.found();
    }

    @Test
    void twoOldDisksLoseNothingWhileTheThirdNodeIsSilent() {
        String saved = new OldDisks(world).goBackUnseen();

        assertThat(world.client().await("GET", saved, "").status()).isEqualTo(200);
    }

    @Test
    void theMetricsNameTheNodeThatShardsWaitFor() {
        Machine dead = world.machines().getLast();
        world.machines().forEach(Machine::kill);
        world.machines().stream().filter(each -> each != dead).forEach(Machine::start);
        time.passMs(5000);
        assertThat(awaited()).containsExactly("tpay_shards_awaiting_node{node=\"" + dead.name() + "\"} 3.0");

        dead.start();
        time.passMs(5000);
        assertThat(awaited()).isEmpty();
    }

    private List<String> awaited() {
        return world.client()
                .await(world.machines()::getFirst, "GET", "/metrics", "")
                .body()
                .asString("")
                .lines()
                .filter(line -> line.startsWith("tpay_shards_awaiting_node") && !line.endsWith(" 0.0"))
                .toList();
    }

    @Test
    void aForcedStartHaltsOnAFolderThatAPeerKnowsToBeOld() {
        forceAStartOnAnOldCopy(true);

        assertThat(getsALeader()).isFalse();
        world.machines().forEach(Machine::start);
        assertThat(world.client().await("GET", SALE, "").status()).isEqualTo(200);
    }

    @Test
    void andOnOneThatNoPeerDoes() {
        forceAStartOnAnOldCopy(false);

        assertThat(RolledBackTest.statusesOf(world, "GET", SALE, "")).containsExactly(503);
    }

    @Test
    void anEmptyReplacementDoesNotEndThatHalt() {
        forceAStartOnAnOldCopy(true);
        world.machine("n1").wipe();
        world.machine("n1").start();

        assertThat(getsALeader()).isFalse();
    }

    @Test
    void copiesFromAnEarlierLevelWaitForTheCurrentNodeToo() {
        World earlier = new World(new Timeline(1, null), world.shape(), FeatureLevel.V0_5);
        earlier.found();
        String saved = new OldDisks(earlier).goBackUnseen();

        assertThat(earlier.client().await("GET", saved, "").status()).isEqualTo(200);
    }

    /** Only n0 and n1 have the sale. Then all lose power, n0 goes back to a copy, and n1 stays dead. */
    private void forceAStartOnAnOldCopy(boolean tradesBeforeTheCut) {
        Machine old = world.machine("n0");
        time.passMs(10_000);
        MemoryDisk copy = old.disk().copy();
        if (tradesBeforeTheCut) {
            world.client().await("PUT", SALE + "0?wait=9", Probe.CHECKOUT);
            time.passMs(2000);
        }
        Runnable heal = FalseDeath.of(world.machine("n2"), world);
        world.client().await(() -> old, "PUT", SALE + "?wait=9", Probe.CHECKOUT);
        world.machines().forEach(Machine::cutPower);
        old.replaceDisk(copy);
        heal.run();
        List.of(old, world.machine("n2")).forEach(Machine::start);
        time.passMs(5000);
        world.client().await(() -> old, "POST", "/v1/cluster/nodes/n1/start-without", "");
    }

    @Test
    @ExpectedToFail(value = "majority-waits-for-operator", withExceptions = AssertionError.class)
    void twoOfThreeServeAfterABlackout() {
        world.client().await("PUT", SALE + "0?wait=9", Probe.CHECKOUT);
        world.machines().forEach(Machine::cutPower);
        world.machines().subList(0, 2).forEach(Machine::start);

        assertThat(getsALeader()).isTrue();
    }

    /** The two see what they would after a plain blackout. So no rule can pass both. */
    @Test
    void butNotIfOneOfThemLacksWhatItConfirmedWithTheThird() {
        Machine old = world.machine("n0");
        Machine lagging = world.machine("n2");
        time.passMs(10_000);
        Runnable heal = FalseDeath.of(lagging, world);
        time.passMs(2000);
        MemoryDisk copy = old.disk().copy();
        world.client().await(() -> old, "PUT", SALE + "?wait=9&until=authorized", RolledBackTest.HOLD);
        world.machines().forEach(Machine::cutPower);
        old.replaceDisk(copy);
        heal.run();
        List.of(old, lagging).forEach(Machine::start);
        time.passMs(60_000);
        world.machine("n1").start();

        assertThat(world.client().await(() -> old, "GET", SALE, "").status()).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(value = "four-of-five-wait-for-one-dead", withExceptions = AssertionError.class)
    void fourOfFiveServeAfterThreeHaveCrashed() {
        World five =
                new World(new Timeline(1, null), world.shape().withNodes(5, 0).withReplicas(5, 5));
        five.found();
        five.machine("n0").cutPower();
        five.time().passMs(30_000);
        five.machines().subList(1, 4).forEach(Machine::cutPower);
        five.machines().subList(1, 4).forEach(Machine::start);

        assertThat(five.time().passUntil(() -> five.machines().stream().anyMatch(each -> each.leads(1)), 30_000))
                .isTrue();
    }

    /** The four see what they do in the last test. So no rule can pass both. */
    @Test
    void butNotIfTheThreeHaveGoneBackBehindTheFourthsBack() {
        World five =
                new World(new Timeline(1, null), world.shape().withNodes(5, 0).withReplicas(5, 5));
        five.found();
        Machine absent = five.machine("n0");
        List<Machine> three = five.machines().subList(1, 4);
        absent.cutPower();
        five.time().passMs(30_000);
        five.wires()
                .censorWith((from, to, packet) ->
                        Censor.without(packet, _ -> List.of(from, to).contains(five.machine("n4"))));
        five.time().passMs(2000);
        List<MemoryDisk> copies = three.stream().map(each -> each.disk().copy()).toList();
        absent.start();
        five.time().passMs(20_000);
        five.client().await(() -> absent, "PUT", SALE + "?wait=9&until=authorized", RolledBackTest.HOLD);
        five.time().passMs(1000);
        absent.cutPower();
        IntStream.range(0, three.size()).forEach(each -> three.get(each).replaceDisk(copies.get(each)));
        five.wires().censorWith((_, _, packet) -> packet);
        three.forEach(Machine::start);
        five.time().passMs(20_000);
        absent.start();

        assertThat(five.client().await(three::getFirst, "GET", SALE, "").status())
                .isEqualTo(200);
    }

    private boolean getsALeader() {
        return time.passUntil(() -> world.machines().stream().anyMatch(machine -> machine.leads(1)), 60_000);
    }
}
