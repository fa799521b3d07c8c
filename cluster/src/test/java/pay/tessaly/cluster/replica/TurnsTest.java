package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.Shard;

class TurnsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8, 20})
    void everyShardOfANodeHasOneTurnInARoundAndFewShareOne(int shardsPerNode) {
        List<Shard.ReplicaAssignment> assignments = Stream.of("a", "b", "c")
                .map(node -> new Shard.ReplicaAssignment(node, 1))
                .toList();
        List<Shard> all = IntStream.range(0, 3 * shardsPerNode)
                .mapToObj(id -> new Shard(id, "checkout", id, assignments, id % 3, null))
                .toList();
        List<Shard> ofOneNode =
                all.stream().filter(shard -> shard.preferred() == 1).toList();
        List<Shard> arrived = new ArrayList<>();
        for (int turn = 0; turn < Math.min(shardsPerNode, Turns.MAX_TURNS); turn++) {
            long wallMs = 1_700_000_000_123L + turn * Turns.TURN_MS;
            List<Shard> due = ofOneNode.stream()
                    .filter(shard -> Turns.isDue(shard, all, wallMs))
                    .toList();
            assertThat(due).hasSizeBetween(1, Math.ceilDiv(shardsPerNode, Turns.MAX_TURNS));
            arrived.addAll(due);
        }
        assertThat(arrived).containsExactlyInAnyOrderElementsOf(ofOneNode);
    }
}
