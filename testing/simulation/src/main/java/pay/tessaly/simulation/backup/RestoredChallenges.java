package pay.tessaly.simulation.backup;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Shoppers who waited in the backup, and whose time is up by the restore. One who was charged meanwhile must stay so. */
public final class RestoredChallenges extends RestoreScenario {
    private static final long ENDED_MS = 90_000;

    private final Map<String, String> pages = new HashMap<>();

    public RestoredChallenges(World world) {
        super(world);
        world.gateway().setWeather(Weather.INSTANT);
        for (String id : List.of("charged", "shipped", "late", "gone", "canceled", "failed")) {
            String order = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_3ds", "capture": "%s",
             "three_d_secure": {"return_url": "shop://back"}, "legs": [{"seller": "a", "amount": 5}]}""".formatted(id.equals("shipped") ? "manual" : "automatic");
            Reply waiting = world.client().await("PUT", "/v1/checkouts/" + id + "?wait=5", order);
            pages.put(
                    id, URI.create(waiting.body().at("/action/url").asString()).getPath());
        }
        startBackups();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        pass("charged");
        pass("shipped");
        world.client().await("POST", "/v1/checkouts/shipped/capture", "");
        expect("charged", "completed");
        expect("shipped", "completed");

        world.client().await("POST", "/v1/checkouts/canceled/cancel?wait=5", "");
        world.gateway().control("POST", pages.get("failed") + "/fail", "");
        expect("failed", "compensated authorization_declined authentication_failed");
        expect("canceled", "compensated canceled");
        world.machines().forEach(Machine::kill);
        world.time().passMs(3_600_000);
        pass("late");
        RestoreSteps steps = restoreAndPromote(copy, backup);
        long dueMs = world.time().nowMs() + ENDED_MS;
        steps.await("can_resume");
        expect("charged", "completed");
        expect("shipped", "completed");
        expect("canceled", "compensated canceled");
        expect("failed", "compensated authorization_declined authentication_failed");
        resume(steps);
        expect("late", "compensated timed_out");
        expect("gone", "compensated timed_out");
        Violation.unless(
                world.time().nowMs() <= dueMs,
                "they ended %d ms late",
                world.time().nowMs() - dueMs);

        List<String> made = world.gateway().operations().stream()
                .filter(each -> each.type() != OperationType.AUTHORIZATION)
                .map(each -> each.type().label() + ' ' + each.checkout())
                .sorted()
                .toList();
        Violation.unless(
                made.equals(List.of("capture charged", "capture shipped", "void canceled", "void gone", "void late")),
                "the gateway made %s",
                made);
    }

    private void pass(String id) {
        world.gateway().control("POST", pages.get(id) + "/pass", "");
    }

    private void expect(String id, String outcome) {
        Reply reply = world.client().await("GET", "/v1/checkouts/" + id + "?wait=9", "");
        String shown = String.join(" ", reply.text("status"), reply.text("reason"), reply.text("decline_code"));
        Violation.unless(shown.strip().equals(outcome), "it should be %s: %s", outcome, reply);
    }
}
