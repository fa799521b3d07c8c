package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;

/** The gateway loses or holds up three calls in ten for an hour, and takes no more than a healthy sale needs. */
class LongBrownoutTest extends ShopWorld {
    private static final int PER_S = 5;
    private static final String BROWNOUT = """
            {"latency_ms": {"p50": 800, "p99": 4000}, "drop_request": 0.12, "drop_response": 0.12, "late": 0.06,
             "late_ms": [5000, 30000], "async": 0.1, "duplicate_callback": 0.15, "lose_callback": 0.15}""";

    LongBrownoutTest() {
        super(3, 1);
    }

    @Test
    void openWorkDoesNotGrowAndAllEndsInTheMinuteAfterIt() {
        front.limit(2 * PER_S);
        world.gateway().setWeather(Weather.parse(BROWNOUT));
        List<Double> open = new ArrayList<>();
        double accepted = 0;
        for (int minute = 0; minute < 60; minute++) {
            accepted += shop.sell(PER_S, 60_000).acceptedShare() / 60;
            open.add(gauge("tpay_open_checkouts") + gauge("tpay_open_gateway_calls"));
        }
        weather("\"async\": 0");
        time.passMs(60_000);

        assertThat(gauge("tpay_open_checkouts")).isZero();
        assertThat(accepted).isGreaterThan(0.45);
        assertThat(Collections.max(open.subList(30, 60))).isLessThan(1.5 * Collections.max(open.subList(0, 15)));
        shop.expectAllCompleted();
    }

    @Test
    void lostTransfersKeepNoNewOnesOut() {
        shop.sell(100, 12_000);
        shop.creditSellers(1200);
        world.gateway().setWeather(Weather.parse(BROWNOUT));
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 1200; i++) {
            world.client().call("PUT", refundOf(i), "{\"seller\": \"s0\", \"amount\": 10}", replies::add);
            String payout = "/v1/sellers/s" + i + "/payouts/p";
            world.client().call("PUT", payout, "{\"currency\": \"USD\", \"amount\": 1}", replies::add);
            time.passMs(100);
        }
        time.passMs(5000);

        assertThat(replies.stream().filter(reply -> !reply.isSuccess()).count()).isLessThan(replies.size() / 100);
    }

    private double gauge(String name) {
        return world.machines().stream()
                .flatMap(machine -> world.client()
                        .await(() -> machine, "GET", "/metrics", "")
                        .body()
                        .asString()
                        .lines())
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
