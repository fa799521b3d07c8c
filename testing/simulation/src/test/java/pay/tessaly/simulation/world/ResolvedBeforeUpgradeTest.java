package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.Weather;
import tools.jackson.databind.JsonNode;

/** A failure's row that was an unknown row, and was resolved as money moved, while the cluster ran release 0.3. */
class ResolvedBeforeUpgradeTest {
    private static final String BREAKS = "/v1/reconciliation/breaks";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0), FeatureLevel.V0_3);

    @ParameterizedTest
    @CsvSource({
        "capture, true, true", "capture, true, false", "capture, false, true", "capture, false, false",
        "payout, true, true", "payout, true, false", "payout, false, true", "payout, false, false"
    })
    void countsOnce(String type, boolean hasReference, boolean isBookedBeforeUpgrade) {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        world.client().await("PUT", "/v1/checkouts/c?wait=9", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [
                 {"seller": "a", "amount": 1000}, {"seller": "b", "amount": 500}]}""");
        world.client().await("PUT", "/v1/sellers/b/payouts/p?wait=9", "{\"currency\": \"USD\", \"amount\": 100}");
        time.passMs(10_000);
        String before = world.gateway().settlements();
        String[] cells = before.lines()
                .filter(row -> row.contains(',' + type + ',') && !row.contains(",500,"))
                .findFirst()
                .orElseThrow()
                .split(",", -1);
        String feed = before
                + "%d,%s,undone,%s,,USD,%s,t\n"
                        .formatted(before.lines().count(), cells[1], hasReference ? cells[3] : "", cells[6]);
        world.gateway().intercept(request -> DoubtWorld.pageOf(feed, request));
        time.passMs(20_000);
        String id = world.client().get(BREAKS).findValuesAsString("id").getFirst();
        world.client()
                .await("POST", BREAKS + '/' + id + "/resolve", """
                {"resolution": "write_off", "direction": "%s", "note": "failed"}""".formatted(type.equals("capture") ? "out" : "in"));
        assertThat(resolution(id)).isEqualTo("write_off");

        if (isBookedBeforeUpgrade) {
            callBack(cells);
            upgrade();
        } else {
            upgrade();
            callBack(cells);
        }

        assertThat(resolution(id)).isEqualTo("matched");
        JsonNode status = world.client().get("/v1/reconciliation");
        assertThat(status.path("at_rest").asBoolean()).isTrue();
        assertThat(Stream.of("/currencies/0/clearing", "/currencies/0/gateway", "/feeds/0/balances/0/amount"))
                .allSatisfy(field ->
                        assertThat(status.at(field).asLong()).as(field).isEqualTo(type.equals("capture") ? 400 : 1500));
    }

    private String resolution(String id) {
        return world.client().get(BREAKS + '/' + id).path("resolution").asString();
    }

    private void callBack(String[] cells) {
        world.gateway().callBack("""
                {"operation": {"id": "%s", "type": "%s", "status": "declined", "reference": "%s",
                 "currency": "USD", "amount": %s}}""".formatted(cells[1], cells[2], cells[3], cells[6]));
        time.passMs(20_000);
        assertThat(world.client().get("/v1/late-facts").path("late_facts")).hasSize(1);
    }

    private void upgrade() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::upgrade);
        world.machines().forEach(Machine::start);
        assertThat(time.passUntil(world::isReady, 60_000)).isTrue();
        time.passMs(30_000);
    }
}
