package pay.tessaly.simulation.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * All nodes restart while one of two gateways is down. In half the runs they return to snapshots that lack what was done at that gateway.
 * The two histories look alike, so both must serve the checkouts of the other gateway, and nothing else.
 */
public final class RestartBesideDeadGateway implements Scenario {
    private static final String CHECKOUTS = "/v1/checkouts/";
    private static final String MANUAL = "'capture':'manual',";
    private static final String REFUND = "{'seller':'s','amount':10}";

    private final World world;
    private final Timeline time;
    private final int down;
    private final int up;

    public RestartBesideDeadGateway(World world) {
        this.world = world;
        time = world.time();
        time.timeSyncsExactly();
        down = time.any(List.of(1, 2));
        up = 3 - down;
    }

    @Override
    public void inspect() {
        expectStatus(order("sold-up", "", up), "completed");
        expectStatus(order("sold-down", "", down), "completed");
        expectStatus(order("held-up", MANUAL, up, down), "authorized");
        expectStatus(order("held-down", MANUAL, down), "authorized");
        time.passMs(time.between(1000, 12_000));
        List<MemoryDisk> snapshots = disks();
        expectStatus(order("lost", "", down, up), "completed");
        expectStatus(send("POST", CHECKOUTS + "held-down/capture?wait=9", ""), "completed");
        List<MemoryDisk> newest = disks();

        CardGateway dead = world.gateways().get(down - 1);
        dead.delayIntercepted(time.any(List.of(0L, 30_000L)));
        dead.intercept(_ -> Response.NO_ANSWER);
        boolean goesBack = time.chance(0.5);
        restartOn(goesBack ? snapshots : newest);
        time.passMs(20_000);
        expectOnlyTheOtherGatewaysCheckouts();

        dead.intercept(_ -> null);
        time.passMs(45_000);
        Reply lost = send("GET", CHECKOUTS + "lost", "");
        Violation.unless(lost.status() == (goesBack ? 503 : 200), "once the gateway is back, its sale reads %s", lost);
        Violation.unless(goesBack || !isHoldReported(), "the comparison is over, but still reported");
    }

    private void expectOnlyTheOtherGatewaysCheckouts() {
        expectStatus(send("GET", CHECKOUTS + "sold-up", ""), "completed");
        expectStatus(order("new", "", up), "completed");
        expectStatus(send("POST", CHECKOUTS + "held-up/capture?wait=9", ""), "completed");
        List.of(
                        send("GET", CHECKOUTS + "sold-down", ""),
                        send("POST", CHECKOUTS + "held-down/cancel", ""),
                        send("GET", CHECKOUTS + "lost", ""),
                        order("lost", "", down, up),
                        order("either", "", up, down),
                        send("GET", CHECKOUTS + "unknown", ""),
                        send("PUT", CHECKOUTS + "sold-up/refunds/r", REFUND),
                        send("GET", "/v1/accounts/seller:s:payable?currency=USD", ""),
                        send(
                                "PUT",
                                "/v1/sellers/s/payouts/p",
                                "{'currency':'USD','amount':10,'gateway':'gateway-" + up + "'}"))
                .forEach(reply -> Violation.unless(
                        reply.status() == 503 && reply.text("detail").endsWith("the gateway gateway-" + down),
                        "while the feed of gateway-%d is unread, a request got %s",
                        down,
                        reply));
        Violation.unless(isHoldReported(), "the cluster's status doesn't say that requests are held");
        Violation.unless(
                world.machines().stream()
                        .noneMatch(each -> each.node().view().health().isImpaired()),
                "a node has given up its leaders for a wait that every leader shares");
    }

    private boolean isHoldReported() {
        return world.client().get("/v1/cluster").findValuesAsString("check").contains(HealthReport.COMPARISON_CHECK);
    }

    private Reply order(String id, String fields, Integer... gateways) {
        String methods = List.of(gateways).stream()
                .map(number -> "{'gateway':'gateway-" + number + "','token':'tok'}")
                .collect(Collectors.joining(","));
        return send(
                "PUT",
                CHECKOUTS + id + "?wait=9" + (fields.isEmpty() ? "" : "&until=authorized"),
                "{'shopper':'u','currency':'USD',%s'payment_methods':[%s],'legs':[{'seller':'s','amount':100}]}"
                        .formatted(fields, methods));
    }

    /** Once, since a refusal is what is tested. */
    private Reply send(String method, String target, String json) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(method, target, json.replace('\'', '"'), replies::add);
        time.passUntil(() -> !replies.isEmpty(), 60_000);
        return replies.getFirst();
    }

    private static void expectStatus(Reply reply, String status) {
        Violation.unless(reply.text("status").equals(status), "a checkout should be %s: %s", status, reply);
    }

    private List<MemoryDisk> disks() {
        return world.machines().stream().map(each -> each.disk().copy()).toList();
    }

    private void restartOn(List<MemoryDisk> disks) {
        for (int each = 0; each < disks.size(); each++) {
            world.machines().get(each).replaceDisk(disks.get(each));
        }
        world.machines().forEach(Machine::start);
    }
}
