package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationType;

/** The gateway's ids grow long. */
class LongIdsTest extends DoubtWorld {
    private void lengthenIds(int chars) {
        world.gateway().control("PUT", "/sim/ids", "{\"length\": " + chars + '}');
    }

    @Test
    void aPayoutWithTheLongestIdIsPaidReconciledAndFound() {
        lengthenIds(255);
        payOut();
        time.passMs(30_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(world.client().get("/v1/reconciliation").path("matched").asLong())
                .isEqualTo(3);
        assertThat(world.client()
                        .get("/v1/search/payouts?gateway_operation="
                                + made(OperationType.PAYOUT).getFirst().id())
                        .findValuesAsString("id"))
                .containsExactly("p");
    }

    @Test
    @ExpectedToFail(value = "long-operation-id-strands-payout", withExceptions = AssertionError.class)
    void aPayoutWithALongerOneEndsInTime() {
        lengthenIds(256);
        payOut();
        time.passMs(60_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
    }

    @Test
    void aLongerOneIsNamedAsTheCauseAndNotPaidAgain() {
        lengthenIds(256);
        payOut();
        time.passMs(150_000);

        assertThat(world.client().get("/v1/stuck-transfers").findValuesAsString("cause"))
                .containsExactly("gateway_id_too_long");
        String word = "{\"reference\": \"%s:p:a:p:1\", \"outcome\": \"succeeded\", \"gateway_operation\": \"%s\"}"
                .formatted(
                        world.placement().orElseThrow().clusterName(),
                        made(OperationType.PAYOUT).getFirst().id());
        assertThat(world.client().await("POST", "/v1/stuck-calls/settle", word).text("detail"))
                .contains("too long", "256");

        lengthenIds(255);
        time.passMs(10_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
    }
}
