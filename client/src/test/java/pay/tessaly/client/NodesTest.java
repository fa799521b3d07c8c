package pay.tessaly.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodesTest {
    private static final String WELL = "http://127.0.0.1:7001";
    private static final String ILL = "http://127.0.0.1:7002";

    private long nowNanos;
    private final Nodes nodes = new Nodes(List.of(URI.create(WELL), URI.create(ILL)), () -> nowNanos);

    @Test
    void oneThatRefusedGetsCallsAgainAfterItsRest() {
        nodes.failed(ILL, false);
        assertThat(nextFew()).containsOnly(WELL);

        passARest();
        assertThat(nodes.takeProbe()).isEmpty();
        assertThat(nextFew()).containsOnly(WELL, ILL);
    }

    @Test
    void aSilentOneGetsOnlyAProbeAfterEachRestUntilItAnswers() {
        nodes.failed(ILL, true);
        for (int rests = 0; rests < 3; rests++) {
            assertThat(nodes.takeProbe()).isEmpty();
            passARest();
            assertThat(nextFew()).containsOnly(WELL);
            assertThat(nodes.takeProbe()).contains(ILL);
        }

        nodes.answeredProbe(ILL);
        assertThat(nextFew()).containsOnly(WELL, ILL);
    }

    @Test
    void itIsStillTriedOnceAllOthersHaveFailed() {
        nodes.failed(ILL, true);
        passARest();
        nodes.failed(WELL, false);

        assertThat(nextFew()).containsOnly(ILL);
    }

    @Test
    void oneThatHasJustFrozenHoldsFewCallers() {
        int held = 0;
        for (int call = 0; call < 400; call++) {
            nowNanos += Duration.ofMillis(10).toNanos();
            if (nodes.next("/v1/checkouts/c").equals(ILL)) {
                held++;
            } else {
                nodes.ended(WELL);
            }
        }
        assertThat(held).isEqualTo(3);

        nodes.ended(ILL);
        assertThat(nextFew()).containsOnly(WELL, ILL);
    }

    private void passARest() {
        nowNanos += Duration.ofSeconds(10).toNanos();
    }

    private List<String> nextFew() {
        List<String> called =
                Stream.generate(() -> nodes.next("/v1/checkouts/c")).limit(4).toList();
        called.forEach(nodes::ended);
        return called;
    }
}
