package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Every view of a manual checkout says whether a restore keeps it from being captured. */
class HoldInDoubtTest {
    private static final String FIELD = "hold_in_doubt";

    private final Shop shop = new Shop();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsAndListsShowTheDoubtUntilItsShopConfirmsIt(boolean isInBackup) {
        shop.backUp();
        shop.order("c", Shop.MANUAL, "a", "b");
        if (isInBackup) {
            shop.backUp();
        }
        shop.restoreAndPromote();
        if (!isInBackup) {
            shop.order("c", Shop.MANUAL, "a", "b");
        }
        shop.steps.resumeSales("{}");

        assertThat(views()).allMatch(view -> view.findValue(FIELD) != null);
        assertThat(shop.post("c/capture").text("code")).isEqualTo(FIELD);
        assertThat(shop.post("c/confirm").body().has(FIELD)).isFalse();
        assertThat(views()).allMatch(view -> view.findValue("legs") != null && view.findValue(FIELD) == null);
    }

    @Test
    void soDoesTheEventOfAHoldThatIsSentAgain() {
        shop.backUp();
        shop.order("c", Shop.MANUAL, "a");
        shop.restoreAndPromote();
        shop.order("c", Shop.MANUAL, "a");
        shop.steps.resumeSales("{}");

        JsonNode events = shop.world.client().get("/v1/events?types=checkout.authorized");
        assertThat(events.at("/events/0/data/" + FIELD).asBoolean(false))
                .as("%s", events)
                .isTrue();
    }

    @Test
    void aHoldThatCanBeCapturedShowsNone() {
        shop.order("old", Shop.MANUAL, "a");
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");

        assertThat(shop.order("new", Shop.MANUAL, "a", "b").body().has(FIELD)).isFalse();
        for (String id : List.of("old", "new")) {
            assertThat(shop.world.client().get("/v1/checkouts/" + id).has(FIELD))
                    .isFalse();
            assertThat(shop.post(id + "/capture").text("status")).isEqualTo("completed");
        }
    }

    private List<JsonNode> views() {
        return List.of(
                shop.world.client().get("/v1/checkouts/c"),
                shop.world.client().get("/v1/checkouts/c?wait=1&until=authorized"),
                shop.world.client().get("/v1/search/checkouts?shopper=u"),
                shop.world.client().get("/v1/checkouts/c/timeline"),
                shop.order("c", Shop.MANUAL, "a", "b").body());
    }
}
