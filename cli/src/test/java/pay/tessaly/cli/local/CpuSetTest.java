package pay.tessaly.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CpuSetTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0-11  | 3 | 0,1,2,3 4,5,6,7 8,9,10,11
            0-3,8 | 3 | 0 1,2 3,8
            4-5   | 4 | 4 4 5 5
            """)
    void splitsEvenly(String cpus, int parts, String expected) {
        assertThat(IntStream.range(0, parts)
                        .mapToObj(i -> CpuSet.parse(cpus).share(i, parts).toString()))
                .containsExactly(expected.split(" "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "3-1", "a", "0,", "-1"})
    void refusesWhatIsNoList(String text) {
        assertThatThrownBy(() -> CpuSet.parse(text)).hasMessageContaining("expected CPUs such as");
    }
}
