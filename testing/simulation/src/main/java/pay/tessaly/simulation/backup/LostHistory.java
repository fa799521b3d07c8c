package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Takes a backup while {@link Purchase}s of every kind are at every step. Then come late facts, rejected calls and a search
 * that lags, and the cluster is lost, at rest or in full flight. The copy is sent everything again, in an order that the
 * manual allows, while its nodes crash. It may write nothing to the gateway before it is resumed, and must end as {@link
 * RestoredOutcomes} says.
 */
public final class LostHistory implements Scenario {
    private static final int PURCHASES = 60;
    private static final long TRADING_MS = 20_000;
    private static final long SETTLE_MS = 60_000;
    private static final long PATIENCE_MS = 300_000;
    private static final Response REJECTED = new Response(422, Headers.JSON, new byte[0]);
    private static final List<String> LATE_FACTS =
            List.of("chargebacks", "chargebacks", "chargeback-reversals", "failures", "failures", "payout-returns");

    private final World world;
    private final Timeline time;
    private final RestoreSteps steps;
    private final List<Purchase> purchases = new ArrayList<>();
    private boolean trading = true;
    private boolean mayWrite = true;
    private int resending;

    public LostHistory(World world) {
        this.world = world;
        time = world.time();
        steps = new RestoreSteps(world);
        world.gateway().onCall((caller, request) -> {
            if (!mayWrite && !request.method().equals("GET")) {
                time.fail(caller + " wrote before the resume: " + new String(request.body(), UTF_8), null);
            }
        });
    }

    @Override
    public String unfinished() {
        return "";
    }

    @Override
    public void inspect() {
        world.gateway().setWeather(Weather.parse("""
                {"latency_ms": {"p50": 300, "p99": 4000}, "async": 0.2, "error_500_before": 0.05, "late": 0.03}"""));
        world.gateway()
                .intercept(request -> new String(request.body(), UTF_8).contains(Purchase.REJECTED) ? REJECTED : null);
        for (int number = 0; number < PURCHASES; number++) {
            Purchase purchase = new Purchase(world, "c" + number);
            purchases.add(purchase);
            time.afterMs(time.random().nextLong(TRADING_MS), purchase::start);
        }
        time.repeat(
                700,
                () -> trading,
                () -> world.gateway().control("POST", "/sim/" + time.any(LATE_FACTS), "{\"count\": 1}"));
        time.passMs(time.random().nextLong(TRADING_MS));
        Copier copier = new Copier(world);
        copier.start();
        await(() -> !copier.copies().isEmpty(), "a backup");
        Copier.Copy copy = copier.copies().getFirst();
        Disk backup = copier.write(copy);
        long lagMs = time.any(List.of(0L, 2000L, 29_000L));
        world.gateway().control("PUT", "/sim/breaches", "{\"search_lag_ms\": " + lagMs + '}');

        RestoredOutcomes outcomes = lose();
        steps.startAndPromote(copy, backup);
        resend(outcomes);
        steps.await("can_resume");
        steps.failUnsent();
        steps.book();
        outcomes.checkBalances();
        outcomes.noteResume();
        mayWrite = true;
        steps.resume("{}");
        time.passMs(SETTLE_MS);
        outcomes.check();
    }

    private RestoredOutcomes lose() {
        boolean atRest = time.chance(0.5);
        time.passMs(atRest ? 2 * TRADING_MS : time.between(1000, 2 * TRADING_MS));
        trading = false;
        purchases.forEach(Purchase::stop);
        if (atRest) {
            time.passMs(2 * SETTLE_MS);
        }
        var outcomes = new RestoredOutcomes(world, purchases);
        world.machines().forEach(Machine::kill);
        world.gateway().intercept(_ -> null);
        world.gateway().setWeather(Weather.INSTANT);
        mayWrite = false;
        return outcomes;
    }

    /** A shop may leave a refund or payout to {@code recover}, unless it is still pending. */
    private void resend(RestoredOutcomes outcomes) {
        for (int crashes = time.random().nextInt(3); crashes > 0; crashes--) {
            Machine machine = world.anyMachine();
            long afterMs = (crashes - 1) * 60_000L + time.random().nextLong(30_000);
            time.afterMs(afterMs + 10_000, machine::kill);
            time.afterMs(afterMs + 10_000 + time.between(100, 5000), machine::start);
        }
        resendEach(purchase -> purchase.calls);
        resendEach(purchase -> {
            List<Purchase.Call> again = new ArrayList<>(purchase.transfers);
            again.removeIf(call -> outcomes.wasFinal(call.path()) && time.chance(0.3));
            Collections.shuffle(again, time.random());
            return again;
        });
    }

    private void resendEach(Function<Purchase, List<Purchase.Call>> calls) {
        resending = purchases.size();
        for (Purchase purchase : purchases) {
            purchase.resend(
                    calls.apply(purchase).iterator(),
                    reply -> time.count("resent requests answered " + reply.status() + ' ' + reply.text("code"), 1),
                    () -> resending--);
        }
        await(() -> resending == 0, "the answers to what was sent again");
    }

    private void await(BooleanSupplier condition, String what) {
        Violation.unless(time.passUntil(condition, PATIENCE_MS), "waited in vain for %s", what);
    }
}
