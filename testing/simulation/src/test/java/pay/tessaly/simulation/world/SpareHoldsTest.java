package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.gatewaysimulator.model.OperationType.AUTHORIZATION;
import static pay.tessaly.gatewaysimulator.model.OperationType.CAPTURE;
import static pay.tessaly.gatewaysimulator.model.OperationType.VOID;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;

/** No card keeps a hold that its checkout doesn't use. */
class SpareHoldsTest extends DoubtWorld {
    private long spareHolds() {
        Set<String> used = Stream.concat(made(CAPTURE).stream(), made(VOID).stream())
                .map(OperationRecord::parent)
                .collect(Collectors.toSet());
        return made(AUTHORIZATION).stream()
                .filter(hold -> !used.contains(hold.id()))
                .count();
    }

    private void doubleHolds(int checkouts) {
        breach("\"key_ttl_ms\": 1000");
        for (int from = 0; from < checkouts; from += 100) {
            weather("\"drop_response\": 1");
            for (int number = from; number < Math.min(checkouts, from + 100); number++) {
                order(CHECKOUT + number, "tok");
            }
            time.passMs(100);
            calm();
            time.passMs(8000);
        }
    }

    @Test
    void everySecondHoldIsVoided() {
        doubleHolds(1200);
        assertThat(spareHolds()).isGreaterThan(1100);

        time.passMs(200_000);

        assertThat(spareHolds()).isZero();
    }

    @Test
    void theRefundOfASpareHoldsCaptureGetsNewKeysUntilOneSucceeds() {
        doubleHolds(1);
        captureTheSpareHold();
        answer(request -> request.target().equals("/v1/refunds"), STORED_ERROR);
        time.passMs(1_200_000);
        assertThat(refundKeys()).isGreaterThan(20);
        long keys = refundKeys();
        time.passMs(300_000);
        assertThat(refundKeys() - keys).isBetween(1L, 5L);

        heal();
        time.passMs(600_000);

        assertThat(made(OperationType.REFUND))
                .extracting(OperationRecord::parent)
                .containsExactly(made(CAPTURE).getLast().id());
    }

    /** As an early capture does, if its leader is lost before the hold is committed. */
    private void captureTheSpareHold() {
        String own = made(CAPTURE).getLast().parent();
        String spare = made(AUTHORIZATION).stream()
                .skip(1)
                .map(OperationRecord::id)
                .filter(id -> !id.equals(own))
                .findFirst()
                .orElseThrow();
        Request sent = requests.stream()
                .filter(each -> each.target().equals("/v1/captures"))
                .findFirst()
                .orElseThrow();
        byte[] body = new String(sent.body(), UTF_8).replace(own, spare).getBytes(UTF_8);
        world.gateway().repeat(new Request("POST", sent.target(), sent.headers(), body), "early");
        time.passMs(1000);
        assertThat(made(CAPTURE).getLast().parent()).isEqualTo(spare);
    }

    @Test
    void aWatchOutlastsASearchThatIsBehind() {
        doubleHolds(1);
        breach("\"search_lag_ms\": 300000");

        time.passMs(330_000);

        assertThat(spareHolds()).isZero();
    }

    @Test
    void aCallbackForAHoldThatComesAfterTheWatchHasItVoided() {
        breach("\"error_completes_ms\": 1000000");
        in("\"error_500_before\": 1", () -> order(CHECKOUT, "tok"));
        time.passMs(1_010_000);
        assertThat(spareHolds()).isOne();

        world.gateway().callBack("""
                {"operation": {"id": "%s", "type": "authorization", "status": "succeeded", "reference": "%s:a:order::1",
                 "amount": 1500, "currency": "USD"}}""".formatted(
                        made(AUTHORIZATION).getLast().id(),
                        world.placement().orElseThrow().clusterName()));
        time.passMs(30_000);

        assertThat(spareHolds()).isZero();
    }

    /** It has no row in the feed and its callback is lost, so only a search can find it. */
    @Test
    void aHoldThatComesAfterTheWatchIsVoided() {
        breach("\"error_completes_ms\": 1000000");
        in("\"error_500_before\": 1", () -> order(CHECKOUT, "tok"));
        time.passMs(1_010_000);
        assertThat(spareHolds()).isOne();

        time.passMs(820_000);

        assertThat(spareHolds()).isZero();
    }

    @Test
    void aShardThatKeepsChangingHandsStillSearches() {
        doubleHolds(1);
        for (int crashes = 0; crashes < 4; crashes++) {
            time.passMs(120_000);
            crashLeaders();
        }
        time.passMs(30_000);

        assertThat(spareHolds()).isZero();
    }

    @Test
    void watchesThatGoOnStarveNoLaterSearch() {
        breach("\"error_completes_ms\": 1000000");
        in("\"error_500_before\": 1", () -> order(CHECKOUT, "tok"));
        time.passMs(1_400_000);
        answer(
                request -> isSearch(request) && request.target().matches(".*:a:order[0-9].*"),
                json(200, "{\"operations\": []}"));
        doubleHolds(1800);
        time.passMs(300_000);

        assertThat(made(VOID)).hasSize(1);
    }

    @Test
    void closingItsKeysEndsAWatchAtOnce() {
        doubleHolds(1);
        breach("\"search_lag_ms\": 3600000");
        declare(GatewayProfile.STANDARD.with(Set.of(GatewayProfile.Feature.CLOSES_KEYS)));
        crashLeaders();
        time.passMs(40_000);
        assertThat(spareHolds()).isZero();
        requests.clear();

        time.passMs(300_000);

        assertThat(requests).allMatch(request -> request.target().startsWith("/v1/settlements"));
    }
}
