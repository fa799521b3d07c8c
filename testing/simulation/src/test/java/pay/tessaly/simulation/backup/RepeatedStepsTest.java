package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Reply;

/** A step of a restore that is run again takes its new input, or refuses it. The first list has left out a pending payout. */
class RepeatedStepsTest {
    private final Shop shop = new Shop();

    @BeforeEach
    void openPayouts() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 300000, \"p99\": 300000}}"));
        shop.payOut("a", "p", 1);
        shop.restoreAndPromote();
        shop.steps.resume("{}");
    }

    private Reply step(String name, String body) {
        return shop.call("POST", "/v1/restore/" + name, body);
    }

    private Reply listThePayout() {
        String cluster = shop.world.placement().orElseThrow().clusterName();
        return step("pending", "{\"references\": [\"" + cluster + ":p:a:p:1\"]}");
    }

    @Test
    void aSecondListIsBookedAndCanBeRepeatedAfterTheFinish() {
        assertThat(listThePayout().number("booked")).isEqualTo(1);
        assertThat(shop.payable("a")).isZero();

        shop.steps.finish();
        assertThat(listThePayout().number("booked")).isEqualTo(1);
    }

    @Test
    void whatComesTooLateIsRefused() {
        shop.steps.finish();

        assertThat(listThePayout().text("code")).isEqualTo("restore_finished");
        assertThat(step("promote", "{\"recover\": true}").text("code")).isEqualTo("restore_finished");
        assertThat(step("gateways", "{\"names\": [\"gateway-1\", \"other\"]}").text("code"))
                .isEqualTo("gateway_missing");
    }

    @Test
    void aFurtherOldKeyIsChecked() {
        String body = "{\"old_keys\": [\"" + CardGateway.KEY + "\"]}";

        assertThat(step("payouts", body).text("code")).isEqualTo("old_key_works");
        assertThat(step("promote", body).text("code")).isEqualTo("old_key_works");
    }
}
