package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.admission.Contention;
import pay.tessaly.simulation.admission.Flood;
import pay.tessaly.simulation.admission.FullHeap;
import pay.tessaly.simulation.admission.JobFloods;
import pay.tessaly.simulation.admission.LongOutage;
import pay.tessaly.simulation.admission.SlowAnswers;
import pay.tessaly.simulation.admission.WokenCheckouts;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;

/** One suite for each story of {@link Contention}, and the other overloads. */
public final class AdmissionSuites {
    private AdmissionSuites() {}

    public static Stream<Suites.Listed> all() {
        return Stream.of(
                listed("capture-burst", Contention::captureBurst, 2),
                listed("capture-flood", story -> story.captureBurst(120_000, 100, 900), 1),
                listed("sudden-limit", Contention::suddenLimit, 1),
                listed("inherited-queue", Contention::inheritedQueue, 2),
                listed("payout-run", Contention::payoutRun, 2),
                listed("slow-gateway", Contention::slowGateway, 2),
                listed("stray-refusals", Contention::strayRefusals, 3),
                listed("pending-payouts", Contention::pendingPayouts, 2),
                listed("brownout", Contention::brownout, 2),
                listed("lost-owner", Contention::lostOwner, 2),
                listed("declared-rate", Contention::declaredRate, 2),
                new Suites.Listed(
                        new Suite("slow-answers", AdmissionSuites::shape, world -> List.of(new SlowAnswers(world))), 4),
                new Suites.Listed(
                        new Suite("flood", time -> shape(time).withShards(8, 1), world -> List.of(new Flood(world))),
                        3),
                new Suites.Listed(
                        new Suite("full-heap", LongOutage::shape, world -> List.of(FullHeap.withoutLedger(world))), 2),
                new Suites.Listed(
                        new Suite("full-heap-voids", LongOutage::shape, world -> List.of(FullHeap.withoutVoids(world))),
                        1),
                new Suites.Listed(
                        new Suite(
                                "woken-checkouts",
                                LongOutage::shape,
                                world -> List.of(new WokenCheckouts(world)),
                                FeatureLevel.LATEST,
                                WokenCheckouts::setUp),
                        WokenCheckouts.Part.values().length),
                new Suites.Listed(
                        new Suite(
                                "job-floods",
                                time -> shape(time).withShards(8, 8),
                                world -> List.of(new JobFloods(world))),
                        2),
                new Suites.Listed(
                        new Suite("long-outages", LongOutage::shape, world -> List.of(new LongOutage(world))),
                        LongOutage.Part.values().length));
    }

    private static Suites.Listed listed(String name, Consumer<Contention> story, int quickSeeds) {
        return new Suites.Listed(
                new Suite(
                        name,
                        AdmissionSuites::shape,
                        world -> List.of(new Scenario() {
                            @Override
                            public void inspect() {
                                story.accept(new Contention(world));
                            }
                        })),
                quickSeeds);
    }

    private static Shape shape(Timeline time) {
        return Shape.small(time)
                .withShards(time.any(List.of(2, 6)), time.any(List.of(1, 3)))
                .withLogSegmentBytes(1 << 20)
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(1000);
    }
}
