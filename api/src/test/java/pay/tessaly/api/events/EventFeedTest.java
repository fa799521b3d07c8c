package pay.tessaly.api.events;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.backoffice.events.EventsEnd;
import pay.tessaly.backoffice.events.Kin;
import pay.tessaly.base.Decoder;

class EventFeedTest {
    @Test
    void aShardIsPassedOverOnlyIfItVouchesForItsEnd() {
        assertThat(isPassedOver(new EventsEnd(7, new Kin(0, 3)))).isTrue();
        assertThat(isPassedOver(new EventsEnd(8, new Kin(0, 3)))).isFalse();
        assertThat(isPassedOver(new EventsEnd(7, null))).isFalse();
    }

    private static boolean isPassedOver(EventsEnd end) {
        return new EventFeed(70, EventTypes.ALL, true).endsAt(7, new Decoder(end.toBytes()));
    }
}
