package pay.tessaly.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.CpuTimes;

class StealCheckTest {
    private static final CpuTimes STARVED = new CpuTimes(430, 90, 480);

    private final NodeHealth health = new NodeHealth();
    private final StealCheck check = new StealCheck(health);
    private CpuTimes times = CpuTimes.ZERO;

    private static List<Delays> peers(int count, long stolenMs, long idlePerMille) {
        return Collections.nCopies(
                count, new Delays(0, 0, 0, 0, 0, 0, Optional.of(new Delays.Machine(stolenMs, idlePerMille))));
    }

    private boolean failsAfter(CpuTimes eachUpdate, List<Delays> peers) {
        check.meterBy(() -> times);
        for (int update = 0; update < 10; update++) {
            times = times.plus(eachUpdate);
            check.update(peers);
        }
        return health.fails(SlownessChecks.HOST);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            five peers with room,              5, 130, 320, true
            two peers with as much,            2, 130, 320, false
            many peers that are nearly full,  11, 130, 180, false
            peers whose hosts are as slow,     5, 900, 320, false
            """)
    void aStarvedNodeFailsOnlyIfItsLeadersWouldFareBetter(
            String what, int count, long stolenMs, long idlePerMille, boolean fails) {
        assertThat(failsAfter(STARVED, peers(count, stolenMs, idlePerMille)))
                .as(what)
                .isEqualTo(fails);
    }

    @Test
    void itsLeadersDoNotComeBackBecauseTheyHaveFilledThePeers() {
        assertThat(failsAfter(STARVED, peers(5, 130, 320))).isTrue();
        assertThat(failsAfter(STARVED, peers(5, 130, 100))).isTrue();
        assertThat(failsAfter(new CpuTimes(430, 520, 50), peers(5, 130, 100))).isFalse();
    }

    @Test
    void aFewTicksDoNotCondemnAnIdleMachine() {
        assertThat(failsAfter(new CpuTimes(10, 960, 30), peers(5, 0, 990))).isFalse();
    }

    @Test
    void peersOfTheLastReleaseAreNoEvidence() {
        Encoder sent =
                new Encoder().number(0).number(0).number(0).number(0).number(0).number(0);

        assertThat(failsAfter(STARVED, List.of(Delays.read(new Decoder(sent.toBytes())))))
                .isFalse();
    }
}
