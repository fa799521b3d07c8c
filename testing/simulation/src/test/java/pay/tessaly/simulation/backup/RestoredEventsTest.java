package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Machine;
import tools.jackson.databind.JsonNode;

/** The events of late facts from after the backup, which the restored cluster books again. */
class RestoredEventsTest {
    private static final int SPLIT_SALES = 8;

    @Test
    void thoseOfRelease03KeepTheirIds() {
        Shop shop = new Shop(FeatureLevel.V0_3);
        shop.sell("c", "a");
        shop.backUp();
        shop.chargeBack("c");
        shop.world.gateway().control("POST", "/sim/fees", "{\"currency\": \"USD\", \"amount\": 25}");
        shop.world.time().passMs(20_000);
        List<String> ids = idsOfFacts(shop);
        shop.world.machines().forEach(Machine::upgrade);
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.world.time().passMs(20_000);

        assertThat(idsOfFacts(shop)).hasSize(2).containsExactlyInAnyOrderElementsOf(ids);
    }

    private static List<String> idsOfFacts(Shop shop) {
        return events(shop).stream()
                .filter(event -> event.path("type").asString().endsWith(".booked"))
                .map(event -> event.path("id").asString())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"REFUND, true", "REFUND, false", "CAPTURE, false"})
    void aFailureComesAfterWhatFailed(OperationType type, boolean isSaleInBackup) {
        Shop shop = new Shop();
        List<String> story = lose(shop, type, isSaleInBackup);
        shop.world.time().passMs(20_000);
        shop.order("c", "", "a");
        if (type == OperationType.REFUND) {
            shop.steps.await("can_fail");
            shop.refund("c", "a", 100);
        }
        shop.steps.resume("{}");
        shop.world.time().passMs(20_000);

        assertThat(story(shop)).isEqualTo(story);
        assertThat(shop.world.client().get("/v1/late-facts").findValuesAsString("seller"))
                .containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({"REFUND, true", "CAPTURE, false"})
    void alsoIfThatIsSentAgainOnlyAfterTheResume(OperationType type, boolean isSaleInBackup) {
        Shop shop = new Shop();
        List<String> story = lose(shop, type, isSaleInBackup);
        shop.steps.resume("{}");
        shop.world.time().passMs(20_000);
        shop.order("c", "", "a");
        if (type == OperationType.REFUND) {
            shop.refund("c", "a", 100);
        }
        shop.world.time().passMs(20_000);
        assertThat(story(shop)).as("before the finish").isEqualTo(story);

        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(20_000);
        assertThat(story(shop)).isEqualTo(story);
    }

    /** Its shop may have heard of the success and not of the failure. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundThatNobodySendsAgainIsReturnedAtTheFinish(boolean leaderCrashes) {
        Shop shop = new Shop();
        lose(shop, OperationType.REFUND, true);
        shop.steps.await("can_resume");
        if (leaderCrashes) {
            Restarts.ofLeader(shop.world, ShardKinds.CHECKOUT, "c");
        }
        shop.steps.resume("{}");
        shop.world.time().passMs(leaderCrashes ? 0 : 60_000);
        assertThat(story(shop)).as("while its request may yet come").hasSize(1);
        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(5000);

        assertThat(story(shop))
                .map(each -> each.split(" ", -1)[0])
                .containsExactly("checkout.completed", "refund.returned");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSplitBeforeTheResumeLeavesEachOneEvent(boolean areSentAgain) {
        assertThat(eventsAfterSplit(areSentAgain))
                .map(event -> event.path("type").asString())
                .filteredOn("capture.failed"::equals)
                .hasSize(SPLIT_SALES);
    }

    @Test
    void whichComesAfterItsSale() {
        List<JsonNode> events = eventsAfterSplit(true);

        for (int sale = 0; sale < SPLIT_SALES; sale++) {
            String id = "c" + sale;
            assertThat(events)
                    .filteredOn(event -> Stream.of("/data/id", "/data/checkout")
                            .anyMatch(field -> event.at(field).asString("").equals(id)))
                    .map(event -> event.path("type").asString())
                    .filteredOn(type -> !type.startsWith("break."))
                    .containsExactly("checkout.completed", "capture.failed");
        }
    }

    private static List<JsonNode> eventsAfterSplit(boolean areSentAgain) {
        Shop shop = new Shop();
        shop.backUp();
        for (int sale = 0; sale < SPLIT_SALES; sale++) {
            shop.sell("c" + sale, "a");
            shop.failLate(OperationType.CAPTURE);
        }
        shop.restoreAndPromote();
        shop.world.time().passMs(20_000);
        shop.call("PUT", "/v1/cluster/checkout-shards", "{\"count\": 2}");
        shop.world.time().passMs(20_000);
        assertThat(shop.world.placement().orElseThrow().shards(ShardKinds.CHECKOUT))
                .hasSize(2);
        for (int sale = 0; areSentAgain && sale < SPLIT_SALES; sale++) {
            shop.order("c" + sale, "", "a");
        }
        shop.steps.resume("{}");
        if (!areSentAgain) {
            shop.call("DELETE", "/v1/restore", "");
        }
        shop.world.time().passMs(20_000);
        return events(shop);
    }

    private static List<String> lose(Shop shop, OperationType failed, boolean isSaleInBackup) {
        if (!isSaleInBackup) {
            shop.backUp();
        }
        shop.sell("c", "a");
        if (isSaleInBackup) {
            shop.backUp();
        }
        if (failed == OperationType.REFUND) {
            shop.refund("c", "a", 100);
        }
        shop.failLate(failed);
        List<String> story = story(shop);
        shop.restoreAndPromote();
        return story;
    }

    private static List<String> story(Shop shop) {
        return events(shop).stream()
                .filter(event -> !event.path("type").asString().startsWith("break."))
                .map(event -> String.join(
                        " ",
                        event.path("type").asString(),
                        event.path("id").asString(),
                        event.at("/data/seller").asString("")))
                .toList();
    }

    private static List<JsonNode> events(Shop shop) {
        return shop.world
                .client()
                .get("/v1/events?limit=1000")
                .path("events")
                .valueStream()
                .filter(event -> !event.path("type").asString().equals(EventTypes.AUDITED))
                .toList();
    }
}
