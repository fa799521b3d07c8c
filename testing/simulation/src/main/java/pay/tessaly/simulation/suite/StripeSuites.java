package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.stripe.ConnectedSellers;
import pay.tessaly.simulation.stripe.StripeMarket;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.World;

/** The suites in which the nodes call the fake Stripe through their connector. */
final class StripeSuites {
    /** Other suites, with the seeds that a build runs. Their checks know no fees. */
    private static final Map<String, Integer> VARIANTS =
            Map.of("elections", 6, "failover", 4, "faults", 10, "restore", 2, "legs", 2, "lost-books", 2);

    /** These leave their own set-up out, since it may add a gateway, and a cluster at Stripe has no other. */
    private static final Map<String, Integer> ALONE = Map.of("attempts", 2, "restored-attempts", 2);

    private StripeSuites() {}

    static Stream<Listed> of(List<Listed> plain) {
        Suite own = new Suite(
                "stripe",
                time -> Shape.small(time).withKeyTtlMs(time.any(List.of(86_400_000L, 86_400_000L, 45_000L))),
                world -> List.of(
                        new ConnectedSellers(world),
                        new StripeMarket(world),
                        new Faults(world),
                        new ReplicasAgree(world)),
                FeatureLevel.LATEST,
                world -> world.gateway().playStripe());
        return Stream.of(
                        Stream.of(new Listed(own, 12)),
                        GatewayVariants.variants(plain, VARIANTS, StripeSuites::atStripe),
                        GatewayVariants.variants(
                                plain,
                                ALONE,
                                suite -> atStripe(new Suite(
                                        suite.name(), suite.shape(), suite.scenarios(), suite.foundedAt(), _ -> {}))))
                .flatMap(Function.identity());
    }

    private static Suite atStripe(Suite suite) {
        return suite.variant("stripe-", StripeSuites::playWithoutFees).after(ConnectedSellers::new);
    }

    private static void playWithoutFees(World world) {
        world.gateway().playStripe();
        world.gateway().setTerms("{\"fee_bps\": 0, \"fee_fixed\": 0, \"dispute_fee\": 0, \"checks_balance\": false}");
    }
}
