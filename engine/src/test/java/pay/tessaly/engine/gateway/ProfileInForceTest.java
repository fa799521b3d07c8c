package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ProfileInForceTest {
    private static final GatewayProfile BOUNDED = new GatewayProfile(30_000, 2000, true, true);
    private static final GatewayProfile UNBOUNDED = new GatewayProfile(30_000, 2000, false, false);

    private static GatewayProfile inForce(GatewayProfile own, GatewayProfile clusters) {
        return new ProfileInForce(own).in(Map.of("gateway-profile", clusters.toJson()));
    }

    @Test
    void aNodeGoesByTheWeakerOfItsOwnAndTheClusters() {
        assertThat(inForce(null, UNBOUNDED)).isEqualTo(UNBOUNDED);
        assertThat(inForce(BOUNDED, UNBOUNDED)).isEqualTo(UNBOUNDED);
        assertThat(inForce(UNBOUNDED, BOUNDED)).isEqualTo(UNBOUNDED);
        assertThat(inForce(BOUNDED, BOUNDED)).isEqualTo(BOUNDED);
    }
}
