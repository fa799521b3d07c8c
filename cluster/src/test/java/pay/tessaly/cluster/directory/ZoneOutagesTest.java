package pay.tessaly.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.SilentZones;

class ZoneOutagesTest {
    private static final long MINUTE_MS = 60_000;

    private final ZoneOutages outages = new ZoneOutages();

    @Test
    void onlyANamedZoneOfSeveralNodesWithNoneAliveIsSilent() {
        List<Member> members = List.of(
                node("a1", "a"),
                node("a2", "a"),
                node("b1", "b"),
                node("b2", "b"),
                node("c1", "c"),
                node("x", ""),
                node("y", ""));

        assertThat(SilentZones.of(members, "b2"::equals)).containsExactly("a");
    }

    @Test
    void aZoneIsGivenUpAfterHalfAnHour() {
        assertThat(outages.update(List.of("a"), 0)).containsOnly("a");
        assertThat(outages.update(List.of("a", "b"), 29 * MINUTE_MS)).containsOnly("a", "b");
        assertThat(outages.update(List.of("a", "b"), 30 * MINUTE_MS)).containsOnly("b");
    }

    @Test
    void theRestOfAZoneHasAMinuteToFollowItsFirstNodeAndALaterOutageCountsAfresh() {
        outages.update(List.of("a"), 0);
        outages.update(List.of("a"), 20 * MINUTE_MS);

        assertThat(outages.update(List.of(), 21 * MINUTE_MS)).containsOnly("a");
        assertThat(outages.update(List.of(), 21 * MINUTE_MS + 1)).isEmpty();
        assertThat(outages.update(List.of("a"), 40 * MINUTE_MS)).containsOnly("a");
    }

    private static Member node(String name, String zone) {
        return new Member(name, name + ":1", zone, List.of(), 1, Member.State.ACTIVE);
    }
}
