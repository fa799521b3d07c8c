package pay.tessaly.simulation.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.simulation.world.FeedPages;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

class BreakResolutionTest {
    private static final String HEADER = "seq,id,type,reference,parent,currency,amount\n";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @BeforeEach
    void found() {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
    }

    @Test
    void aTransferAboveTheLimitOfAPaymentIsBooked() {
        serveOnly("1,op,bank_transfer,,,IDR,-2000000000000\n");

        assertThat(clearing("IDR")).isEqualTo(2_000_000_000_000L);
    }

    @Test
    void eachEventOfABreakHasItsOwnTime() {
        world.client().await("PUT", "/v1/checkouts/c?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1000}]}""");
        world.client().await("PUT", "/v1/checkouts/c/refunds/r?wait=5", "{\"seller\": \"a\", \"amount\": 1000}");
        StringBuilder feed = new StringBuilder(world.gateway().settlements());
        String[] capture = feed.toString().lines().toList().get(1).split(",", -1);
        world.gateway().intercept(request -> FeedPages.of(feed.toString(), request));
        Runnable chargeBack = () -> {
            long seq = feed.toString().lines().count();
            feed.append("%d,dispute%d,chargeback,%s,%s,USD,200,t\n".formatted(seq, seq, capture[3], capture[1]));
            time.passMs(10_000);
        };
        chargeBack.run();
        chargeBack.run();
        assertThat(resolve(openBreak(), "'resolution': 'write_off'").isSuccess())
                .isTrue();
        time.passMs(3000);
        chargeBack.run();

        List<JsonNode> events = world.client()
                .get("/v1/events?types=break.opened,break.resolved")
                .path("events")
                .valueStream()
                .toList();
        assertThat(events)
                .map(event -> event.path("type").asString())
                .containsExactly("break.opened", "break.opened", "break.resolved", "break.opened");
        assertThat(events)
                .map(event -> Instant.parse(event.path("timestamp").asString()))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void totalsStayExactBeyondALong() {
        String most = Long.toString(Movement.MAX_AMOUNT);
        serveOnly(IntStream.rangeClosed(1, 20)
                .mapToObj(row -> row + ",op" + row + ",bank_transfer,,,IDR," + most + '\n')
                .collect(Collectors.joining()));
        String total = new BigInteger(most).multiply(BigInteger.valueOf(20)).toString();

        JsonNode status = world.client().get("/v1/reconciliation");
        assertThat(status.get("totals_match").asBoolean()).isTrue();
        assertThat(List.of(
                        status.at("/currencies/0/gateway"),
                        status.at("/currencies/0/clearing"),
                        status.at("/feeds/0/balances/0/amount"),
                        world.client().get("/v1/trial-balance").at("/currencies/0/debits"),
                        world.client()
                                .get("/v1/accounts/gateway:clearing?currency=IDR")
                                .get("debits")))
                .allSatisfy(each -> assertThat(each).hasToString(total));
    }

    @Test
    void aRowWhoseAmountCannotBeReadIsResolvedOnlyWithOne() {
        serveOnly("1,op,bank_transfer,,,USD,-12.50\n");
        String out = "'resolution': 'write_off', 'direction': 'out'";
        JsonNode open = openBreak();

        assertThat(resolve(open, out).text("detail")).startsWith("amount and currency must be given");
        assertThat(resolve(open, out + ", 'currency': 'USD', 'amount': 1250").status())
                .isEqualTo(200);
        assertThat(resolve(open, out + ", 'currency': 'USD', 'amount': 1250").status())
                .isEqualTo(200);
        assertThat(resolve(open, out + ", 'currency': 'USD', 'amount': 125").text("code"))
                .isEqualTo("already_resolved");
        assertThat(clearing("USD")).isEqualTo(1250);
    }

    @Test
    void aResolvedRowCountsInItsGatewaysBalance() {
        serveOnly("1,op,top_up,,,USD,5000\n");
        resolve(openBreak(), "'resolution': 'write_off', 'direction': 'in'");
        time.passMs(15_000);

        assertThat(world.client()
                        .get("/v1/reconciliation")
                        .at("/feeds/0/balances")
                        .toString())
                .contains("5000");
    }

    @Test
    void aFailureWithoutOneOfTheClustersReferencesCountsOnceInItsGatewaysBalance() {
        serveOnly("1,op,refund,by hand,,USD,6\n2,op,refund_failure,by hand,,USD,6\n3,other,refund,,,USD,1\n");

        assertThat(world.client()
                        .get("/v1/reconciliation")
                        .at("/feeds/0/balances/0/amount")
                        .asLong())
                .isEqualTo(-1);
        assertThat(clearing("USD")).isOne();
    }

    @Test
    void aBreakThatHasChangedSinceItWasSeenStaysOpen() {
        call(
                "PUT",
                "/v1/checkouts/c?wait=9",
                "{'shopper': 'u', 'currency': 'USD', 'payment_method': 'tok', 'legs': [{'seller': 's', 'amount': 100}]}");
        String capture = world.gateway().operations().getLast().id();
        call("PUT", "/v1/checkouts/c/refunds/r?wait=9", "{'seller': 's', 'amount': 60}");
        world.gateway().control("POST", "/sim/chargebacks", "{\"operation\": \"" + capture + "\"}");
        String chargeback = world.gateway().operations().getLast().id();
        time.passMs(10_000);
        JsonNode seen = openBreak();
        world.gateway()
                .control(
                        "POST", "/sim/chargeback-reversals", "{\"operation\": \"" + chargeback + "\", \"amount\": 20}");
        time.passMs(10_000);

        String toSeller = "'resolution': 'seller', 'version': ";
        assertThat(resolve(seen, toSeller + seen.get("version")).text("code")).isEqualTo("break_changed");
        JsonNode now = openBreak();
        assertThat(now.at("/surplus/0/amount").asLong()).isEqualTo(-40);
        assertThat(resolve(now, toSeller + now.get("version")).status()).isEqualTo(200);
        assertThat(resolve(now, toSeller + now.get("version")).status()).isEqualTo(200);
        assertThat(resolve(seen, toSeller + seen.get("version")).text("code")).isEqualTo("already_resolved");
    }

    private void serveOnly(String row) {
        world.gateway().intercept(request -> FeedPages.of(HEADER + row, request));
        time.passMs(15_000);
    }

    private JsonNode openBreak() {
        JsonNode open = world.client().get("/v1/reconciliation/breaks").get("breaks");
        assertThat(open).hasSize(1);
        return open.get(0);
    }

    private long clearing(String currency) {
        return world.client()
                .get("/v1/accounts/gateway:clearing?currency=" + currency)
                .get("balance")
                .asLong();
    }

    private Reply resolve(JsonNode open, String fields) {
        return call(
                "POST",
                "/v1/reconciliation/breaks/" + open.get("id").asString() + "/resolve",
                "{'note': 'n', " + fields + '}');
    }

    private Reply call(String method, String target, String json) {
        return world.client().await(method, target, json.replace('\'', '"'));
    }
}
