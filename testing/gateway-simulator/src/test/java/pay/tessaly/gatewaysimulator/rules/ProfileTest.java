package pay.tessaly.gatewaysimulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.http.Headers;
import tools.jackson.databind.JsonNode;

class ProfileTest {
    private final Rig rig = new Rig();

    @Test
    void itStatesItsAccountAndHowLongItKeepsKeys() {
        JsonNode profile = rig.get("/v1/profile").json();

        assertThat(profile.path("account").asString()).isEqualTo(rig.gateway.account());
        assertThat(profile.path("key_ttl_ms").asLong()).isEqualTo(600_000);
        assertThat(profile.path("closes_keys").asBoolean()).isTrue();
        assertThat(profile.has("rate")).isFalse();
    }

    @Test
    void aChangeKeepsTheFieldsThatItLeavesOut() {
        rig.send("PUT", "/sim/profile", "", "{'rate': 70}");
        rig.send("PUT", "/sim/profile", "", "{'account': 'a'}");

        JsonNode profile = rig.get("/v1/profile").json();
        assertThat(profile.path("rate").asInt()).isEqualTo(70);
        assertThat(profile.path("account").asString()).isEqualTo("a");
    }

    @Test
    void aRequestForAnotherAccountDoesNothing() {
        assertThat(payOutAt("another")).isEqualTo(421);
        assertThat(rig.record()).isEmpty();

        assertThat(payOutAt(rig.gateway.account())).isEqualTo(200);
    }

    @Test
    void oneThatWithholdsItsProfileKnowsNothingOfAccounts() {
        rig.send("PUT", "/sim/profile", "", "{'withheld': true}");

        assertThat(rig.get("/v1/profile").status()).isEqualTo(404);
        assertThat(payOutAt("another")).isEqualTo(200);
    }

    private int payOutAt(String account) {
        Headers headers = Headers.of("authorization", "Bearer key", "idempotency-key", "k", "tpay-account", account);
        String payout =
                "{'reference': 'r', 'destination': 's', 'amount': 9, 'currency': 'EUR', 'metadata': {'payout': 'p'}}";
        return rig.send("POST", "/v1/payouts", headers, payout).status();
    }
}
