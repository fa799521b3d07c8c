package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.simulation.finance.IdleGateway;
import pay.tessaly.simulation.reconcile.CarelessFeed;
import pay.tessaly.simulation.reconcile.EmptiedFeed;
import pay.tessaly.simulation.reconcile.WithheldFeed;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.World;

/** Other suites, run again at a gateway that differs from the standard one. Each map has the seeds that a build runs. */
final class GatewayVariants {
    private static final Map<String, Integer> CLOSING = Map.of(
            "broken-bounds", 24,
            "faults", 40,
            "upgrade", 6,
            "restore", 6,
            "lost-history", 4,
            "challenges", 4,
            "split-legs", 2);

    private static final Map<String, Integer> LONG_IDS =
            Map.of("faults", 8, "reconcile", 4, "restore", 2, "lost-history", 1);

    private static final Map<String, Integer> SECOND = Map.of("reconcile", 6, "carts", 1, "legs", 1, "lost-history", 1);

    private static final Map<String, Integer> ONE_CAPTURE = Map.ofEntries(
            Map.entry("faults", 30),
            Map.entry("early-captures", 12),
            Map.entry("challenges", 3),
            Map.entry("legs", 4),
            Map.entry("expiring-legs", 1),
            Map.entry("split-legs", 1),
            Map.entry("reconcile", 4),
            Map.entry("carts", 3),
            Map.entry("warehouse", 1),
            Map.entry("console", 1),
            Map.entry("broken-bounds", 3),
            Map.entry("gateway-failover", 2),
            Map.entry("restore", 2),
            Map.entry("resend", 1),
            Map.entry("early-resend", 1),
            Map.entry("lost-history", 3),
            Map.entry("lost-books", 2),
            Map.entry("carts-restore", 2),
            Map.entry("restored-challenges", 1),
            Map.entry("restored-failover", 1),
            Map.entry("seller-risk", 2),
            Map.entry("attempts", 2),
            Map.entry("restored-attempts", 1),
            Map.entry("take-over-carts", 1));

    private GatewayVariants() {}

    static Stream<Listed> of(List<Listed> plain) {
        return Stream.of(
                        variants(plain, "closing-", CLOSING, GatewayVariants::closeKeys),
                        variants(
                                plain,
                                "stated-closing-",
                                Map.of("faults", 6, "upgrade", 2),
                                world -> world.gateway().showClosing()),
                        variants(
                                plain,
                                "one-capture-",
                                ONE_CAPTURE,
                                world -> world.gateway().allowOneCapture()),
                        variants(
                                plain,
                                "short-holds-",
                                Map.of("expiring-legs", 1),
                                world -> world.gateway().state("{\"hold_ms\": 410400000}")),
                        variants(plain, "two-gateways-", Map.of("seller-risk", 2), World::addGateway),
                        variants(plain, "long-ids-", LONG_IDS, GatewayVariants::lengthenIds),
                        variants(plain, "careless-feed-", Map.of("reconcile", 3), CarelessFeed::serve),
                        variants(plain, "emptied-feed-", Map.of("reconcile", 2), EmptiedFeed::serve),
                        variants(plain, "withheld-feed-", Map.of("reconcile", 2), WithheldFeed::serve),
                        variants(plain, SECOND, GatewayVariants::atSecondGateway))
                .flatMap(Function.identity());
    }

    private static void closeKeys(World world) {
        world.declare(new GatewayProfile(30_000, 2000, true, true, Set.of(GatewayProfile.Feature.CLOSES_KEYS)));
    }

    private static void lengthenIds(World world) {
        world.gateway().control("PUT", "/sim/ids", "{\"length\": 255}");
    }

    private static Suite atSecondGateway(Suite suite) {
        return suite.variant("second-gateway-", World::addGatewayInFront).after(IdleGateway::new);
    }

    private static Stream<Listed> variants(
            List<Listed> plain, String prefix, Map<String, Integer> seeds, Consumer<World> setUp) {
        return variants(plain, seeds, suite -> suite.variant(prefix, setUp));
    }

    static Stream<Listed> variants(List<Listed> plain, Map<String, Integer> seeds, UnaryOperator<Suite> change) {
        return plain.stream()
                .map(Listed::suite)
                .filter(suite -> seeds.containsKey(suite.name()))
                .map(suite -> new Listed(change.apply(suite), seeds.getOrDefault(suite.name(), 0)));
    }
}
