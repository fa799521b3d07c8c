package pay.tessaly.cluster.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PaceTest {
    private final RelayMonitor monitor = new RelayMonitor("self", _ -> {});
    private long nowMs;
    private final Pace pace = new Pace(() -> nowMs);

    @Test
    void itLengthensWhilePacketsQueueAndComesBackAfter() {
        pingFor10Seconds(0);
        assertThat(pace.callsMs()).isEqualTo(3);
        assertThat(pace.raftMs()).isEqualTo(1);

        pingFor10Seconds(200);
        assertThat(pace.callsMs()).isEqualTo(10);
        assertThat(pace.raftMs()).isEqualTo(8);

        pingFor10Seconds(1);
        assertThat(pace.callsMs()).isEqualTo(3);
    }

    @Test
    void distanceDoesNotLengthenItButAQueueOnTheWayDoes() {
        pingFor10Seconds(200);
        assertThat(pace.callsMs()).isEqualTo(3);

        pingFor10Seconds(300);
        assertThat(pace.callsMs()).isEqualTo(10);

        pingFor10Seconds(200);
        assertThat(pace.callsMs()).isEqualTo(3);
    }

    @Test
    void itComesBackWhenThePingsEnd() {
        pingFor10Seconds(0);
        pingFor10Seconds(200);
        nowMs += 1000;

        assertThat(pace.callsMs()).isEqualTo(3);
    }

    @Test
    void oneSlowRelayDoesNotLengthenIt() {
        for (int ping = 0; ping < 50; ping++) {
            nowMs += 200;
            monitor.choose(List.of("slow", "quick"), nowMs);
            monitor.onPong("quick", nowMs, nowMs + 6);
            monitor.onPong("slow", nowMs - 250, nowMs + 6);
        }
        pace.follow(monitor.usualRoundTripMs());

        assertThat(pace.callsMs()).isEqualTo(3);
    }

    /** A node pings its cell's three relays. Each ping, and its answer, waits out a whole pace. */
    private void pingFor10Seconds(long networkMs) {
        for (int ping = 0; ping < 50; ping++) {
            nowMs += 200;
            for (String relay : List.of("first", "second", "third")) {
                monitor.answers(relay, nowMs);
                monitor.onPong(relay, nowMs, nowMs + networkMs + 2 * pace.callsMs());
            }
            pace.follow(monitor.usualRoundTripMs());
        }
    }
}
