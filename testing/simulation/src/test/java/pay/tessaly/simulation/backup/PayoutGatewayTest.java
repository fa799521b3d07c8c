package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Reply;

/** A payout goes to a gateway that has the money, which a restored cluster would choose otherwise. */
class PayoutGatewayTest {
    /** The gateway that the seller hashes to. */
    private static final int USUAL = GatewayNumber.BY_HASH.place("a", 2);

    private static final int OTHER = 1 - USUAL;

    private final Shop shop = Shop.withTwoGateways();
    private int orders;

    @ParameterizedTest
    @ValueSource(strings = {"/sim/payout-returns", "/sim/failures"})
    void whatComesBackIsBookedAtThePayoutsOwnGateway(String control) {
        sellAt(OTHER, "a");
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("paid");
        gateway(OTHER)
                .control(
                        "POST",
                        control,
                        "{\"operation\": \"" + payoutsAt(OTHER).getFirst().id() + "\"}");
        shop.assertBooksAgree();

        assertThat(shop.payable("a")).isEqualTo(1000);
        assertThat(shop.world
                        .client()
                        .get("/v1/reconciliation")
                        .at("/feeds/" + OTHER + "/balances/0/amount")
                        .asLong())
                .isEqualTo(1000);
        assertThat(shop.payOut("a", "again", 5).text("status")).isEqualTo("paid");
        assertThat(payoutsAt(USUAL)).isEmpty();
    }

    @Test
    void oneThatNeedsBothItsSalesGoesWhereOtherSellersLeaveEnough() {
        sellAt(USUAL, "a");
        sellAt(OTHER, "a");
        sellAt(USUAL, "a");
        IntStream.range(0, 8).forEach(seller -> sellAt(OTHER, "s" + seller));
        shop.call("PUT", "/v1/sellers/a/payouts/p?wait=5", "{\"currency\": \"USD\", \"amount\": 3000}");

        assertThat(payoutsAt(OTHER)).map(OperationRecord::amount).containsExactly(3000L);
    }

    @Test
    void oneThatNoGatewayCoversAloneIsRefusedUntilOneDoes() {
        sellAt(USUAL, "a");
        sellAt(OTHER, "a");
        String both = "{\"currency\": \"USD\", \"amount\": 2000}";
        List<Reply> replies = new ArrayList<>();
        shop.world.client().call("PUT", "/v1/sellers/a/payouts/p", both, replies::add);
        shop.world.time().passMs(5000);
        Reply refused = replies.getFirst();

        assertThat(refused.status()).isEqualTo(503);
        assertThat(refused.text("detail")).contains("no single gateway");
        assertThat(List.of(USUAL, OTHER)).allMatch(place -> payoutsAt(place).isEmpty());
        assertThat(shop.payable("a")).isEqualTo(2000);

        sellAt(OTHER, "a");
        assertThat(shop.call("PUT", "/v1/sellers/a/payouts/p?wait=5", both).text("status"))
                .isEqualTo("paid");
        assertThat(payoutsAt(OTHER)).map(OperationRecord::amount).containsExactly(2000L);
    }

    @Test
    void aRunKeepsItsPaceBesideAGatewayThatHasNoMoney() {
        IntStream.range(0, 1000).forEach(seller -> sellAt(USUAL, "s" + seller));
        shop.call("PUT", "/v1/payout-runs/monday", "{\"currency\": \"USD\"}");
        shop.world.time().passMs(9000);

        assertThat(payoutsAt(USUAL).size()).isEqualTo(1000);
    }

    @Test
    void aRunDividesABalanceThatNoGatewayCoversAlone() {
        sellAt(USUAL, "a");
        sellAt(OTHER, "a");
        run("monday");

        assertThat(payoutsAt(OTHER)).map(OperationRecord::payout).containsExactly("run-monday");
        assertThat(payoutsAt(USUAL)).map(OperationRecord::payout).containsExactly("pt2-monday");
        assertThat(shop.world.client().get("/v1/payout-runs/monday").at("/paid"))
                .hasToString("{\"count\":1,\"amount\":2000}");
        assertThat(shop.payable("a")).isZero();
        shop.assertBooksAgree();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreFindsALaterPartThatIsStillPending(boolean isRunAgain) {
        sellAt(USUAL, "a");
        sellAt(OTHER, "a");
        shop.backUp();
        keepPending(USUAL);
        run("monday");
        gateway(USUAL).setWeather(Weather.INSTANT);
        shop.restoreAndPromote();
        if (isRunAgain) {
            run("monday");
        }
        shop.steps.await("can_resume");
        shop.steps.book();
        shop.steps.resume("{}");
        run("tuesday");
        shop.world.time().passMs(500_000);

        assertThat(payoutsAt(OTHER)).hasSize(1);
        assertThat(payoutsAt(USUAL)).map(OperationRecord::payout).containsExactly("pt2-monday");
        assertThat(shop.call("GET", "/v1/sellers/a/payouts/pt2-monday", "").text("status"))
                .isEqualTo("paid");
    }

    @Test
    void aRestoredRunCountsThePartThatTheLostClusterMade() {
        sellAt(USUAL, "a");
        sellAt(OTHER, "a");
        keepPending(OTHER);
        run("monday");
        shop.backUp();
        gateway(OTHER).setWeather(Weather.INSTANT);

        assertThat(shop.world.time().passUntil(() -> !payoutsAt(USUAL).isEmpty(), 900_000))
                .isTrue();
        gateway(USUAL).setWeather(Weather.INSTANT);
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.steps.book();
        shop.steps.resume("{}");
        shop.world.time().passMs(500_000);
        assertThat(shop.world.client().get("/v1/payout-runs/monday").at("/paid"))
                .hasToString("{\"count\":1,\"amount\":2000}");
    }

    /** A pending payout has no row, so only a search shows it. */
    @ParameterizedTest
    @CsvSource({
        "true, false, false",
        "true, true, false",
        "true, true, true",
        "false, false, false",
        "false, true, false"
    })
    void aRestoredClusterPaysNoSecondTimeAtAnotherGateway(boolean isPending, boolean isLate, boolean byRun) {
        sellAt(USUAL, "a");
        shop.backUp();
        sellAt(OTHER, "b");
        sellAt(OTHER, "b");
        sellAt(OTHER, "a");
        if (isPending) {
            keepPending(OTHER);
        }
        shop.payOut("a", "run-monday", 1);
        assertThat(payoutsAt(OTHER)).hasSize(1);
        shop.restoreAndPromote();
        if (isLate) {
            shop.steps.resume("{}");
            assertThat(shop.call("DELETE", "/v1/restore", "").status()).isEqualTo(200);
            shop.world.client().claimAllAreNew();
        }

        if (byRun) {
            shop.call("PUT", "/v1/payout-runs/monday", "{\"currency\": \"USD\", \"minimum\": 0}");
        } else {
            shop.payOut("a", "run-monday", 1);
        }
        if (!isLate) {
            shop.steps.resume("{}");
        }
        shop.world.time().passMs(isPending ? 220_000 : 30_000);

        assertThat(shop.call("GET", "/v1/sellers/a/payouts/run-monday", "").text("status"))
                .isEqualTo("paid");
        assertThat(payoutsAt(USUAL)).isEmpty();
        assertThat(payoutsAt(OTHER)).hasSize(1);
        assertThat(shop.world
                        .client()
                        .get("/v1/reconciliation/breaks?status=open")
                        .toString())
                .doesNotContain("payout");
    }

    @Test
    void oneThatIsBookedFromItsRowCountsForItsGatewayInTheSummary() {
        sellAt(USUAL, "a");
        shop.backUp();
        Instant made = Instant.parse(shop.payOut("a", "p", 5).text("created_at"));
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        assertThat(shop.payable("a")).isZero();

        LocalDate day = LocalDate.ofInstant(made, ZoneOffset.UTC);
        String path = "/v1/ledger-summary?from=" + day.minusDays(1) + "&to=" + day.plusDays(1);
        assertThat(shop.world.client().get(path).at("/currencies/0/gateways").valueStream())
                .map(row -> row.path("gateway").asString("")
                        + ' '
                        + row.path("payouts").asLong())
                .containsExactly("gateway-" + (USUAL + 1) + " -1000");
    }

    private void run(String id) {
        shop.call("PUT", "/v1/payout-runs/" + id, "{\"currency\": \"USD\", \"minimum\": 0}");
        shop.world.time().passMs(5000);
    }

    private void keepPending(int place) {
        gateway(place).setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 200000, \"p99\": 200000}}"));
    }

    private void sellAt(int place, String seller) {
        String id;
        do {
            id = "c" + orders++;
        } while (GatewayNumber.BY_HASH.place(id, 2) != place);
        shop.sell(id, seller);
    }

    private CardGateway gateway(int place) {
        return shop.world.gateways().get(place);
    }

    private List<OperationRecord> payoutsAt(int place) {
        return gateway(place).operations().stream()
                .filter(each -> each.type() == OperationType.PAYOUT)
                .toList();
    }
}
