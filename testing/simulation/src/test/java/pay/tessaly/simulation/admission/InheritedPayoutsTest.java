package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.world.Machine;

class InheritedPayoutsTest extends ShopWorld {
    private static final int WITH_BANK = 2000;
    private static final int LOST = 200;

    @Test
    void lostPayoutsEndInTimeBesideASaleAndThoseThatAreWithTheBank() {
        shop.creditSellers(WITH_BANK);
        front.keepPayoutsPending(true);
        shop.runJob(WITH_BANK, seller -> payOut(seller, "slow"));
        time.passMs(20_000);
        answer(request -> request.target().equals("/v1/payouts"), 502);
        shop.runJob(LOST, seller -> payOut(seller, "lost"));
        time.passMs(125_000);
        declare("rate", 50);
        world.machines().forEach(Machine::kill);
        world.gateway().intercept(request -> request.target().equals("/v1/payouts") ? null : front.answer(request));
        world.machines().forEach(Machine::start);

        List<String> statuses = new ArrayList<>();
        for (int seller = 0; seller < LOST; seller++) {
            String path = payOut(seller, "lost").target();
            time.afterMs(
                    60_000, () -> world.client().insist("GET", path, "", reply -> statuses.add(reply.text("status"))));
        }
        shop.sell(40, 62_000);

        assertThat(statuses).filteredOn("paid"::equals).hasSize(LOST);
    }

    private static Shop.Call payOut(int seller, String id) {
        return new Shop.Call(
                "PUT", "/v1/sellers/s" + seller + "/payouts/" + id, "{\"currency\": \"USD\", \"amount\": 1}");
    }
}
