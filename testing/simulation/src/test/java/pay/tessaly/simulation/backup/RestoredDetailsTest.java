package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Timeline;
import tools.jackson.databind.JsonNode;

/** What a restored payment shows beside its status and its amount. */
class RestoredDetailsTest {
    private static final String SALE = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok",
                 "legs": [{"seller": "a", "amount": 1000, "fee": 100}]}""";

    private final Shop shop = new Shop();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderWhoseLegsWereAllCanceledStaysPerLeg(boolean isInBackup) {
        if (!isInBackup) {
            shop.backUp();
        }
        shop.order("c", Shop.MANUAL, "a", "b");
        if (isInBackup) {
            shop.backUp();
        }
        shop.post("c/legs/a/cancel");
        shop.post("c/legs/b/cancel");
        shop.world.time().passMs(2000);
        shop.restoreAndPromote();
        shop.steps.await("can_fail");
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.post("c/legs/a/cancel");

        JsonNode order = shop.world.client().get("/v1/checkouts/c");
        assertThat(order.path("per_leg").asBoolean(false)).isTrue();
        assertThat(order.path("status").asString()).isEqualTo("compensated");
        assertThat(order.findValuesAsString("reason")).containsExactly("canceled", "canceled", "canceled");
    }

    @Test
    void refundsThatAreSentAgainInAnotherOrderKeepTheirFees() {
        List<Long> fees = refundAndLose();

        assertThat(List.of(refund("second"), refund("first")).reversed()).isEqualTo(fees);
    }

    @Test
    void butTheirSumAndTheBalanceAreAsTheyWere() {
        List<Long> fees = refundAndLose();

        assertThat(refund("second") + refund("first")).isEqualTo(fees.getFirst() + fees.getLast());
        assertThat(shop.payable("a")).isEqualTo(900 - 10 + 1);
    }

    /** The second is sent again, and the first is booked from its row. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundThatNobodySendsAgainKeepsItsFeeTimeAndKey(boolean isSaleLost) {
        Runnable sell = () -> shop.call("PUT", "/v1/checkouts/c?wait=5", SALE);
        if (isSaleLost) {
            shop.backUp();
            sell.run();
        } else {
            sell.run();
            shop.backUp();
        }
        refund("first");
        refund("second");
        List<String> before = details();
        shop.restoreAndPromote();
        sell.run();
        if (isSaleLost) {
            // Calls on it get 503 until it is looked up, 65 s after the promotion, and the client insists for only a
            // minute.
            shop.world.time().passMs(10_000);
        }
        refund("second");
        shop.steps.resume("{}");
        shop.world.time().passMs(10_000);

        assertThat(details()).isEqualTo(before);
        assertThat(shop.payable("a")).isEqualTo(900 - 10 + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundKeepsItsFeeThoughItsCaptureFailedAfterIt(boolean isSaleLost) {
        if (isSaleLost) {
            shop.backUp();
        }
        shop.call("PUT", "/v1/checkouts/c?wait=5", SALE);
        if (!isSaleLost) {
            shop.backUp();
        }
        List<Long> fees = List.of(refund("first"), refund("second"));
        shop.failLate(OperationType.CAPTURE);
        long payable = shop.payable("a");
        shop.restoreAndPromote();
        shop.call("PUT", "/v1/checkouts/c?wait=5", SALE);
        shop.steps.await("can_resume");

        assertThat(List.of(refund("second"), refund("first")).reversed()).isEqualTo(fees);
        assertThat(shop.payable("a")).isEqualTo(payable);
    }

    @Test
    void aPendingRefundThatNobodySendsAgainIsBookedFromTheProvidersList() {
        shop.sell("c", "a");
        shop.backUp();
        shop.sell("lost", "a");
        shop.world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        shop.refund("c", "a", 100);
        shop.refund("lost", "a", 100);
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.steps.nameKnownGateways();
        String list = "{\"references\": [\"%1$s:r:c:r:1\", \"%1$s:r:lost:r:1\"]}"
                .formatted(shop.world.placement().orElseThrow().clusterName());
        shop.steps.require("pending", list);
        shop.steps.require("pending", list);

        assertThat(shop.payable("a")).isEqualTo(900);
        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("pending");
        assertThat(shop.made(OperationType.REFUND)).hasSize(2);
    }

    @Test
    void whatMayBeLostIsNotSaidNeverToHaveExisted() {
        shop.backUp();
        shop.payOut("a", "p", 5);
        shop.restoreAndPromote();
        assertThat(shop.call("GET", "/v1/sellers/a/payouts/p", "").text("code")).isEqualTo("maybe_lost");
        shop.steps.resume("{}");
        assertThat(shop.call("GET", "/v1/sellers/a/payouts/p", "").text("code")).isEqualTo("maybe_lost");
        assertThat(shop.call("GET", "/v1/sellers/a/payouts/new", "").text("code"))
                .isEqualTo("not_found");
    }

    /** The restored ledger answers for ended periods before it knows of the refund, and those answers must stand. */
    @Test
    void aRecoveredRefundIsPostedAndFinishedAfterThePeriodsThatWereRead() {
        refundAndLose();
        Instant end = Instant.ofEpochMilli(Timeline.EPOCH_MS + shop.world.time().nowMs() - 1000);
        String statement = "/v1/sellers/a/statement?currency=USD&to=" + end + "&from=" + end.minusSeconds(3600);
        JsonNode before = shop.world.client().get(statement);
        assertThat(before.path("closed").asBoolean()).isTrue();
        shop.steps.resume("{}");
        shop.world.time().passMs(10_000);

        assertThat(shop.payable("a")).isEqualTo(900 - 10 + 1);
        assertThat(shop.world.client().get(statement)).isEqualTo(before);
        JsonNode refund = shop.world.client().get("/v1/checkouts/c/refunds/first");
        assertThat(Instant.parse(refund.required("created_at").asString())).isBefore(end);
        assertThat(Instant.parse(refund.required("finished_at").asString())).isAfter(end);
    }

    private List<String> details() {
        return Stream.of("first", "second")
                .map(id -> shop.world.client().get("/v1/checkouts/c/refunds/" + id))
                .flatMap(refund -> Stream.of("fee", "created_at", "key")
                        .map(field -> refund.required(field).asString()))
                .toList();
    }

    private List<Long> refundAndLose() {
        shop.call("PUT", "/v1/checkouts/c?wait=5", SALE);
        shop.backUp();
        List<Long> fees = List.of(refund("first"), refund("second"));
        shop.restoreAndPromote();
        return fees;
    }

    /** Gives its fee. */
    private long refund(String id) {
        return shop.call("PUT", "/v1/checkouts/c/refunds/" + id + "?wait=5", "{\"seller\": \"a\", \"amount\": 5}")
                .number("fee");
    }
}
