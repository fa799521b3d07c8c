package pay.tessaly.money.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Text;
import pay.tessaly.base.Uuids;

class LegIdTest {
    @Test
    void anIdIsAUuidOnlyIfEveryByteIsAsItsToStringGivesIt() {
        Random random = new Random(1);
        for (int at = 0; at < 36; at++) {
            for (int character = 0; character < 256; character++) {
                Text id = Text.of(new UUID(random.nextLong(), random.nextLong()).toString());
                id.bytes()[at] = (byte) character;
                boolean isUuid = id.toString().matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

                assertThat(Uuids.of(id)).isEqualTo(isUuid ? UUID.fromString(id.toString()) : null);
            }
        }
    }
}
