package pay.tessaly.simulation.consensus;

import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.FalseDeath;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A payout is in doubt when its leader is deposed early, and an operator fails it before the successor has sent a copy. The old
 * leader could send until its lease ended, so the wait for such a request must count from then.
 */
public final class ProofAfterLease implements Scenario {
    private static final int LEDGER = 2;
    private static final String PAYOUT = "/v1/sellers/a/payouts/p";

    /** How long a request may take to leave and be held up, and the search's lag. */
    private static final long UNTIL_VISIBLE_MS = 34_000;

    private static final long LEADERS_IN_PLACE_MS = 10_000;
    private static final Response DOWN = new Response(502, Headers.NONE, new byte[0]);

    private final World world;
    private final Timeline time;

    public ProofAfterLease(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        time.passMs(LEADERS_IN_PLACE_MS);
        world.gateway().setWeather(Weather.INSTANT);
        world.client().await("PUT", "/v1/checkouts/sale?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 500}]}""");
        world.gateway().intercept(request -> request.target().startsWith("/v1/settlements") ? null : DOWN);
        world.client().await("PUT", PAYOUT, "{\"currency\": \"USD\", \"amount\": 100}");
        time.passMs(2000);
        // A read renews the lease.
        world.client().get(PAYOUT);

        Machine deposed = world.machines().stream()
                .filter(each -> each.leads(LEDGER))
                .findFirst()
                .orElseThrow();
        Runnable cure = FalseDeath.of(deposed, world);
        while (FalseDeath.holdsLease(deposed, LEDGER)) {
            time.passMs(1);
        }
        long provableMs = time.nowMs() + UNTIL_VISIBLE_MS;
        deposed.kill();
        cure.run();

        String reference = world.placement().orElseThrow().clusterName() + ":p:a:p:1";
        world.client()
                .await(
                        "POST",
                        "/v1/stuck-calls/settle",
                        "{\"reference\": \"" + reference + "\", \"outcome\": \"failed\"}");
        world.gateway().intercept(_ -> null);
        time.passMs(provableMs - 100 - time.nowMs());
        Machine asked =
                world.machines().stream().filter(Machine::isUp).findFirst().orElseThrow();
        String early = world.client().await(() -> asked, "GET", PAYOUT, "").text("status");
        Violation.unless(
                early.equals("pending"), "a payout is %s while its old leader's request may still show", early);
        String status = world.client().get(PAYOUT + "?wait=9").path("status").asString();
        Violation.unless(status.equals("failed"), "the payout is %s", status);
    }
}
