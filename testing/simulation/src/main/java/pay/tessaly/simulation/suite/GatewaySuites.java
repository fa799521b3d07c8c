package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.check.Fence;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.payments.BrokenBounds;
import pay.tessaly.simulation.payments.CrashedProofs;
import pay.tessaly.simulation.payments.DeclaredProfile;
import pay.tessaly.simulation.payments.ExpiredKeys;
import pay.tessaly.simulation.payments.HandedProofs;
import pay.tessaly.simulation.payments.StuckCalls;
import pay.tessaly.simulation.payments.SwappedAccount;
import pay.tessaly.simulation.reconcile.OldFailures;
import pay.tessaly.simulation.split.LateHolds;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;

/** The suites in which the gateway breaks its word. The nodes believe that it keeps keys for a day. */
public final class GatewaySuites {
    private static final long DAY_MS = 86_400_000;

    private GatewaySuites() {}

    public static Stream<Listed> all() {
        return Stream.concat(
                AdmissionSuites.all(),
                Stream.of(
                        new Listed(
                                new Suite(
                                        "broken-bounds",
                                        time -> Shape.small(time)
                                                .withKeyTtlMs(DAY_MS)
                                                .withFaultyMs(time.between(20_000, 70_000)),
                                        world -> List.of(
                                                new Faults(world),
                                                new BrokenBounds(world),
                                                new Fence(world),
                                                new ReplicasAgree(world))),
                                64),
                        new Listed(
                                new Suite(
                                        "handed-proofs",
                                        time -> forScript(time, DAY_MS),
                                        world -> List.of(new HandedProofs(world)),
                                        FeatureLevel.LATEST,
                                        HandedProofs::listNoCaptures),
                                6),
                        new Listed(
                                new Suite(
                                        "handed-proofs-short-keys",
                                        time -> forScript(time, 600_000),
                                        world -> List.of(new HandedProofs(world)),
                                        FeatureLevel.LATEST,
                                        HandedProofs::listNoCaptures),
                                3),
                        new Listed(
                                new Suite(
                                        "expired-keys",
                                        time -> forScript(time, 45_000),
                                        world -> List.of(new ExpiredKeys(world))),
                                4),
                        new Listed(
                                new Suite(
                                        "crashed-proofs",
                                        time -> forScript(time, DAY_MS),
                                        world -> List.of(new CrashedProofs(world)),
                                        FeatureLevel.LATEST,
                                        HandedProofs::listNoCaptures),
                                6),
                        new Listed(
                                new Suite(
                                        "stuck-calls",
                                        time -> forScript(time, DAY_MS),
                                        world -> List.of(new StuckCalls(world))),
                                2),
                        new Listed(
                                new Suite(
                                        "late-holds",
                                        LateHolds::shape,
                                        world -> List.of(new LateHolds(world), new ReplicasAgree(world))),
                                1),
                        new Listed(
                                new Suite(
                                        "old-failures",
                                        time -> Shape.small(time).withKeyTtlMs(DAY_MS),
                                        world -> List.of(
                                                new OldFailures(world),
                                                new Faults(world),
                                                new Upgrade(world),
                                                new ReplicasAgree(world)),
                                        FeatureLevel.V0_6),
                                6),
                        new Listed(
                                new Suite(
                                        "declared-profile",
                                        time -> forScript(time, DAY_MS),
                                        world -> List.of(new DeclaredProfile(world))),
                                2),
                        new Listed(
                                new Suite(
                                        "swapped-account",
                                        time -> Shape.small(time)
                                                .withKeyTtlMs(DAY_MS)
                                                .withFaultyMs(1),
                                        world -> List.of(new SwappedAccount(world))),
                                4)));
    }

    private static Shape forScript(Timeline time, long keyTtlMs) {
        return Shape.small(time).withShards(1, 1).withKeyTtlMs(keyTtlMs).withFaultyMs(1);
    }
}
