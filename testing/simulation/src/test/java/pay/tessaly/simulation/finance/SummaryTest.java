package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.World;

class SummaryTest {
    private static final String ORDER =
            "{'shopper':'u','currency':'USD','payment_method':'tok','capture':'manual','legs':[{'seller':'s','amount':1000%s}]}";

    @Test
    void aChargebackCountsWholeThoughSomeWasRefunded() {
        var shop = new TwoPayers();
        shop.refund(shop.sell(1, "s", 10_000), "s", 4000);
        shop.tell("chargebacks", OperationType.CAPTURE);
        assertThat(shop.summary().path("chargebacks").asLong()).isEqualTo(10_000);
        shop.restartAll();
        shop.tell("chargeback-reversals", OperationType.CHARGEBACK);
        assertThat(shop.summary().path("chargebacks").asLong()).isZero();
        shop.call("PUT", "/v1/verifications/v", "{}");
        shop.time.passMs(10_000);
        assertThat(shop.call("PUT", "/v1/verifications/v", "{}").text("status")).isEqualTo("passed");
    }

    @Test
    void soDoesOneOfWhichNoSellerBearsAny() {
        var shop = new TwoPayers();
        shop.refund(shop.sell(1, "s", 10_000), "s", 10_000);
        shop.tell("chargebacks", OperationType.CAPTURE);
        assertThat(shop.summary().path("chargebacks").asLong()).isEqualTo(10_000);
    }

    @Test
    void paymentsThatBeganBeforeTheUpgradeCountAtTheirGateways() {
        var shop = new TwoPayers(FeatureLevel.V0_4, World::addGateway);
        IntStream.range(0, 12)
                .forEach(order -> shop.call("PUT", "/v1/checkouts/c" + order + "?wait=2", ORDER.formatted("")));
        for (int order = 0; order < 12; order++) {
            if (order == 6) {
                shop.restartAll();
            }
            shop.call("POST", "/v1/checkouts/c" + order + "/capture?wait=5", "");
        }
        assertThat(shop.summary().path("gateways").valueStream())
                .map(row -> row.path("gateway").asString("")
                        + ' '
                        + row.path("captures").asLong())
                .isEqualTo(IntStream.of(1, 2)
                        .mapToObj(gateway -> "gateway-" + gateway + ' ' + shop.heldAt(gateway))
                        .toList());
    }

    @Test
    void lateFailuresTellWhatTheGiftCardGetsOrPaysAgain() {
        var shop = new TwoPayers(FeatureLevel.LATEST, _ -> {});
        shop.call("PUT", "/v1/checkouts/c?wait=2", ORDER.formatted(",'funding':[{'source':'gift','amount':600}]"));
        shop.call("POST", "/v1/checkouts/c/capture?wait=5", "");
        shop.refund("c", "s", 100);
        shop.tell("failures", OperationType.REFUND);
        shop.tell("failures", OperationType.CAPTURE);
        assertThat(shop.world.client().get("/v1/late-facts").path("late_facts").valueStream())
                .map(fact -> fact.path("type").asString()
                        + ' '
                        + fact.at("/funding/0/amount").asLong(0))
                .containsExactly("refund_failure 60", "capture_failure 600");
    }
}
