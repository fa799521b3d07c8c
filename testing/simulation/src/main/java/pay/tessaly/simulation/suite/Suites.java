package pay.tessaly.simulation.suite;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.backup.EarlyResends;
import pay.tessaly.simulation.backup.Promotion;
import pay.tessaly.simulation.backup.Resends;
import pay.tessaly.simulation.backup.Restores;
import pay.tessaly.simulation.check.Fence;
import pay.tessaly.simulation.check.LegsMoveForward;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.check.UndoingLeavesASign;
import pay.tessaly.simulation.console.Operator;
import pay.tessaly.simulation.fault.Ailments;
import pay.tessaly.simulation.fault.Ambush;
import pay.tessaly.simulation.fault.DoubleLoss;
import pay.tessaly.simulation.fault.Failover;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.fault.Namesakes;
import pay.tessaly.simulation.fault.StaleLeader;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.finance.AlikeGateways;
import pay.tessaly.simulation.finance.ClosedPeriods;
import pay.tessaly.simulation.finance.ContestedFunds;
import pay.tessaly.simulation.finance.FinanceTeam;
import pay.tessaly.simulation.finance.TwoGateways;
import pay.tessaly.simulation.fuzz.BadPackets;
import pay.tessaly.simulation.fuzz.BadRequests;
import pay.tessaly.simulation.payments.Payments;
import pay.tessaly.simulation.payments.Rejections;
import pay.tessaly.simulation.reconcile.Discrepancies;
import pay.tessaly.simulation.reconcile.Subscribers;
import pay.tessaly.simulation.script.CloseCalls;
import pay.tessaly.simulation.support.StoriesAddUp;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Every suite. To add one, write a {@link Scenario} and list it here, as a rule on top of {@link #standard}. */
public final class Suites {
    /** @param quickSeeds how many seeds every build runs */
    public record Listed(Suite suite, int quickSeeds) {}

    private static final List<Listed> SMALL = List.of(
            new Listed(
                    new Suite(
                            "resend",
                            time -> Shape.small(time).withShards(2, 2).withKeyTtlMs(86_400_000),
                            world -> List.of(new Resends(world))),
                    3),
            new Listed(
                    new Suite(
                            "promotion",
                            time -> Shape.small(time).withShards(2, 2).withFaultyMs(3000),
                            world -> List.of(new Promotion(world))),
                    3),
            new Listed(
                    new Suite(
                            "early-resend",
                            time -> Shape.small(time).withShards(2, 2).withKeyTtlMs(86_400_000),
                            world -> List.of(new EarlyResends(world))),
                    3),
            new Listed(
                    new Suite(
                            "restore",
                            time -> Shape.small(time).withShards(2, 2).withKeyTtlMs(40_000),
                            world -> List.of(new Faults(world), new Restores(world), new StoriesAddUp(world))),
                    12),
            new Listed(
                    new Suite(
                            "rejections",
                            time -> Shape.small(time).withShards(1, 1),
                            world -> List.of(new Rejections(world))),
                    4),
            new Listed(new Suite("bad-packets", Shape::small, world -> standard(world, new BadPackets(world))), 20),
            new Listed(
                    new Suite(
                            "bad-requests",
                            Shape::small,
                            world -> List.of(new BadRequests(world), new ReplicasAgree(world))),
                    4),
            new Listed(new Suite("faults", Shape::small, Suites::faults), 300),
            upgrade("upgrade", FeatureLevel.V0_4, 30),
            upgrade("upgrade-0.7", FeatureLevel.V0_7, 30),
            upgrade("upgrade-0.6", FeatureLevel.V0_6, 60),
            upgrade("upgrade-0.5", FeatureLevel.V0_5, 30),
            upgrade("upgrade-0.3", FeatureLevel.V0_3, 40),
            upgrade("upgrade-0.2", FeatureLevel.V0_2, 60),
            new Listed(new Suite("reconcile", Suites::reconcileShape, Suites::reconcile), 40),
            upgradeOfBooks("upgrade-books-0.7", FeatureLevel.V0_7),
            upgradeOfBooks("upgrade-books-0.6", FeatureLevel.V0_6),
            upgradeOfBooks("upgrade-books", FeatureLevel.V0_4),
            upgradeOfBooks("upgrade-books-0.3", FeatureLevel.V0_3),
            upgradeOfBooks("upgrade-books-0.2", FeatureLevel.V0_2),
            new Listed(
                    new Suite(
                            "closed-periods",
                            Shape::small,
                            world -> standard(world, new ClosedPeriods(world, List.of("s1", "s2")))),
                    20),
            new Listed(
                    new Suite(
                            "finance",
                            time -> Shape.small(time).withShards(1, time.any(List.of(1, 2, 3))),
                            Suites::finance),
                    60),
            new Listed(
                    new Suite(
                            "two-gateways",
                            time -> Shape.small(time).withShards(1, time.any(List.of(1, 2, 3))),
                            world -> List.of(new Faults(world), new ReplicasAgree(world), new TwoGateways(world)),
                            FeatureLevel.LATEST,
                            World::addGateway),
                    20),
            new Listed(
                    new Suite(
                            "contested-funds",
                            time -> Shape.small(time)
                                    .withShards(1, time.any(List.of(2, 3, 5)))
                                    .withFaultyMs(30_000),
                            world -> List.of(new ContestedFunds(world), new Faults(world), new ReplicasAgree(world)),
                            FeatureLevel.LATEST,
                            World::addGateway),
                    20),
            new Listed(
                    new Suite(
                            "alike-gateways",
                            time -> Shape.small(time).withShards(1, time.any(List.of(1, 2, 3))),
                            world -> List.of(new Faults(world), new ReplicasAgree(world), new AlikeGateways(world)),
                            FeatureLevel.LATEST,
                            World::addAlikeGateway),
                    10),
            new Listed(
                    new Suite("elections", Suites::electionShape, world -> payments(world, 150, new Ambush(world))),
                    200),
            new Listed(
                    new Suite(
                            "failover",
                            time -> Shape.small(time).withFaultyMs(6000),
                            world -> payments(world, 150, new Failover(world))),
                    50),
            new Listed(
                    new Suite(
                            "stale-leader",
                            time -> Shape.small(time).withShards(1, 1).withFaultyMs(6000),
                            world -> payments(world, 150, new StaleLeader(world))),
                    20),
            new Listed(
                    new Suite(
                            "close-calls",
                            time -> electionShape(time).withFaultyMs(time.between(1000, 2000)),
                            world -> List.of(new CloseCalls(world), new ReplicasAgree(world))),
                    80),
            new Listed(new Suite("double-loss", Suites::lossShape, Suites::doubleLoss), 50),
            new Listed(new Suite("console", Shape::small, world -> standard(world, new Operator(world))), 30),
            new Listed(new Suite("busy", Suites::busyShape, world -> payments(world, 5, new Faults(world))), 2));

    private static final List<Listed> PLAIN = Stream.of(
                    SMALL.stream(),
                    GatewaySuites.all(),
                    OverlapSuites.all(),
                    NetworkSuites.all(),
                    ScaleSuites.all(),
                    SlownessSuites.all(),
                    StorageSuites.all(),
                    StoreSuites.all(),
                    ConsensusSuites.all(),
                    FiveReplicaSuites.all(),
                    RoundSuites.all(),
                    PendingSuites.all(),
                    SupportSuites.all(),
                    CartSuites.all(),
                    HoldSuites.all(),
                    RestoreSuites.all(),
                    ChallengeSuites.all(),
                    AttemptSuites.all(),
                    ControlSuites.all(),
                    HealthySuites.all(),
                    PartSuites.all(),
                    SplitSuites.all())
            .flatMap(each -> each)
            .toList();

    public static final List<Listed> ALL = Stream.of(
                    PLAIN.stream(), GatewayVariants.of(PLAIN), StripeSuites.of(PLAIN), TierSuites.of(PLAIN))
            .flatMap(each -> each)
            .toList();

    private Suites() {}

    public static Suite named(String name) {
        return ALL.stream()
                .map(Listed::suite)
                .filter(suite -> suite.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the suites are "
                        + ALL.stream().map(listed -> listed.suite.name()).toList()));
    }

    /** Light payment traffic under every kind of fault, with every check, and these scenarios too. */
    public static List<Scenario> standard(World world, Scenario... more) {
        List<Scenario> parts = payments(world, world.time().between(100, 600), new Faults(world));
        parts.addAll(List.of(more));
        return parts;
    }

    /** Payment traffic with every check, and no faults but those of these scenarios. */
    public static List<Scenario> payments(World world, long meanGapMs, Scenario... more) {
        return withChecks(world, new Payments(world, meanGapMs), more);
    }

    private static List<Scenario> withChecks(World world, Payments payments, Scenario... more) {
        List<Scenario> parts = new ArrayList<>(List.of(more));
        parts.addAll(List.of(payments, new Fence(world), new UndoingLeavesASign(world), new ReplicasAgree(world)));
        return parts;
    }

    static List<Scenario> withAilments(World world) {
        Faults faults = new Faults(world);
        return payments(
                world, world.time().between(100, 600), faults, new Namesakes(world, faults), new Ailments(world));
    }

    /** In half of the runs the gateway also takes money back. Those facts are awaited before the payments are inspected. */
    private static List<Scenario> faults(World world) {
        if (world.time().chance(0.5)) {
            return withAilments(world);
        }
        Discrepancies facts = Discrepancies.ofLateFactsAlone(world);
        Faults faults = new Faults(world);
        return withChecks(
                world,
                new Payments(world, world.time().between(100, 600), facts.failedLate()),
                faults,
                new Namesakes(world, faults),
                new Ailments(world),
                facts,
                new LegsMoveForward(world));
    }

    /** It has sales of its own, since the payment checks know only the payouts that clients ask for. */
    private static List<Scenario> finance(World world) {
        return List.of(new Faults(world), new Fence(world), new ReplicasAgree(world), new FinanceTeam(world));
    }

    private static Shape electionShape(Timeline time) {
        return Shape.small(time).withNodes(3, 0).withShards(1, 1).withFaultyMs(15_000);
    }

    /** Planted breaks make the journal differ from the true record on purpose, so this has traffic and checks of its own. */
    private static List<Scenario> reconcile(World world, Scenario... more) {
        Scenario subscribers = new Subscribers(world);
        return Stream.concat(
                        Stream.of(
                                new Faults(world),
                                new Discrepancies(world),
                                subscribers,
                                new ReplicasAgree(world),
                                new StoriesAddUp(world)),
                        Stream.of(more))
                .toList();
    }

    /** Long enough for breaks to be proved, and for some rows to be saved whole, while nodes still fail. */
    private static Shape reconcileShape(Timeline time) {
        return Shape.small(time).withFaultyMs(time.between(15_000, 90_000));
    }

    private static Shape lossShape(Timeline time) {
        return Shape.small(time).withNodes(3, 0).withFaultyMs(7000);
    }

    /** An accepted loss breaks the promises about earlier payments, so those are checked only when a disk comes back. */
    private static List<Scenario> doubleLoss(World world) {
        return world.time().chance(0.5)
                ? payments(world, 150, new DoubleLoss(world, false))
                : List.of(new DoubleLoss(world, true));
    }

    /** Long enough for the consensus library to trim its log, and for a copy to take several pieces. */
    private static Shape busyShape(Timeline time) {
        return Shape.small(time).withShards(1, 1).withLogSegmentBytes(50_000).withFaultyMs(30_000);
    }

    private static Listed upgrade(String name, FeatureLevel from, int seeds) {
        return new Listed(new Suite(name, Shape::small, world -> standard(world, new Upgrade(world)), from), seeds);
    }

    private static Listed upgradeOfBooks(String name, FeatureLevel from) {
        return new Listed(
                new Suite(name, Suites::reconcileShape, world -> reconcile(world, new Upgrade(world)), from), 10);
    }
}
