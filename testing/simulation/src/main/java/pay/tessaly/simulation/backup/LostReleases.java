package pay.tessaly.simulation.backup;

import java.time.Instant;
import java.util.List;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Restores a backup with two pending legs, which were then refunded in part, released and paid out. The gateway knows
 * nothing of a release, so the seller is in debt, and can't be paid again, until it is sent again.
 */
public final class LostReleases extends RestoreScenario {
    private static final String RELEASE = "/v1/checkouts/called/legs/a/release";
    private static final long DELAY_MS = 30_000;

    public LostReleases(World world) {
        super(world);
        world.gateway().setWeather(Weather.INSTANT);
        Instant payableAt =
                Instant.ofEpochMilli(Timeline.EPOCH_MS + world.time().nowMs() + DELAY_MS);
        sell("called", "\"payable_on_release\": true");
        sell("timed", "\"payable_at\": \"" + payableAt + '"');
        startBackups();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        expect("succeeded", "PUT", "/v1/checkouts/called/refunds/r?wait=5", "{\"seller\": \"a\", \"amount\": 400}");
        expect("released", "POST", RELEASE, "");
        world.time().passMs(DELAY_MS);
        expect("paid", "PUT", "/v1/sellers/a/payouts/p?wait=5", "{\"currency\": \"USD\", \"amount\": 1600}");
        List<String> events = releaseEvents();

        world.machines().forEach(Machine::kill);
        RestoreSteps steps = new RestoreSteps(world);
        steps.start(copy.manifest(), backup, copy.manifest().placement());
        client.call("POST", RELEASE, "", reply -> Violation.unless(reply.isRetriable(), "a standby took %s", reply));
        world.time().passMs(12_000);
        requireBalances("on standby", 0, 2000);

        steps.promote();
        steps.await("can_resume");
        steps.require("book", "");
        steps.resume("{}");
        requireBalances("after the recovery", -600, 600);
        JsonNode debt = client.get("/v1/debts").at("/debts/0");
        Violation.unless(debt.path("owed").asLong() == 600, "the lost release should show as a debt: %s", debt);

        expect("released", "POST", RELEASE, "");
        requireBalances("after the release is sent again", 0, 0);
        Violation.unless(
                events.size() == 2 && releaseEvents().equals(events), "the releases' events changed from %s", events);
    }

    private void sell(String checkout, String terms) {
        expect("completed", "PUT", "/v1/checkouts/" + checkout + "?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok",
                 "legs": [{"seller": "a", "amount": 1000, %s}]}""".formatted(terms));
    }

    private void expect(String status, String method, String target, String json) {
        Reply reply = client.await(method, target, json);
        Violation.unless(reply.text("status").equals(status), "this should be %s: %s", status, reply);
    }

    private void requireBalances(String when, long payable, long pending) {
        JsonNode balance = client.get("/v1/sellers/a/balances").at("/balances/0");
        Violation.unless(
                balance.path("payable").asLong() == payable
                        && balance.path("pending").asLong() == pending,
                "%s, %d should be payable and %d pending: %s",
                when,
                payable,
                pending,
                balance);
    }

    private List<String> releaseEvents() {
        return client.get("/v1/events?limit=1000")
                .path("events")
                .valueStream()
                .filter(event -> event.path("type").asString().equals("funds.released"))
                .map(event -> event.path("id").asString() + ' ' + event.at("/data/amount"))
                .sorted()
                .toList();
    }
}
