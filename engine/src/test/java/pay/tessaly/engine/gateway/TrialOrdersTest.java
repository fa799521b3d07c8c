package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrialOrdersTest {
    private final GatewayHealth health = new GatewayHealth();

    @Test
    void twoFailuresOnAQuietNodeDoNotTurnItsNextOrderAway() {
        failAuthorizationAt(0);
        failAuthorizationAt(200);

        assertThat(health.takesOrder(2500)).isTrue();
    }

    @Test
    void aGatewayThatKeepsFailingGetsOneOrderInTwoSeconds() {
        for (long nowMs = 0; nowMs <= 2000; nowMs += 100) {
            failAuthorizationAt(nowMs);
        }

        assertThat(health.takesOrder(2500)).isFalse();
        assertThat(health.takesOrder(4100)).isTrue();
        assertThat(health.takesOrder(4200)).isFalse();
    }

    private void failAuthorizationAt(long nowMs) {
        GatewayHealth.Sightings seen = new GatewayHealth.Sightings();
        seen.requests = 1;
        seen.answers = 1;
        seen.authorizations = 1;
        health.report(seen, nowMs);
    }
}
