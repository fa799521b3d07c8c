package pay.tessaly.simulation.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A leg whose capture call was accepted has shipped, and waits for the order's one capture. */
class ShippedLegsTest {
    private static final String ORDER = "/v1/checkouts/c";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withReplicas(3, 3).withShards(1, 1));

    private String currency = "USD";

    /** The order's currency is the account's default one. */
    private void foundAndOrder(String legs) {
        world.gateway().playStripe();
        world.gateway()
                .setTerms(
                        "{\"currencies\": [\"%s\"], \"hold_ms\": 240000}".formatted(currency.toLowerCase(Locale.ROOT)));
        world.found();
        order(ORDER, legs);
    }

    private String order(String path, String legs) {
        String order =
                "{'shopper': 'u', 'currency': '%s', 'capture': 'manual', 'payment_method': 'pm_once', 'legs': [%s]}";
        return world.client()
                .await(
                        "PUT",
                        path + "?wait=9&until=authorized",
                        order.formatted(currency, legs).replace('\'', '"'))
                .text("status");
    }

    /** Gives the code of the refusal, or empty. */
    private String end(String seller, String verb, String body) {
        return world.client()
                .await("POST", ORDER + "/legs/" + seller + '/' + verb, body)
                .text("code");
    }

    private List<String> statuses() {
        time.passMs(10_000);
        return world.client().get(ORDER).path("legs").findValuesAsString("status");
    }

    @Test
    void aLegIsRefusedUntilTheShippedSumIsEnoughToCharge() {
        foundAndOrder("""
                {'seller': 'a', 'amount': 9000, 'funding': [{'source': 'gifts', 'amount': 8970}]},
                {'seller': 'b', 'amount': 5000}, {'seller': 'c', 'amount': 700}""");
        assertThat(end("a", "capture", "{}")).isEqualTo("not_chargeable");
        assertThat(end("b", "capture", "{\"amount\": 49}")).isEqualTo("not_chargeable");
        assertThat(end("b", "capture", "{\"amount\": 50}")).isEmpty();
        assertThat(end("a", "capture", "{}")).isEmpty();
        assertThat(end("c", "cancel", "")).isEmpty();
        assertThat(statuses()).containsExactly("captured", "captured", "canceled");
    }

    @Test
    void legsThatAreEnoughOnlyTogetherAreNot() {
        foundAndOrder("{'seller': 'a', 'amount': 30}, {'seller': 'b', 'amount': 30}, {'seller': 'c', 'amount': 30}");
        assertThat(end("a", "cancel", "")).isEmpty();
        assertThat(end("b", "capture", "{\"amount\": 19}")).isEqualTo("not_chargeable");
        assertThat(end("b", "capture", "{}")).isEmpty();
        assertThat(end("c", "capture", "{}")).isEmpty();
        assertThat(statuses()).containsExactly("canceled", "captured", "captured");
    }

    @Test
    void butNoFractionIsAddedToASumThatCanBeCharged() {
        currency = "KWD";
        foundAndOrder(
                "{'seller': 'a', 'amount': 90000}, {'seller': 'b', 'amount': 1005}, {'seller': 'c', 'amount': 1005}");
        assertThat(end("a", "capture", "{}")).isEmpty();
        assertThat(end("b", "capture", "{}")).isEqualTo("not_chargeable");
    }

    @Test
    @ExpectedToFail(value = "expired-hold-leaves-shipped-legs-unpaid", withExceptions = AssertionError.class)
    void aShippedLegIsPaidAfterAnOutageThatOutlastsItsHold() {
        shipAndOutlastTheHold();
        assertThat(statuses()).containsExactly("captured", "canceled");
    }

    /** Only the shopper can give a card that wasn't saved a second time. */
    @Test
    void theShopIsToldWhyAndStripeRefusesTheCardANewHold() {
        shipAndOutlastTheHold();
        assertThat(statuses()).containsExactly("declined", "canceled");
        assertThat(world.client().get(ORDER).findValuesAsString("decline_code")).contains("authorization_expired");
        assertThat(order("/v1/checkouts/anew", "{'seller': 'a', 'amount': 900}"))
                .isEqualTo("compensated");
    }

    private void shipAndOutlastTheHold() {
        foundAndOrder("{'seller': 'a', 'amount': 900}, {'seller': 'b', 'amount': 5000}");
        end("a", "capture", "{}");
        world.machines().forEach(Machine::kill);
        time.passMs(250_000);
        world.machines().forEach(Machine::start);
        time.passMs(30_000);
    }
}
