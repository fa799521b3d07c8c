package pay.tessaly.simulation.admission;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** Each story puts the gateway under one kind of pressure. Checkouts must go on, and all that is accepted must finish. */
public final class Contention {
    private static final long FINAL_WITHIN_MS = 60_000;

    private final World world;
    private final Timeline time;
    private final GatewayFront front;
    private final Shop shop;
    private final int capacity;

    public Contention(World world) {
        this.world = world;
        time = world.time();
        front = new GatewayFront(world);
        shop = new Shop(world);
        capacity = time.any(List.of(50, 100, 100, 300));
        setLatency(200, 400, "");
    }

    private void setLatency(long medianMs, long p99Ms, String more) {
        world.gateway()
                .setWeather(Weather.parse(
                        "{%s \"latency_ms\": {\"p50\": %d, \"p99\": %d}}".formatted(more, medianMs, p99Ms)));
    }

    public void captureBurst() {
        captureBurst(60 * capacity, capacity, time.any(List.of(10, 30)));
    }

    /** The gateway's limit comes with the job, so the nodes take far more captures than it can do in a replay's window. */
    public void suddenLimit() {
        int perS = 50;
        int holds = 30 * perS;
        authorize(holds);
        front.limit(perS);
        List<Reply> asked =
                shop.startJob(holds, 500, i -> new Shop.Call("POST", "/v1/checkouts/h" + i + "/capture", ""));
        // A capture that was refused may need a look-up too.
        time.passMs(2500L * holds / perS);
        Violation.unless(asked.size() == holds, "only %s of %s captures were taken", asked.size(), holds);
        shop.expectAll(holds, i -> "/v1/checkouts/h" + i, "completed");
    }

    /** New leaders inherit half a minute's captures. Each needs a look-up, which allows a copy for less time than the queue takes. */
    public void inheritedQueue() {
        int perS = 20;
        int holds = 30 * perS;
        authorize(holds);
        setLatency(200, 400, "\"drop_request\": 1,");
        shop.runJob(holds, i -> new Shop.Call("POST", "/v1/checkouts/h" + i + "/capture", ""));
        world.client().await("PUT", "/v1/gateways/gateway-1", "{\"rate\": " + perS + '}');
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        Violation.unless(time.passUntil(world::isReady, FINAL_WITHIN_MS), "the cluster didn't start again: %s", world);
        setLatency(200, 400, "");
        // Two calls for each capture, and the time of a third to spare.
        time.passMs(3000L * holds / perS);
        shop.expectAll(holds, i -> "/v1/checkouts/h" + i, "completed");
    }

    private void authorize(int holds) {
        String hold = Shop.order(0, 1, "\"capture\": \"manual\",");
        shop.runJob(holds, i -> new Shop.Call("PUT", "/v1/checkouts/h" + i + "?wait=5&until=authorized", hold));
    }

    /** A job captures holds as fast as it can, beside checkouts that need a fifth of the gateway. */
    public void captureBurst(int holds, int perS, int timeoutS) {
        String hold = Shop.order(0, 1, "\"capture\": \"manual\", \"timeout_s\": " + timeoutS + ',');
        shop.runJob(holds, i -> new Shop.Call("PUT", "/v1/checkouts/h" + i + "?wait=5&until=authorized", hold));
        front.limit(perS);
        time.passMs(time.any(List.of(5000, 15_000)));
        List<Reply> asked =
                shop.startJob(holds, 500, i -> new Shop.Call("POST", "/v1/checkouts/h" + i + "/capture", ""));
        shop.sell(perS / 10.0, 10_000);
        shop.expectAccepted(0.95, perS / 10.0, 1000L * holds / perS, "beside captures");
        Violation.unless(
                time.passUntil(() -> asked.size() == holds, 500L * holds / perS),
                "only %s of %s captures were taken",
                asked.size(),
                holds);
        time.passMs(timeoutS * 1000L);
        shop.expectAll(holds, i -> "/v1/checkouts/h" + i, "completed");
        finish(0.1);
    }

    public void payoutRun() {
        shop.creditSellers(60 * capacity);
        front.limit(capacity);
        int checkoutShare = time.any(List.of(20, 60));
        double perS = capacity * checkoutShare / 200.0;
        shop.sell(perS, 5000);
        world.client().await("PUT", "/v1/payout-runs/daily", "{\"currency\": \"USD\"}");
        shop.expectAccepted(0.97, perS, 60_000, "beside a run");
        long paid = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.PAYOUT)
                .count();
        double spare = 60 * (capacity - 2 * perS);
        time.count("per cent of the spare calls that the run took", Math.round(100 * paid / spare));
        Violation.unless(paid >= 0.7 * spare, "the run made %s of %s spare calls", paid, spare);
        finish(0.1);
    }

    public void slowGateway() {
        shop.sell(30, 10_000);
        long medianMs = time.any(List.of(4000L, 6000L, 12_000L));
        setLatency(medianMs, time.chance(0.5) ? medianMs + 500 : 2 * medianMs, "\"lose_callback\": 1,");
        shop.sell(30, 45_000);
        shop.expectAccepted(0.99, 30, 30_000, "at a slow gateway");
        finish(0);
    }

    /** In some runs the strays follow a real overload, or an outage, and so find a limit in force. */
    public void strayRefusals() {
        if (time.chance(0.6)) {
            front.limit(time.any(List.of(0, 20)));
            shop.sell(30, 15_000);
            front.limit(1e9);
        }
        front.refuseAtRandom(time.any(List.of(0.05, 0.1, 0.2, 0.4)));
        shop.sell(30, 60_000);
        shop.expectAccepted(0.97, 30, 60_000, "among stray refusals");
        front.refuseAtRandom(0);
        finish(1);
    }

    public void pendingPayouts() {
        int payouts = 6 * capacity;
        shop.creditSellers(payouts);
        front.keepPayoutsPending(true);
        shop.runJob(payouts, i -> new Shop.Call("PUT", payout(i), "{\"currency\": \"USD\", \"amount\": 1}"));
        front.limit(capacity);
        shop.sell(0.3 * capacity, 40_000);
        long pollsBefore = front.polls;
        shop.expectAccepted(0.99, 0.3 * capacity, 40_000, "beside pending payouts");
        long pollsPerS = (front.polls - pollsBefore) / 40;
        Violation.unless(pollsPerS <= 0.3 * capacity, "polls took %s calls a second of %s", pollsPerS, capacity);
        front.keepPayoutsPending(false);
        time.passMs(FINAL_WITHIN_MS);
        shop.expectAll(payouts, Contention::payout, "paid");
        finish(1);
    }

    private static String payout(int seller) {
        return "/v1/sellers/s" + seller + "/payouts/p";
    }

    /** Three times what the gateway takes, then with timeouts or silence. */
    public void brownout() {
        front.limit(capacity);
        shop.sell(1.5 * capacity, 10_000);
        expectUsed(2 * shop.sell(1.5 * capacity, 40_000).acceptedPerS() / capacity);
        setLatency(
                800, 4000, time.chance(0.5) ? "\"silent\": true," : "\"drop_request\": 0.15, \"drop_response\": 0.15,");
        shop.sell(1.5 * capacity, 40_000);
        setLatency(200, 400, "");
        finish(0.1);
    }

    /** The same overload, while one node after another is down or deaf for 8 s, and so whichever owns the budget. */
    public void lostOwner() {
        front.limit(capacity);
        shop.sell(1.5 * capacity, 10_000);
        long startMs = time.nowMs();
        long takenBefore = front.calls - front.throttled;
        for (Machine victim : List.copyOf(world.machines())) {
            Runnable heal = victim::start;
            if (time.chance(0.5)) {
                victim.kill();
            } else {
                Set<Machine> others = world.machines().stream()
                        .filter(each -> !each.equals(victim))
                        .collect(Collectors.toSet());
                heal = world.wires().add(new Wires.Trouble(others, Set.of(victim), 1, 0, false));
            }
            shop.sell(1.5 * capacity, 8000);
            heal.run();
            shop.sell(1.5 * capacity, 6000);
        }
        expectUsed(1000.0 * (front.calls - front.throttled - takenBefore) / (time.nowMs() - startMs) / capacity);
        finish(0.1);
    }

    /** The gateway would take twice the rate that is declared, so only the budget holds checkouts and a run to it. */
    public void declaredRate() {
        shop.creditSellers(10 * capacity);
        world.client().await("PUT", "/v1/gateways/gateway-1", "{\"rate\": " + capacity + '}');
        time.passMs(2000);
        front.limit(2 * capacity);
        world.client().await("PUT", "/v1/payout-runs/daily", "{\"currency\": \"USD\"}");
        shop.expectAccepted(0.99, 0.3 * capacity, 20_000, "within a declared rate");
        long before = front.calls;
        expectUsed(2 * shop.sell(1.5 * capacity, 20_000).acceptedPerS() / capacity);
        double sentPerS = (front.calls - before) / 20.0;
        Violation.unless(
                sentPerS <= 1.02 * capacity, "%s calls a second were sent, and %s declared", sentPerS, capacity);
        finish(0);
    }

    private void expectUsed(double used) {
        time.count("per cent of the capacity used", Math.round(100 * used));
        Violation.unless(used >= 0.85, "under overload, checkouts used %s of the gateway's capacity", used);
    }

    private void finish(double mostRefusedShare) {
        time.passMs(FINAL_WITHIN_MS);
        shop.expectAllCompleted();
        double share = (double) front.throttled / front.calls;
        time.count("per mille of calls refused", Math.round(1000 * share));
        Violation.unless(share <= mostRefusedShare, "the gateway refused %s of the calls", share);
    }
}
