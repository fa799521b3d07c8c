package pay.tessaly.backoffice.events;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.backoffice.reconcile.ListHistory;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

class LargeEventsTest {
    @Test
    void aPageOfLargeCheckoutsEndsEarlyAndTheNextGoesOn() {
        ShardHistory history = new ListHistory();
        for (int i = 0; i < 300; i++) {
            history.append(Stored.CHECKOUT, "c" + i, out -> out.bytes(new byte[100_000]));
        }

        EventPage first = EventPage.scan(history, 0, 1000);

        assertThat(first.events()).hasSize(21);
        assertThat(first.more()).isTrue();
        assertThat(EventPage.scan(history, first.next(), 1000)
                        .events()
                        .getFirst()
                        .key())
                .isEqualTo("c21");
    }
}
