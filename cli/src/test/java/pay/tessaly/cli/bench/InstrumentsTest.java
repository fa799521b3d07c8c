package pay.tessaly.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import pay.tessaly.cli.bench.Capacity.Bound;
import pay.tessaly.cli.bench.Capacity.Step;
import pay.tessaly.cli.bench.StageCosts.Cost;

class InstrumentsTest {
    private static final Step PROMPT = new Step(1000, 0, 20, 90, 300, 0.3);
    private static final Step SLOW = new Step(2000, 0.004, 200, 900, 200, 0.4);
    private static final Step BEHIND = new Step(3000, 0, 900, 2000, 150, 0.5);
    private static final Step REFUSING = new Step(4000, 0.006, 200, 900, 150, 0.9);

    @Test
    void capacityIsTheHighestStepThatNeitherRefusedNorFellBehind() {
        List<Step> steps = List.of(PROMPT, SLOW, BEHIND, REFUSING);
        assertThat(Capacity.of(steps, 5)).isEqualTo(new Capacity(2000, 1000, Bound.NODES, steps));
    }

    @Test
    void aRampSaysWhenTheNodesWereNotItsLimit() {
        assertThat(Capacity.of(List.of(PROMPT, SLOW), 5).capacityBound()).isEqualTo(Bound.TOP_OF_RAMP);
        assertThat(Capacity.of(List.of(BEHIND, REFUSING), 5).capacityBound()).isEqualTo(Bound.FOOT_OF_RAMP);
        assertThat(Capacity.of(List.of(SLOW, BEHIND), 500).capacityBound()).isEqualTo(Bound.TOOLS);
        assertThat(Capacity.of(List.of(new Step(1000, 0, 20, 90, 300, 0.9), BEHIND), 5)
                        .capacityBound())
                .isEqualTo(Bound.TOOLS);
    }

    @Test
    void aStackCountsForItsInnermostStage() throws IOException {
        Stages stages = Stages.read();
        List<String> stacks = Stream.of(
                        "pay/tessaly/http/Http2Session.read;pay/tessaly/cluster/route/Router.write;pay/tessaly/base/Encoder.raw 3",
                        "pay/tessaly/cluster/store/Wal.write;fdatasync;ext4_sync_file_[k] 2",
                        "pay/tessaly/cluster/store/Wal.append 1",
                        "start thread 4")
                .map(stages::label)
                .toList();
        assertThat(StageCosts.of(stages.names(), stacks, 10).stages())
                .containsEntry("HTTP, both ends", new Cost(0, 0))
                .containsEntry("Forwarding", new Cost(30, 0))
                .containsEntry("The log", new Cost(30, 20))
                .containsEntry("Other", new Cost(40, 0));
    }
}
