package pay.tessaly.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;

class ShardKindsTest {
    @ParameterizedTest
    @CsvSource({"3, 4, 6", "6, 8, 12", "16, 4, 32", "24, 4, 48", "40, 8, 48", "100, 1, 12"})
    void onlyManyLargeNodesGetOverTwelveLedgerShards(int nodes, int cores, int ledgerShards) {
        List<Member> members = IntStream.range(0, nodes)
                .mapToObj(node -> new Member("n" + node, "n" + node, "", ShardKinds.ALL, cores, Member.State.ACTIVE))
                .toList();

        Placement placement = ShardKinds.founding(nodes, cores, Founding.Replicas.CHOSEN, 0, 0)
                .place(1, members);

        assertThat(placement.shards(ShardKinds.LEDGER)).hasSize(ledgerShards);
    }
}
