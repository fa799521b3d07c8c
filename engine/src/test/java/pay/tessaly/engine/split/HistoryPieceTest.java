package pay.tessaly.engine.split;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

class HistoryPieceTest {
    /** A record that the child doesn't need, and that is more than a scan may read twice. */
    private static final int LONG = 1 << 20;

    private static final int MISSING = 1 + LONG;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsBeforeARecordThatHasYetToBeFetched(boolean keepsKeys) {
        HistoryPiece piece = requireNonNull(pieceFrom(0, keepsKeys));

        assertThat(piece.next()).isEqualTo(MISSING);
        assertThat(piece.reach()).isEqualTo(HistoryPiece.Reach.PART_WAY);
        assertThat(piece.records()).extracting(HistoryPiece.Copied::key).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butWaitsForItsFirst(boolean keepsKeys) {
        assertThatThrownBy(() -> pieceFrom(MISSING, keepsKeys)).isInstanceOf(Evicted.class);
    }

    private static @Nullable HistoryPiece pieceFrom(long from, boolean keepsKeys) {
        return HistoryPiece.of(new Parent(keepsKeys), List.of(), new HistoryPiece.Query(2, new HashSlice(0, 0), from));
    }

    /** @param keepsKeys whether only the last record's value has left the disk, as below V0_7 */
    private record Parent(boolean keepsKeys) implements ShardHistory {
        @Override
        public Item read(long position) {
            Evicted miss = new Evicted(position, (_, _) -> {});
            if (position == 0) {
                return new Item(0, 1, Stored.CHECKOUT, "a", new Decoder(new byte[1]));
            } else if (position < MISSING) {
                return new Item(1, MISSING, Stored.SEARCH_PAGE, NO_KEY, new Decoder(new byte[1]));
            } else if (keepsKeys) {
                return new Item(MISSING, end(), Stored.CHECKOUT, "b", null, _ -> {
                    throw miss;
                });
            }
            throw miss;
        }

        @Override
        public boolean scan(long from, Predicate<Item> visitor) {
            for (long position = from; position < end() && visitor.test(read(position)); ) {
                position = read(position).next();
            }
            return true;
        }

        @Override
        public long end() {
            return MISSING + 1;
        }

        @Override
        public long append(int kind, String key, Encodable value) {
            throw new UnsupportedOperationException();
        }

        @Override
        public @Nullable Item find(String key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void prefetch(String key) {}
    }
}
