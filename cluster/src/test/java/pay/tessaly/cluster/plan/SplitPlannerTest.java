package pay.tessaly.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.HashSlice;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.Splits;

class SplitPlannerTest {
    private static final List<SplitPlanner.Kind> KINDS = List.of(new SplitPlanner.Kind("a", 128));

    private final Model model =
            new Model(IntStream.range(0, 3).mapToObj(SplitPlannerTest::node).toList(), 12, 2);

    private static Member node(int number) {
        return Model.node(number, "zone" + number % 3, 8, "a", "b");
    }

    private void growTo(int nodes) {

        IntStream.range(3, nodes).forEach(number -> model.put(node(number)));
        for (boolean changed = true; changed; ) {
            Placement now = model.placement;
            Change change =
                    Change.between(now, SplitPlanner.plan(now.next(true, now.members(), now.shards()), model, KINDS));
            model.placement = change.applyTo(now);
            changed = !change.settings().isEmpty();
            for (Split split : model.placement.splits().all()) {
                if (split.stage() == Split.Stage.FILLING) {
                    model.placement = model.placement.configured(
                            split.setting(), split.at(Split.Stage.OWNING).value());
                }
            }
        }
        model.settle();
    }

    private void leaveCountToNodes() {
        model.placement = model.placement.configured(Splits.countSetting("a").removal());
    }

    @ParameterizedTest
    @CsvSource({"3, 12", "4, 12", "5, 24", "6, 24", "12, 48", "24, 96", "100, 96"})
    void doublesAsNodesJoin(int nodes, int shards) {
        leaveCountToNodes();
        growTo(nodes);

        assertThat(model.placement.shards("a")).hasSize(shards).allMatch(shard -> model.zones(shard) == 3);
        assertThat(model.placement.shards("b")).hasSize(2);
    }

    @Test
    void leavesEachShardAnEqualShareOfTheIds() {
        leaveCountToNodes();
        growTo(24);

        Map<Integer, Long> ids = IntStream.range(0, 96_000)
                .mapToObj(
                        number -> model.placement.owner("a", "order-" + number).id())
                .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
        assertThat(ids.values()).hasSize(96).allMatch(count -> count > 850 && count < 1150);
    }

    @Test
    void splitsNothingWhileTheCountIsFixed() {
        growTo(24);

        assertThat(model.placement.splits().all()).isEmpty();
    }

    @Test
    void theHashNeverChanges() {
        assertThat(HashSlice.hash("order-1")).isEqualTo(0x7A0D93E788B0BA17L);
    }
}
