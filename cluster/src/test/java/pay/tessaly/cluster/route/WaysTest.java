package pay.tessaly.cluster.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.host.VirtualLoop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.plan.Layout;

class WaysTest {
    private static final int SCARCE_SHARDS = 12;

    @ParameterizedTest
    @CsvSource(textBlock = """
            # nodes, kind, ms between calls, bytes, way
            480, scarce,   6,  100, THROUGH_CALLERS_CELL
            480, numerous, 6,  100, STRAIGHT
            480, numerous, 2,  100, THROUGH_BOTH_CELLS
            480, scarce,   50, 100, STRAIGHT
            24,  scarce,   2,  100, THROUGH_BOTH_CELLS
            24,  scarce,   2, 3000, STRAIGHT
            15,  scarce,   2,  100, STRAIGHT
            """)
    void callsAreRelayedWhileThatSavesPacketsAtTheBusierEnd(int nodes, String kind, long gapMs, int bytes, Way way) {
        VirtualLoop loop = new VirtualLoop();
        View view = new View();
        view.adopt(placementOf(nodes));
        int shard = view.placement().shards(kind).getFirst().id();
        Ways ways = new Ways(loop, view);

        for (long ms = 0; ms < 5000; ms += gapMs) {
            ways.ofCall(shard, bytes);
            loop.pass(gapMs);
        }

        assertThat(ways.ofCall(shard, bytes)).isEqualTo(way);
    }

    @ParameterizedTest
    @CsvSource({"20, THROUGH_CALLERS_CELL, STRAIGHT", "6, THROUGH_BOTH_CELLS, THROUGH_BOTH_CELLS"})
    void callsToHubsJoinOthersThatFillAPacketForEveryCell(long gapMs, Way toHub, Way toOther) {
        VirtualLoop loop = new VirtualLoop();
        View view = new View();
        view.adopt(placementOf(201));
        int hub = view.placement().shards("scarce").getFirst().id();
        int other = view.placement().shards("numerous").getFirst().id();
        Ways ways = new Ways(loop, view);

        for (long ms = 0; ms < 5000; ms += 2) {
            ways.ofCall(hub, 100);
            if (ms % gapMs == 0) {
                ways.ofCall(other, 100);
            }
            loop.pass(2);
        }

        assertThat(ways.ofCall(hub, 100)).isEqualTo(toHub);
        assertThat(ways.ofCall(other, 100)).isEqualTo(toOther);
    }

    private static Placement placementOf(int nodes) {
        List<Member> members = IntStream.range(0, nodes)
                .mapToObj(node ->
                        new Member("n" + node, "n" + node, "", List.of("numerous", "scarce"), 1, Member.State.ACTIVE))
                .toList();
        Layout layout = new Layout(members);
        layout.add(Shard.DIRECTORY_KIND, 1, 3);
        layout.add("numerous", 2 * nodes, 3);
        layout.add("scarce", SCARCE_SHARDS, 3);
        return new Placement(1, 1, true, members, layout.shards(), Map.of());
    }
}
