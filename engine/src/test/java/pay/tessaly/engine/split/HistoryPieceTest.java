package pay.tessaly.engine.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

class HistoryPieceTest {
    private final HistoryPiece.Scan scan =
            new HistoryPiece.Scan(List.of(), new HistoryPiece.Query(2, new HashSlice(0, 0), 0));

    @Test
    void endsBeforeARecordThatHasYetToBeFetched() {
        assertThat(scan.test(new ShardHistory.Item(0, 1, Stored.CHECKOUT, "a", new Decoder(new byte[1]))))
                .isTrue();

        assertThat(scan.test(evictedAt(1))).isFalse();
        assertThat(scan.next).isEqualTo(1);
        assertThat(scan.records).extracting(HistoryPiece.Copied::key).containsExactly("a");
    }

    @Test
    void butWaitsForItsFirst() {
        assertThatThrownBy(() -> scan.test(evictedAt(0))).isInstanceOf(Evicted.class);
    }

    private static ShardHistory.Item evictedAt(long position) {
        return new ShardHistory.Item(position, position + 1, Stored.CHECKOUT, "b", null, _ -> {
            throw new Evicted(position, (_, _) -> {});
        });
    }
}
