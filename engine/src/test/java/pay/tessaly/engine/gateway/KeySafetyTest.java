package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** The last was founded by release 0.4, which kept no paths. */
    @ParameterizedTest
    @CsvSource({
        "h/a h/b, h/a/ h/b, true",
        "h/a h/b, h/b h/a, false",
        "h h/b, h/b h, false",
        "h g, g/a h/b, false",
        "h h, h/a h/b, true"
    })
    void gatewaysAtOneHostDifferByTheirPaths(String founded, String given, boolean isTaken) {
        Throwable refusal =
                catchThrowable(() -> ofUrls(given).check(ofUrls(founded).settings()));

        assertThat(refusal == null).isEqualTo(isTaken);
    }

    private static GatewaySettings ofUrls(String addresses) {
        List<URI> urls = Stream.of(addresses.split(" "))
                .map(each -> URI.create("http://" + each))
                .toList();
        return GatewaySettings.of(urls, 40_000, false);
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
                        (_, _, _) -> {}, "key", new References("test"), new CallTimeouts(new SteppedLoop()))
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
