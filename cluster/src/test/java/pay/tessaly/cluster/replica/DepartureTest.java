package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DepartureTest {
    private static final long START_MS = -50_000;

    private final Departure departure = new Departure();

    private List<Long> leavingTimesMs(int leaders) {
        List<Long> left = new ArrayList<>();
        for (long afterMs = 0; left.size() < leaders; afterMs += 100) {
            for (int waiting = leaders - left.size(); waiting > 0; waiting--) {
                if (departure.letsBusyLeaderGo(START_MS + afterMs)) {
                    left.add(afterMs);
                }
            }
        }
        return left;
    }

    @Test
    void busyLeadersGoOneAtATime() {
        assertThat(leavingTimesMs(3)).containsExactly(0L, Departure.GAP_MS, 2 * Departure.GAP_MS);
        assertThat(departure.takeHeldBack()).isTrue();
        assertThat(departure.takeHeldBack()).isFalse();
    }

    @Test
    void howeverManyThereAreTheLastGoInTime() {
        assertThat(leavingTimesMs(100).getLast()).isEqualTo(Departure.MAX_PACED_MS);
    }
}
