package pay.tessaly.money.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.Text;
import pay.tessaly.base.Uuids;

class LegIdTest {
    @Test
    void everyFormGivesItsIdsBack() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
            String checkout = round % 2 == 0 ? uuid : uuid.substring(1 + random.nextInt(35));
            String seller = round % 3 == 0 ? Party.platform("shipping") : "s-" + round;
            LegId leg = new LegId(checkout, seller);

            for (LegId same : List.of(leg, LegId.read(new Decoder(leg.toBytes())), LegId.inKey(leg.key('+')))) {
                assertThat(same).isEqualTo(leg).hasSameHashCodeAs(leg);
                assertThat(same.checkout()).isEqualTo(checkout);
                assertThat(same.seller()).isEqualTo(seller);
                assertThat(same.ledgerShard(7)).isEqualTo(HashRange.of(Entry.homeOf(seller, checkout), 7));
            }
        }
    }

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
