package pay.tessaly.gatewaysimulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChallengesTest {
    private final Rig rig = new Rig();
    private final Rig.Call asked = rig.send("POST", "/v1/authorizations", "a", """
            {'reference': 'a', 'amount': 100, 'currency': 'USD', 'payment_method': 'tok_3ds',
             'return_url': 'https://shop.example/back', 'metadata': {'checkout': 'c1'}}""");
    private final String page =
            URI.create(asked.json().path("action_url").asString()).getPath();

    @ParameterizedTest
    @CsvSource({"pass, succeeded", "fail, authentication_failed"})
    void theShopperDecidesOnce(String button, String outcome) {
        assertThat(asked.status()).isEqualTo(202);
        assertThat(asked.outcome()).isEqualTo("requires_action");
        assertThat(rig.get(page).response.bodyText()).contains(page + '/' + button);
        assertThat(rig.capture(asked.id(), 1).outcome()).isEqualTo("authorization_declined");

        Rig.Call pressed = rig.send("POST", page + '/' + button, "", "");
        assertThat(pressed.response.headers().get("location")).isEqualTo("https://shop.example/back");
        assertThat(rig.send("POST", page + "/pass", "", "").status()).isEqualTo(409);
        assertThat(rig.get("/v1/operations/" + asked.id()).outcome()).isEqualTo(outcome);
        assertThat(rig.callbacks).hasSize(1);
    }

    @Test
    void aVoidEndsTheChallenge() {
        assertThat(rig.cancel(asked.id()).outcome()).isEqualTo("succeeded");
        assertThat(rig.send("POST", page + "/pass", "", "").status()).isEqualTo(409);
        assertThat(rig.get("/v1/operations/" + asked.id()).outcome()).isEqualTo("authorization_voided");
    }

    @Test
    void withNoAddressToReturnToTheCardIsDeclined() {
        assertThat(rig.authorize("b", 100, "tok_3ds").outcome()).isEqualTo("authentication_required");
    }
}
