package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.fault.Fault;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.payments.Payments;
import pay.tessaly.simulation.storage.ColdPages;
import pay.tessaly.simulation.storage.HistoryDamage;
import pay.tessaly.simulation.storage.LogDamage;
import pay.tessaly.simulation.storage.SegmentDamage;
import pay.tessaly.simulation.storage.WrongFolder;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** The suites of this package. */
public final class StorageSuites {
    private static final List<Fault> KEEPING_DATA = List.of(
            Fault.KILL,
            Fault.POWER_CUT,
            Fault.POWER_CUT_IN_DISK_OPERATION,
            Fault.POWER_CUT_IN_RECOVERY,
            Fault.BLACKOUT,
            Fault.STALLED_DISK,
            Fault.ISOLATION,
            Fault.LOSSY_NETWORK);

    private StorageSuites() {}

    public static Stream<Suites.Listed> all() {
        return Stream.of(
                new Suites.Listed(
                        new Suite(
                                        "ids",
                                        time -> Shape.small(time).withLogSegmentBytes((int) time.between(200, 2000)),
                                        world -> Suites.payments(world, 150, new Faults(world, KEEPING_DATA)))
                                .variant("colliding-", World::makeKeysCollide),
                        20),
                new Suites.Listed(
                        new Suite(
                                        "ids",
                                        time -> Shape.small(time).withLogSegmentBytes((int) time.between(200, 2000)),
                                        StorageSuites::coldIds)
                                .variant("cold-", World::makeKeysCollide),
                        10),
                new Suites.Listed(
                        new Suite(
                                "damaged-histories",
                                time -> threeNodes(time).withLogSegmentBytes((int) time.between(200, 2000)),
                                StorageSuites::damagedHistories),
                        40),
                new Suites.Listed(
                        new Suite(
                                "damaged-segments",
                                time -> threeNodes(time).withShards(1, 1).withLogSegmentBytes((int)
                                        time.between(200, 1000)),
                                world -> Suites.payments(
                                        world, 20, new Faults(world, KEEPING_DATA), new SegmentDamage(world))),
                        30),
                new Suites.Listed(
                        new Suite(
                                "damaged-logs",
                                time -> threeNodes(time).withFaultyMs(100),
                                world -> List.of(new LogDamage(world))),
                        100),
                new Suites.Listed(
                        new Suite(
                                "five-damaged-logs",
                                time -> Shape.small(time)
                                        .withNodes(5, 0)
                                        .withReplicas(5, 5)
                                        .withFaultyMs(100),
                                world -> List.of(new LogDamage(world))),
                        30),
                new Suites.Listed(
                        new Suite(
                                "wrong-folder",
                                time -> threeNodes(time).withFaultyMs(7000),
                                world -> List.of(new WrongFolder(world), new Payments(world, 150))),
                        30));
    }

    private static List<Scenario> coldIds(World world) {
        return Suites.payments(world, 150, new Faults(world, KEEPING_DATA), new ColdPages(world));
    }

    static List<Scenario> damagedHistories(World world) {
        return Suites.payments(world, 150, new Faults(world, KEEPING_DATA), new HistoryDamage(world));
    }

    private static Shape threeNodes(Timeline time) {
        return Shape.small(time).withNodes(3, 0);
    }
}
