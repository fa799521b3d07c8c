package pay.tessaly.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class OutageTest {
    @ParameterizedTest
    @CsvSource({
        "waiting_for_peers, down,              n5",
        "loading,           down,              ''",
        "waiting_for_peers, waiting_for_peers, ''"
    })
    void anOrderForOneNodeIsDoneOnceOnlyAnotherIsAwaited(String first, String fifth, String awaited) {
        Map<String, Object> shard = Map.of(
                "kind", "orchestrator",
                "replicas", List.of("n1", "n2", "n3", "n4", "n5"),
                "replica_states", List.of(first, "waiting_for_peers", "waiting_for_peers", "down", fifth));
        Outage outage =
                new Outage(new ClusterReport(JsonMapper.shared().valueToTree(Map.of("shards", List.of(shard)))));

        assertThat(String.join(" ", outage.othersAwaitedBeside("n4"))).isEqualTo(awaited);
    }
}
