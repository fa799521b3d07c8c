package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.world.Reply;

/** A full refund is one command, and makes a saga for each leg. The simulation itself fails a turn that makes too many. */
class FullRefundFloodTest extends ShopWorld {
    private static final int LEGS = 50;
    private static final int ORDERS = 300;

    @Test
    void aBurstOfLargeOnesIsTakenAFewAtATime() {
        shop.runJob(ORDERS, i -> new Shop.Call("PUT", "/v1/checkouts/big" + i + "?wait=9", Shop.order(0, LEGS, "")));
        // The gateway shows a pace, so that its slow start holds no refund back.
        shop.runJob(ORDERS / 3, FullRefundFloodTest::refund);
        time.passMs(100);

        List<Integer> burst = new ArrayList<>();
        for (int i = ORDERS / 3; i < ORDERS; i++) {
            world.client().call("PUT", refund(i).target(), "", reply -> burst.add(reply.status()));
        }
        Reply sale = world.client().await("PUT", "/v1/checkouts/small?wait=9", Shop.order(0, 1, ""));
        time.passUntil(() -> burst.size() == ORDERS - ORDERS / 3, 5000);

        assertThat(sale.text("status")).isEqualTo("completed");
        assertThat(burst)
                .containsOnly(202, 429)
                .filteredOn(status -> status == 202)
                .hasSizeBetween(6, 20);

        shop.runJob(ORDERS, FullRefundFloodTest::refund);
        time.passMs(10_000);
        shop.expectAll(ORDERS, i -> refund(i).target(), "succeeded");
    }

    private static Shop.Call refund(int order) {
        return new Shop.Call("PUT", "/v1/checkouts/big" + order + "/full-refunds/f", "");
    }
}
