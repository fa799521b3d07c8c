package pay.tessaly.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuCheckTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            as busy as its peers,                  420, 400 410 430 450, true
            it took over a neighbour's leaders,    520, 30 400 410 430,  true
            a fifth of its CPU beside busy peers,  200, 600 650 700 800, false
            a third of its CPU beside busy peers,  330, 600 650 700 800, false
            paused now and then in a quiet cluster, 40, 35 40 45 50,     false
            """)
    void onlyANodeThatGetsLessThanItsPeersIsShortOfCpu(String what, long own, String peers, boolean overloaded) {
        List<Delays> theirs = Stream.of(peers.split(" "))
                .map(busy -> new Delays(0, 0, 0, 0, 0, Long.parseLong(busy)))
                .toList();
        assertThat(CpuCheck.isMerelyOverloaded(own, theirs)).as(what).isEqualTo(overloaded);
    }
}
