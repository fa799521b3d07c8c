package pay.tessaly.simulation.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Stripe has the money of six small sellers available. That of a large one, who came first, is pending when a run starts. */
class WaitingRunTest {
    private static final long PENDING_MS = 60_000;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withReplicas(3, 3).withShards(1, 2));
    private int orders;

    @BeforeEach
    void startRun() {
        world.gateway().playStripe();
        world.found();
        world.gateway().setTerms("{\"pending_ms\": %d}".formatted(PENDING_MS));
        sell("big", 50_000);
        world.gateway().setTerms("{\"pending_ms\": 0}");
        for (int seller = 0; seller < 6; seller++) {
            sell("small" + seller, 1000);
        }
        world.gateway().setTerms("{\"pending_ms\": %d}".formatted(PENDING_MS));
        call("PUT", "/v1/payout-runs/r", "{'currency':'USD'}");
        time.passMs(10_000);
    }

    @Test
    void eachRunEndsWhileTheLargeSellerGoesOnSelling() {
        assertThat(run("r").at("/paid/count").asInt()).isEqualTo(6);
        sell("big", 50_000);
        call("PUT", "/v1/payout-runs/next", "{'currency':'USD'}");
        time.passMs(5000);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        for (int sale = 0; sale < 8; sale++) {
            time.passMs(PENDING_MS / 3);
            sell("big", 50_000);
        }
        assertThat(summaryOf("r")).isEqualTo("completed, paid 50400, declined 0");
        assertThat(summaryOf("next")).isEqualTo("completed, paid 45000, declined 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            /v1/checkouts/c0/refunds/r     | {'seller':'big','amount':50000} | []
            /v1/sellers/big/payout-holds/h | {'reason':'fraud'}              | [held]
            """)
    void aRunDoesNotWaitForWhatItWouldNoLongerPay(String path, String body, String unpaid) {
        call("PUT", path, body);
        time.passMs(20_000);
        assertThat(summaryOf("r")).isEqualTo("completed, paid 5400, declined 0");
        assertThat(run("r/unpaid").findValuesAsString("reason")).hasToString(unpaid);
    }

    @Test
    void aRunDoesNotWaitForMoneyThatIsNotOnItsWay() {
        call("PUT", "/v1/sellers/gifted/destination", "{'account':'acct_m'}");
        call(
                "PUT",
                "/v1/checkouts/gift?wait=9",
                "{'shopper':'u','currency':'USD','legs':[{'seller':'gifted','amount':500000,'funding':[{'source':'gift','amount':500000}]}]}");
        call("PUT", "/v1/payout-runs/next", "{'currency':'USD'}");
        for (int sale = 0; sale < 8; sale++) {
            time.passMs(PENDING_MS / 3);
            sell("small0", 1000);
        }
        assertThat(run("next").path("status").asString()).isEqualTo("completed");
        assertThat(run("next/unpaid").path("unpaid"))
                .hasToString("[{\"seller\":\"gifted\",\"reason\":\"insufficient_funds\",\"amount\":500000}]");
    }

    @Test
    void aScheduleGoesOnWhileItsRunWaits() {
        sell("big", 50_000);
        call("PUT", "/v1/payout-schedules/often", "{'currency':'USD','every_s':10}");
        time.passMs(35_000);
        assertThat(world.client().get("/v1/payout-runs").findValuesAsString("schedule"))
                .hasSize(3);
    }

    @Test
    @ExpectedToFail(value = "later-runs-wait-behind-a-large-seller", withExceptions = AssertionError.class)
    void aLaterRunPaysAvailableMoneyWhileAnEarlierOneWaits() {
        world.gateway().setTerms("{\"pending_ms\": 0}");
        sell("small0", 1000);
        world.gateway().setTerms("{\"pending_ms\": %d}".formatted(PENDING_MS));
        call("PUT", "/v1/payout-runs/next", "{'currency':'USD'}");
        time.passMs(20_000);
        assertThat(summaryOf("next")).isEqualTo("completed, paid 900, declined 0");
    }

    @Test
    void aCancelListsTheSellerWhoWaits() {
        call("POST", "/v1/payout-runs/r/cancel", "");
        time.passMs(5000);
        assertThat(summaryOf("r")).isEqualTo("canceled, paid 5400, declined 0");
        assertThat(run("r/unpaid").path("unpaid"))
                .hasToString("[{\"seller\":\"big\",\"reason\":\"canceled\",\"amount\":45000}]");
    }

    @Test
    void aRunThatSawNothingPendingWaitsForWhatIsSoldDuringAPause() {
        time.passMs(2 * PENDING_MS);
        call("POST", "/v1/intake/payouts/pause", "");
        call("PUT", "/v1/payout-runs/next", "{'currency':'USD'}");
        time.passMs(3000);
        sell("big", 200_000);
        call("POST", "/v1/intake/payouts/resume", "");
        time.passMs(3 * PENDING_MS);
        assertThat(summaryOf("next")).isEqualTo("completed, paid 180000, declined 0");
    }

    @Test
    void twoRunsDoNotCountOnTheSameMoney() {
        time.passMs(2 * PENDING_MS);
        for (String group : List.of("daily", "weekly")) {
            world.gateway().setTerms("{\"pending_ms\": %d}".formatted(group.equals("daily") ? 0 : PENDING_MS));
            for (int seller = 0; seller < 8; seller++) {
                call("PUT", "/v1/sellers/" + group + seller + "/settings", "{'payout_group':'%s'}".formatted(group));
                sell(group + seller, 10_000);
            }
        }
        // The first run's transfers then queue, and have yet to leave the balance when the second reads it.
        world.gateway().setTerms("{\"endpoint_rate\": 1}");
        for (String group : List.of("daily", "weekly")) {
            call("PUT", "/v1/payout-runs/" + group, "{'currency':'USD','group':'%s'}".formatted(group));
        }
        time.passMs(3 * PENDING_MS);
        assertThat(List.of("daily", "weekly")).map(this::summaryOf).containsOnly("completed, paid 72000, declined 0");
    }

    private void sell(String seller, long amount) {
        call("PUT", "/v1/sellers/" + seller + "/destination", "{'account':'acct_m'}");
        call(
                "PUT",
                "/v1/checkouts/c" + orders++ + "?wait=9",
                "{'shopper':'u','currency':'USD','payment_method':'pm_card_visa','legs':[{'seller':'%s','amount':%d,'fee':%d}]}"
                        .formatted(seller, amount, amount / 10));
    }

    private JsonNode run(String id) {
        return world.client().get("/v1/payout-runs/" + id);
    }

    private String summaryOf(String id) {
        JsonNode run = run(id);
        return "%s, paid %s, declined %s"
                .formatted(run.path("status").asString(), run.at("/paid/amount"), run.at("/declined/count"));
    }

    private void call(String method, String target, String json) {
        world.client().await(method, target, json.replace('\'', '"'));
    }
}
