package pay.tessaly.backoffice.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Stored;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What the id of a late fact's event is made from. */
class EventTest {
    @Test
    void isWhatRelease03Used() {
        assertThat(nameOf("c", "one")).isEqualTo("!late:op");
    }

    @Test
    void aRestoredClusterWithSeveralGatewaysGivesThatAsThePreviousId() {
        JsonNode restored = shown("c", Map.of("gateways", "one,two", "cluster-name", "shop"));

        assertThat(restored.path("previous_id"))
                .isEqualTo(shown("c", Map.of("gateways", "one")).path("id"));
        assertThat(restored.path("id"))
                .isEqualTo(shown("c", Map.of("gateways", "one,two")).path("id"));
        assertThat(shown("c", Map.of("gateways", "one,two")).has("previous_id")).isFalse();
    }

    @Test
    void butNotForAnAddedGatewayWhichNoOldReleaseHad() {
        Event.View view = view("c", GatewayNumber.of(2), Map.of("gateways", "one", "cluster-name", "shop"));

        assertThat(new JsonMapper().readTree(Json.object(view::write)).has("previous_id"))
                .isFalse();
    }

    @Test
    void tellsTheFactsOfSeveralGatewaysApart() {
        assertThat(nameOf("c", "one,two")).isNotEqualTo(nameOf("d", "one,two"));
    }

    private static String nameOf(String checkout, String gateways) {
        return view(checkout, Map.of("gateways", gateways)).subject();
    }

    private static JsonNode shown(String checkout, Map<String, String> settings) {
        return new JsonMapper().readTree(Json.object(view(checkout, settings)::write));
    }

    private static Event.View view(String checkout, Map<String, String> settings) {
        return view(checkout, GatewayNumber.BY_HASH, settings);
    }

    private static Event.View view(String checkout, GatewayNumber gateway, Map<String, String> settings) {
        var booked =
                new Booked(new Movement("op", Movement.Type.CHARGEBACK, "USD", 5, "capture"), checkout, "s", gateway);
        byte[] fact = new LateFact(1, 0, 1, booked, 0, "", false, Funding.NONE, false, List.of()).toBytes();
        return new Event(Stored.LATE_FACT, "!late@" + checkout + ":op", fact)
                .view(event -> new Event.View("chargeback.booked", event.key(), 1, _ -> {}), settings);
    }
}
