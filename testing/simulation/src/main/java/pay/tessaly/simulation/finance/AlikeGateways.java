package pay.tessaly.simulation.finance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Two gateways give their operations the same ids. A few sellers sell equal amounts at both, and runs divide their balances beside
 * refunds, single payouts, cancels, pauses, retirements, and payouts that come back or fail late.
 */
public final class AlikeGateways implements Scenario {
    private static final int SELLERS = 2;

    private final World world;
    private final Timeline time;
    private final List<String> runs = new ArrayList<>();
    private int sales;
    private int ids;
    private int open;
    private boolean isStopped;

    public AlikeGateways(World world) {
        this.world = world;
        time = world.time();
        time.repeat(1000, world::isFaulty, this::sell);
        time.repeat(1700, world::isFaulty, this::refund);
        time.repeat(
                400,
                world::isFaulty,
                () -> call(
                        "PUT",
                        "/v1/sellers/" + sellerOf(ids) + "/payouts/p" + ids++,
                        "{'currency':'USD','amount':100}",
                        () -> {}));
        time.repeat(3000, world::isFaulty, this::startRun);
        time.repeat(600, world::isFaulty, this::takePayoutBack);
        time.repeat(7000, world::isFaulty, this::stopForAWhile);
    }

    private static String sellerOf(int sale) {
        return "a" + sale / 2 % SELLERS;
    }

    private void sell() {
        String order =
                "{'shopper':'u','currency':'USD','payment_methods':[{'gateway':'gateway-%d','token':'tok'},{'gateway':'gateway-%d','token':'tok'}],'legs':[{'seller':'%s','amount':300}]}"
                        .formatted(1 + sales % 2, 2 - sales % 2, sellerOf(sales));
        call("PUT", "/v1/checkouts/c" + sales++, order, () -> {});
    }

    private void refund() {
        int sale = Math.max(0, sales - 1 - time.random().nextInt(6));
        call(
                "PUT",
                "/v1/checkouts/c" + sale + "/refunds/r" + ids++,
                "{'seller':'" + sellerOf(sale) + "','amount':100}",
                () -> {});
    }

    private void startRun() {
        String run = "/v1/payout-runs/r" + ids++;
        call("PUT", run, "{'currency':'USD'}", () -> {
            runs.add(run);
            if (time.random().nextInt(4) == 0) {
                time.afterMs(time.between(50, 500), () -> call("POST", run + "/cancel", "", () -> {}));
            }
        });
    }

    private void takePayoutBack() {
        CardGateway gateway = time.any(world.gateways());
        List<OperationRecord> all = gateway.operations();
        all.stream()
                .filter(made -> made.type() == OperationType.PAYOUT
                        && made.status() == OperationStatus.SUCCEEDED
                        && all.stream().noneMatch(later -> made.id().equals(later.parent())))
                .max(Comparator.comparingLong(OperationRecord::createdUs))
                .ifPresent(made -> gateway.control(
                        "POST",
                        time.any(List.of("/sim/payout-returns", "/sim/failures")),
                        "{\"operation\": \"" + made.id() + "\"}"));
    }

    private void stopForAWhile() {
        if (isStopped) {
            return;
        }
        isStopped = true;
        boolean retires = time.random().nextBoolean();
        String method = retires ? "PUT" : "POST";
        String path = retires ? "/v1/gateways/gateway-2" : "/v1/intake/payouts/";
        call(
                method,
                path + (retires ? "" : "pause"),
                retires ? "{'state':'retired'}" : "",
                () -> time.afterMs(
                        1500,
                        () -> call(
                                method,
                                path + (retires ? "" : "resume"),
                                retires ? "{'state':'active'}" : "",
                                () -> isStopped = false)));
    }

    /** Single quotes stand for double ones. */
    private void call(String method, String path, String json, Runnable then) {
        open++;
        world.client().insist(method, path, json.replace('\'', '"'), _ -> {
            open--;
            then.run();
        });
    }

    @Override
    public String unfinished() {
        return open == 0 && !isStopped ? "" : open + " calls are open";
    }

    @Override
    public void inspect() {
        time.passMs(60_000);
        runs.forEach(this::checkRun);
        JsonNode status = world.client().get("/v1/reconciliation");
        Violation.unless(status.path("open_breaks").asInt() == 0, "there are breaks: %s", status);
        Map<String, Long> expected = new TreeMap<>();
        for (int place = 0; place < 2; place++) {
            for (OperationRecord made : world.gateways().get(place).operations()) {
                Movement.Type type = Movement.Type.named(made.type().name().toLowerCase(Locale.ROOT));
                if (type != null && made.status() == OperationStatus.SUCCEEDED) {
                    expected.merge("gateway:gateway-" + (place + 1) + ":clearing", -type.net(made.amount()), Long::sum);
                    expected.merge("seller:" + made.seller() + ":payable", type.net(made.amount()), Long::sum);
                }
            }
        }
        expected.forEach((name, balance) -> {
            JsonNode account = world.client().get("/v1/accounts/" + name + "?currency=USD");
            Violation.unless(
                    account.path("balance").asLong() == balance, "by the gateways it has %d: %s", balance, account);
        });
    }

    private void checkRun(String path) {
        JsonNode run = world.client().get(path);
        List<JsonNode> paid = world.client()
                .get(path + "/payouts")
                .path("payouts")
                .valueStream()
                .filter(payout -> !payout.path("status").asString().equals("failed"))
                .toList();
        Violation.unless(
                run.has("finished_at")
                        && run.at("/pending/amount").asLong() == 0
                        && run.at("/pending/count").asLong() == 0
                        && run.at("/paid/amount").asLong()
                                == paid.stream()
                                        .mapToLong(
                                                payout -> payout.path("amount").asLong())
                                        .sum(),
                "a run has paid %s, and says %s",
                paid,
                run);
        time.count(
                "later parts",
                paid.stream()
                        .filter(payout -> payout.path("id").asString().startsWith("pt"))
                        .count());
    }
}
