package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueShareTest {
    private final PendingWrites queue = new PendingWrites(1000, 0);

    private int fill(String kind, boolean waitsStallsOut) {
        QueueShare share = queue.share(kind, waitsStallsOut);
        int taken = 0;
        for (; share.admits(0); taken++) {
            share.sent();
        }
        return taken;
    }

    @Test
    void eachKindGetsAsMuchAsAFloodThatCameFirst() {
        int ofFlood = fill("refunds", false);

        assertThat(ofFlood).isEqualTo(300);
        assertThat(fill("cancels", false)).isEqualTo(ofFlood);
        assertThat(fill("captures", false)).isEqualTo(ofFlood);
        assertThat(fill("checkouts", true)).isGreaterThanOrEqualTo(ofFlood);
    }
}
