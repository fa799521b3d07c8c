package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.script.OldDisks;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.World;

/** Replicas that start check their disks against the archive. */
class ArchiveFloorTest {
    private static final String ARCHIVE = "/v1/cluster/archive";

    private final Shop shop = new Shop(3, 1, 1);
    private final World world = shop.world;

    @BeforeEach
    void turnTheArchiveOn() {
        Enabling.atOnce(world);
    }

    @Test
    void twoOldDisksLoseNothingWhileTheThirdNodeIsSilent() {
        String saved = new OldDisks(world).goBackUnseen();

        assertThat(world.client().await("GET", saved, "").status()).isEqualTo(200);
    }

    /** No leader has changed, so the copies are newer than every base. */
    @Test
    void disksThatAllLackOneSaleHaltAndARestoreHasIt() {
        shop.sell("c", "a");
        Runnable goBack = copyDisks(world);
        shop.sell("d", "a");
        goBack.run();

        assertHaltedInSpiteOfConsent();
        new ArchiveOperator(world).loseAllAndRestore();
        assertThat(shop.payable("a")).isEqualTo(2000);
    }

    @Test
    void fileCopiesFromBeforeASwitchThatTheStoreMissedServeNothing() {
        shop.sell("c", "a");
        String key = shop.call("POST", "/v1/keys", "{\"name\": \"old\", \"scope\": \"admin\"}")
                .text("key");
        world.time().passMs(10_000);
        Runnable goBack = copyDisks(world, MemoryDisk::copyFiles);
        String url = world.client().get(ARCHIVE).path("url").asString();
        Runnable reconnect = world.store().cutOff(_ -> true);
        shop.call("PUT", ARCHIVE, "{\"url\": \"%s\", \"wait\": false}".formatted(url));
        world.time().passMs(30_000);
        shop.sell("d", "a");
        goBack.run();
        reconnect.run();
        world.time().passMs(60_000);

        assertThat(world.machines()).noneMatch(machine -> machine.leads(Shard.DIRECTORY_ID) || machine.leads(1));
        List<Integer> statuses = new ArrayList<>();
        world.client()
                .callWithKey(key, world.anyMachine(), "GET", "/v1/keys", "", reply -> statuses.add(reply.status()));
        world.time().passMs(10_000);
        assertThat(statuses).containsExactly(503);
    }

    private static Runnable copyDisks(World world) {
        return copyDisks(world, MemoryDisk::copy);
    }

    private static Runnable copyDisks(World world, UnaryOperator<MemoryDisk> copying) {
        List<MemoryDisk> copies =
                world.machines().stream().map(Machine::disk).map(copying).toList();
        return () -> {
            for (int each = 0; each < copies.size(); each++) {
                world.machines().get(each).replaceDisk(copies.get(each));
            }
            world.machines().forEach(Machine::start);
        };
    }

    @Test
    void disksFromBeforeASwitchServeNothingAndARestoreHasAll() {
        shop.sell("c", "a");
        world.time().passMs(10_000);
        Runnable goBack = copyDisks(world);
        String url = world.client().get(ARCHIVE).path("url").asString();
        for (boolean waits : List.of(false, true)) {
            assertThat(shop.call("PUT", ARCHIVE, "{\"url\": \"%s\", \"wait\": %b}".formatted(url, waits))
                            .status())
                    .isEqualTo(200);
            world.time().passMs(30_000);
        }
        shop.sell("d", "a");
        goBack.run();
        world.time().passMs(60_000);

        assertThat(world.machines()).noneMatch(machine -> machine.leads(1) || machine.leads(2));
        new ArchiveOperator(world).loseAllAndRestore();
        assertThat(shop.payable("a")).isEqualTo(2000);
    }

    @Test
    void aStoreWithHistoryThatTheClusterHasLostIsRefused() {
        var other = new Shop(3, 1, 1);
        Runnable goBack = copyDisks(other.world);
        Enabling.atOnce(other.world);
        String url = other.world.client().get(ARCHIVE).path("url").asString();
        goBack.run();
        other.world.time().passMs(20_000);

        assertThat(other.call("PUT", ARCHIVE, "{\"url\": \"" + url + "\"}").text("detail"))
                .contains("has lost since");
    }

    @Test
    void aLossOfTwoDisksCannotBeAccepted() {
        shop.sell("c", "a");
        world.machines().subList(0, 2).forEach(Machine::wipe);
        world.machines().getLast().kill();
        world.machines().forEach(Machine::start);

        assertHaltedInSpiteOfConsent();
    }

    private void assertHaltedInSpiteOfConsent() {
        world.time().passMs(10_000);
        for (Machine machine : world.machines()) {
            machine.acceptDataLoss(true);
            machine.kill();
            machine.start();
        }
        world.time().passMs(30_000);
        assertThat(world.machines())
                .map(machine -> machine.node().view().replicas().get(1))
                .map(ReplicaStatus::state)
                .containsOnly(ReplicaStatus.State.HALTED);
    }

    @Test
    void aReplicaThatStartsBesideRunningOnesNeedsNoStore() {
        Machine restarted = world.machines().getFirst();
        world.store().cutOff(_ -> true);
        restarted.kill();
        restarted.start();
        world.time().passMs(5000);

        assertThat(restarted.node().view().replicas().values())
                .map(ReplicaStatus::state)
                .containsExactly(ReplicaStatus.State.CURRENT, ReplicaStatus.State.CURRENT, ReplicaStatus.State.CURRENT);
    }

    @Test
    void afterABlackoutOnlyTheDirectoryStartsWithoutTheStoreAndOnlyOnAnOperatorsWord() {
        shop.sell("c", "a");
        Runnable reconnect = world.store().cutOff(_ -> true);
        world.machines().forEach(Machine::cutPower);
        world.machines().forEach(Machine::start);
        world.time().passMs(60_000);

        assertThat(world.machines()).noneMatch(machine -> machine.leads(Shard.DIRECTORY_ID));

        world.machines().forEach(Machine::startWithoutArchive);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        world.time().passMs(20_000);

        assertThat(world.machines()).anyMatch(machine -> machine.leads(Shard.DIRECTORY_ID));
        assertThat(world.machines()).noneMatch(machine -> machine.leads(1));
        reconnect.run();
        shop.sell("d", "a");
    }
}
