package pay.tessaly.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.host.VirtualLoop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;

class RosterTest {
    private static final Member LIVE = new Member("live", "host:1", "", List.of(), 1, Member.State.ACTIVE);
    private static final Member LOST = new Member("lost", "host:2", "", List.of(), 1, Member.State.ACTIVE);

    private final VirtualLoop loop = new VirtualLoop();
    private final Placement placement = new Placement(1, 1, true, List.of(LIVE, LOST), List.of(), Map.of());
    private final Roster roster = new Roster(loop, () -> placement);

    /** Returns whether the planner would have run again. */
    private boolean hear(long forMs, boolean full) {
        Build build = new Build(FeatureLevel.V0_8, FeatureLevel.V0_8);
        var sent = new DirectoryQuery.Heartbeat(
                LIVE, false, 0, List.of(), build, HealthReport.HEALTHY, false, List.of(), full);
        for (long ms = 0; ms < forMs; ms += 500) {
            loop.pass(500);
            roster.hear((DirectoryQuery.Heartbeat) DirectoryQuery.read(new Decoder(sent.toBytes())));
            roster.refresh();
        }
        return roster.takeNews();
    }

    @Test
    void thePlannerHearsWhenANodeHasRoomAgain() {
        hear(10_000, true);
        assertThat(roster.isFull("live")).isTrue();
        assertThat(hear(1000, true)).isFalse();

        assertThat(hear(1000, false)).isTrue();
        assertThat(roster.isFull("live")).isFalse();
    }

    @Test
    void thePlannerHearsWhenARebootWouldHaveEnded() {
        hear(Deaths.REBOOT_MS - 1000, true);
        assertThat(roster.mayBeRebooting("lost")).isTrue();

        assertThat(hear(2000, true)).isTrue();
        assertThat(roster.mayBeRebooting("lost")).isFalse();
    }
}
