package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.http.HttpClient;

/** A key is sent again only to a gateway that still knows it. */
class KeySafetyTest {
    private static final Map<String, String> FOUNDED = list("a,b").settings();

    @ParameterizedTest
    @ValueSource(strings = {"a", "b,a", "a,b,c", "c,a", "a,a"})
    void anotherNumberOrOrderOfGatewaysIsRefused(String addresses) {
        assertThatThrownBy(() -> list(addresses).check(FOUNDED)).hasMessageContaining("founded with a,b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,b", "a,renamed"})
    void aGatewayMayChangeItsAddress(String addresses) {
        assertThatNoException().isThrownBy(() -> list(addresses).check(FOUNDED));
    }

    @Test
    void aNodeUsesTheShorterOfItsOwnKeyLifetimeAndTheClusters() {
        assertThat(GatewaySettings.agreedKeyTtlMs(86_400_000, FOUNDED)).isEqualTo(40_000);
        assertThat(GatewaySettings.agreedKeyTtlMs(40_000, new GatewaySettings(List.of("a"), 900_000, false).settings()))
                .isEqualTo(40_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {40_000, 68_000, 900_000, 86_400_000})
    void theSafeWindowAllowsForAClockThatIsTwoPercentSlow(long keyTtlMs) {
        GatewayProfile profile = new HttpGateway(
                        List.of(), "key", new References("test"), new CallTimeouts(new SteppedLoop()))
                .profile();
        long windowMs = profile.replayWindowMs(keyTtlMs);
        long lastArrivalMs = (windowMs + HttpClient.UNWRITTEN_MS_MAX) * 102 / 100 + profile.heldUpMs();
        assertThat(windowMs).isPositive();
        assertThat(profile.searchLagMs() + lastArrivalMs).isLessThan(keyTtlMs);
    }

    private static GatewaySettings list(String addresses) {
        return new GatewaySettings(List.of(addresses.split(",")), 40_000, false);
    }
}
