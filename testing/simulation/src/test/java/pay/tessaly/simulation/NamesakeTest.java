package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.fault.FalseDeath;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

class NamesakeTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));

    @Test
    void theReplacementOfALiveNodeIsReportedAndStopsOnceTheLinkHeals() {
        world.found();
        world.awaitLeadersInPlace();
        Machine old = world.machines().stream()
                .filter(each -> each.leads(Shard.DIRECTORY_ID))
                .findFirst()
                .orElseThrow();
        Machine misled = world.machines().stream()
                .filter(each -> each != old)
                .findFirst()
                .orElseThrow();
        Machine fresh = world.addNamesake(old, false);
        List<Runnable> cuts = List.of(
                world.wires().add(new Wires.Trouble(Set.of(old), Set.of(misled, fresh), 1, 0, false)),
                world.wires().add(new Wires.Trouble(Set.of(misled, fresh), Set.of(old), 1, 0, false)));
        fresh.start();
        time.passMs(30_000);

        assertThat(old.leads(Shard.DIRECTORY_ID)).isTrue();
        assertThat(statusAt(old))
                .contains("two processes hold this name", fresh.member().address());

        cuts.forEach(Runnable::run);
        time.passMs(20_000);

        assertThat(world.machines()).filteredOn(Machine::wasDismissed).containsExactly(fresh);
        assertThat(statusAt(old)).doesNotContain("two processes");
        assertThat(misled.node().whyNotReady()).isEmpty();
    }

    @Test
    void aReplacedNodeGetsItsNameBackOnceItsReplacementHasDied() {
        world.found();
        Machine old = world.machines().getFirst();
        Machine fresh = world.addNamesake(old, false);
        Runnable heal = FalseDeath.of(old, world);
        fresh.start();
        time.passMs(20_000);
        assertThat(fresh.node().whyNotReady()).isEmpty();

        world.leaveNameTo(old, fresh);
        heal.run();

        assertThat(time.passUntil(world::isReady, 30_000)).as("%s", world).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1", "n2"})
    void aReplacementThatWasTurnedAwayGetsInAsSoonAsTheOldNodeHasStopped(String name) {
        world.found();
        time.passMs(10_000);
        Machine old = world.machine(name);
        Machine fresh = world.addNamesake(old, false);
        fresh.start();
        assertThat(time.passUntil(fresh::wasDismissed, 20_000)).isTrue();

        world.leaveNameTo(fresh, old);
        fresh.start();
        time.passMs(20_000);

        assertThat(fresh.wasDismissed()).isFalse();
        assertThat(fresh.node().whyNotReady()).isEmpty();
    }

    @Test
    void aNodeThatWasReplacedUnawaresLetsNoUnlistedMachineIn() {
        assertThat(makesASecondMajority(false, Folder.COPIED_AT_THE_CUT)).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY", "OLD"})
    void norOneAtTheListedAddress(Folder folder) {
        assertThat(makesASecondMajority(true, folder)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "replaced-machines-vouch-for-each-other", withExceptions = AssertionError.class)
    void norAnExactClone() {
        assertThat(makesASecondMajority(true, Folder.COPIED_AT_THE_CUT)).isFalse();
    }

    /** The clone and its one peer see what they would after a power cut from which the third node hasn't returned. */
    @Test
    void reachingTheArchivesEndLetsNoCloneSkipASilentPeer() {
        world.found();
        Enabling.atOnce(world);
        world.awaitLeadersInPlace();
        time.passMs(10_000);
        Shard shard = world.placement().orElseThrow().shard(1);
        List<Machine> inOrder = world.succession(shard);
        Machine clone = world.addNamesake(inOrder.get(1), false);
        clone.replaceDisk(inOrder.get(1).disk().copy());
        Set<Machine> serving = Set.copyOf(inOrder.subList(0, 2));
        Set<Machine> apart = Set.of(clone, inOrder.getLast());
        world.wires().add(new Wires.Trouble(serving, apart, 1, 0, false));
        world.wires().add(new Wires.Trouble(apart, serving, 1, 0, false));
        inOrder.getLast().cutPower();
        inOrder.getLast().start();
        clone.start();

        assertThat(time.passUntil(() -> apart.stream().anyMatch(each -> each.leads(1)), 30_000))
                .isFalse();
    }

    private enum Folder {
        EMPTY,
        OLD,
        COPIED_AT_THE_CUT
    }

    /** One node is replaced while it is cut off and has another out. Then a namesake of the third starts beside it. */
    private boolean makesASecondMajority(boolean atTheListedAddress, Folder folder) {
        world.found();
        Machine unaware = world.machine("n0");
        Machine out = world.machine("n1");
        Machine third = world.machine("n2");
        MemoryDisk old = third.disk().copy();
        out.kill();
        time.passMs(25_000);
        Machine replacement = world.addNamesake(unaware, false);
        var _ = FalseDeath.of(unaware, world);
        MemoryDisk clone = third.disk().copy();
        out.start();
        replacement.start();
        time.passMs(30_000);

        Machine stray = world.addNamesake(third, atTheListedAddress);
        Set<Machine> majority = Set.of(out, third, replacement);
        world.wires().add(new Wires.Trouble(majority, Set.of(stray), 1, 0, false));
        world.wires().add(new Wires.Trouble(Set.of(stray), majority, 1, 0, false));
        world.leaveNameTo(stray, third);
        if (folder != Folder.EMPTY) {
            stray.replaceDisk(folder == Folder.OLD ? old : clone);
        }
        stray.start();
        return time.passUntil(() -> unaware.leads(1) || stray.leads(1), 30_000);
    }

    private String statusAt(Machine machine) {
        return world.client()
                .await(() -> machine, "GET", "/v1/cluster", "")
                .body()
                .toString();
    }
}
