package pay.tessaly.simulation.finance;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Sellers sell at two gateways with no fee, so the last run leaves no room for one wrong choice. In some seeds each keeps to one
 * gateway, and is paid by requests and by runs. In the others each sells at both, and runs must divide their balances.
 */
public final class TwoGateways implements Scenario {
    private static final int SELLERS = 8;

    private final World world;
    private final Timeline time;
    private final boolean sellAtBoth;
    private int ids;
    private final OpenRequests open;

    public TwoGateways(World world) {
        this.world = world;
        open = new OpenRequests(world);
        time = world.time();
        time.repeat(200, world::isFaulty, this::sell);
        sellAtBoth = time.random().nextBoolean();
        if (!sellAtBoth) {
            time.repeat(700, world::isFaulty, this::payOut);
        }
        time.repeat(
                3000,
                world::isFaulty,
                () -> open.finish("/v1/payout-runs/r" + ids++, "{'currency':'USD','minimum':500}"));
    }

    private void sell() {
        int seller = time.random().nextInt(SELLERS);
        String method = sellAtBoth
                ? "'payment_method':'tok'"
                : "'payment_methods':[{'gateway':'gateway-%d','token':'tok'}]".formatted(seller % 2 + 1);
        open.finish(
                "/v1/checkouts/c" + ids++,
                "{'shopper':'u','currency':'USD',%s,'legs':[{'seller':'g%d','amount':%d}]}"
                        .formatted(method, seller, time.between(30, 5000)));
    }

    private void payOut() {
        open.finish(
                "/v1/sellers/g" + time.random().nextInt(SELLERS) + "/payouts/p" + ids++,
                "{'currency':'USD','amount':" + time.between(10, 2000) + '}');
    }

    @Override
    public String unfinished() {
        return open.count() == 0 ? "" : open.count() + " sales, payouts or runs are open";
    }

    @Override
    public void inspect() {
        open.finish("/v1/payout-runs/last", "{'currency':'USD','minimum':0}");
        Violation.unless(time.passUntil(() -> open.count() == 0, 60_000), "the last run never ends");
        time.passMs(30_000);
        JsonNode status = world.client().get("/v1/reconciliation");
        Violation.unless(
                status.path("open_breaks").asInt() == 0
                        && status.path("totals_match").asBoolean(),
                "the books don't agree with the gateways: %s",
                status);
        for (int place = 0; place < 2; place++) {
            Map<OperationType, Long> sums = world.gateways().get(place).operations().stream()
                    .filter(made -> made.status() == OperationStatus.SUCCEEDED)
                    .collect(Collectors.toMap(OperationRecord::type, OperationRecord::amount, Long::sum));
            JsonNode account =
                    world.client().get("/v1/accounts/gateway:gateway-" + (place + 1) + ":clearing?currency=USD");
            Violation.unless(
                    account.path("debits").asLong() == sums.getOrDefault(OperationType.CAPTURE, 0L)
                            && account.path("credits").asLong() == sums.getOrDefault(OperationType.PAYOUT, 0L),
                    "the gateway has made %s: %s",
                    sums,
                    account);
        }
    }

    @Override
    public void audit() {
        Set<String> paid = new HashSet<>();
        for (int place = 0; place < 2; place++) {
            Map<String, Long> heldFor = new HashMap<>();
            for (OperationRecord made : world.gateways().get(place).operations()) {
                String owner = sellAtBoth ? "all sellers" : made.seller();
                if (made.status() == OperationStatus.SUCCEEDED && made.type() == OperationType.CAPTURE) {
                    heldFor.merge(owner, made.amount(), Long::sum);
                } else if (made.status() == OperationStatus.SUCCEEDED && made.type() == OperationType.PAYOUT) {
                    heldFor.merge(owner, -made.amount(), Long::sum);
                    Violation.unless(paid.add(made.seller() + '/' + made.payout()), "paid twice: %s", made);
                    time.count("payouts at gateway " + (place + 1), 1);
                }
            }
            Violation.unless(
                    heldFor.values().stream().allMatch(amount -> amount >= 0),
                    "gateway %d paid out money that it never held: %s",
                    place + 1,
                    heldFor);
        }
    }
}
