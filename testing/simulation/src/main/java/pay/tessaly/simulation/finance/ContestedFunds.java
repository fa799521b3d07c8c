package pay.tessaly.simulation.finance;

import java.util.List;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Sellers sell at one gateway, and bank transfers move most of that money to the other, so every ledger shard must borrow. Requests and
 * runs then pay at the same moments, while nodes fail. In the end every seller is paid, and each gateway has paid exactly what it had.
 */
public final class ContestedFunds implements Scenario {
    private static final int SELLERS = 24;
    private static final long BALANCE = 1000;

    private final World world;
    private final Timeline time;
    private final List<Long> funds;
    private int ids;
    private final OpenRequests open;

    /** It lets time pass, so it must be made before any faults are. */
    public ContestedFunds(World world) {
        this.world = world;
        open = new OpenRequests(world);
        time = world.time();
        world.gateways().forEach(each -> each.setWeather(Weather.INSTANT));
        for (int seller = 0; seller < SELLERS; seller++) {
            open.finish(
                    "/v1/checkouts/c" + seller,
                    "{'shopper':'u','currency':'USD','payment_methods':[{'gateway':'gateway-1','token':'tok'}],'legs':[{'seller':'g%d','amount':%d}]}"
                            .formatted(seller, BALANCE));
        }
        long moved = BALANCE * time.between(SELLERS / 2, SELLERS - 1);
        funds = List.of(SELLERS * BALANCE - moved, moved);
        for (int place = 0; place < 2; place++) {
            String row = "{\"currency\": \"USD\", \"amount\": %d}".formatted(place == 0 ? -moved : moved);
            world.gateways().get(place).control("POST", "/sim/bank-transfers", row);
        }
        time.passMs(15_000);
        time.repeat(2000, world::isFaulty, this::payAtOnce);
    }

    private void payAtOnce() {
        for (int left = 6; left > 0; left--) {
            open.finish(
                    "/v1/sellers/g" + time.random().nextInt(SELLERS) + "/payouts/p" + ids++,
                    "{'currency':'USD','amount':" + BALANCE + '}');
        }
        if (time.chance(0.2)) {
            open.finish("/v1/payout-runs/r" + ids++, "{'currency':'USD'}");
        }
    }

    @Override
    public String unfinished() {
        return open.count() == 0 ? "" : open.count() + " payouts or runs are open";
    }

    @Override
    public void inspect() {
        world.gateways().forEach(each -> each.setWeather(Weather.INSTANT));
        open.finish("/v1/payout-runs/last", "{'currency':'USD'}");
        Violation.unless(time.passUntil(() -> open.count() == 0, 60_000), "the last run never ends");
    }

    @Override
    public void audit() {
        List<Long> paid = world.gateways().stream()
                .map(gateway -> gateway.operations().stream()
                        .filter(made ->
                                made.type() == OperationType.PAYOUT && made.status() == OperationStatus.SUCCEEDED)
                        .mapToLong(OperationRecord::amount)
                        .sum())
                .toList();
        Violation.unless(paid.equals(funds), "the gateways had %s, and paid %s", funds, paid);
    }
}
