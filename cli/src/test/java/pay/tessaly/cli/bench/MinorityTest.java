package pay.tessaly.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MinorityTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d", "e", "f");

    @Test
    void takesAThirdButNeverTwoReplicasOfOneShard() {
        List<List<String>> placement = List.of(List.of("a", "b", "c"), List.of("a", "c", "d"), List.of("d", "e", "f"));
        assertThat(Minority.choose(NODES, placement)).containsExactlyInAnyOrder("a", "e");
    }

    @Test
    void takesOneNodeWhenThePlacementIsUnknown() {
        assertThat(Minority.choose(NODES, List.of())).containsExactly("a");
    }
}
