package pay.tessaly.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.HttpClient;
import pay.tessaly.server.SteppedLoop;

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
        assertThat(GatewayTerms.agreedKeyTtlMs(86_400_000, FOUNDED)).isEqualTo(40_000);
        assertThat(GatewayTerms.agreedKeyTtlMs(40_000, new GatewayTerms(List.of("a"), 900_000, false).settings()))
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

    private static GatewayTerms list(String addresses) {
        return new GatewayTerms(List.of(addresses.split(",")), 40_000, false);
    }
}
