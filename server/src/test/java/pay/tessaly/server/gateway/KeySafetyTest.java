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
import pay.tessaly.server.gateway.GatewayTerms.Proof;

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
    void aNewAddressIsTakenOnTrustOnlyByAClusterOfTheFirstReleaseThatHasNoMarkYet() {
        GatewayTerms renamed = list("a,renamed");
        assertThat(renamed.proofOf(0, FOUNDED)).isEqualTo(Proof.NONE_NEEDED);
        assertThat(renamed.proofOf(1, FOUNDED)).isEqualTo(Proof.IMPOSSIBLE);
        assertThat(renamed.proofOf(1, Map.of("gateways", "a,b"))).isEqualTo(Proof.NONE_NEEDED);
        assertThat(renamed.proofOf(1, Map.of("gateways", "a,b", GatewayTerms.markSetting(1), "op_1")))
                .isEqualTo(Proof.BY_MARK);
    }

    @Test
    void aNodeUsesTheShorterOfItsOwnKeyLifetimeAndTheClusters() {
        assertThat(GatewayTerms.agreedKeyTtlMs(86_400_000, FOUNDED)).isEqualTo(40_000);
        assertThat(GatewayTerms.agreedKeyTtlMs(40_000, new GatewayTerms(List.of("a"), 900_000).settings()))
                .isEqualTo(40_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {40_000, 68_000, 900_000, 86_400_000})
    void theSafeWindowAllowsForAClockThatIsTwoPercentSlow(long keyTtlMs) {
        long windowMs = GatewayDesk.safeWindowMs(keyTtlMs);
        long lastArrivalMs = (windowMs + HttpClient.UNWRITTEN_MS_MAX) * 102 / 100 + Gateway.HELD_UP_MS;
        assertThat(windowMs).isPositive();
        assertThat(Gateway.SEARCH_LAG_MS + lastArrivalMs).isLessThan(keyTtlMs);
    }

    private static GatewayTerms list(String addresses) {
        return new GatewayTerms(List.of(addresses.split(",")), 40_000);
    }
}
