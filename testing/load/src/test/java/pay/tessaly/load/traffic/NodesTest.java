package pay.tessaly.load.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodesTest {
    @Test
    void aClusterThatHasShrunkIsReachedAtTheNodesThatAreLeft() {
        Nodes nodes = new Nodes(Collections.nCopies(24, URI.create("http://127.0.0.1:1")), "key");
        SplittableRandom random = new SplittableRandom(1);
        for (int pick = 0; pick < 2000; pick++) {
            IntStream.range(3, 24).forEach(nodes::failed);

            assertThat(nodes.isSkipped(nodes.pick(random, Nodes.NONE))).isFalse();
        }
    }
}
