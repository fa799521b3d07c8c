package pay.tessaly.money.part;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;

class ShardStateTest {
    private final Counter sagas = new Counter(PartTag.SAGAS);
    private final Counter search = new Counter(PartTag.SEARCH);
    private final ShardState state =
            new ShardState(List.of(search, sagas), new EnclosingHistory(new Desk()), Ownership.WHOLE, new Effects());

    @Test
    void anOldLevelHasOnlyTheContentsInTheOrderOfTheTags() {
        apply(out -> out.number(5));
        assertThat(state.toBytes()).containsExactly(5);

        apply(FeatureLevel.V0_4::writeMark);
        apply(PartTag.SEARCH.address(out -> out.number(7)));
        assertThat(state.toBytes())
                .isEqualTo(FeatureLevel.V0_4
                        .writeMark(new Encoder())
                        .number(5)
                        .number(7)
                        .toBytes());
    }

    @Test
    void aPartWithNoSectionStaysEmpty() {
        state.load(imageWith(PartTag.SEARCH, (byte) 7));
        assertThat(List.of(sagas.sum, search.sum)).containsExactly(0L, 7L);
    }

    @Test
    void aSectionThatIsNotWhollyUnderstoodIsRefused() {
        assertThatThrownBy(() -> state.load(imageWith(PartTag.SEARCH, (byte) 7, (byte) 8)))
                .hasMessage("SEARCH left 1 bytes of its section unread");
        assertThatThrownBy(() -> state.load(imageWith(PartTag.WEBHOOKS))).isInstanceOf(MalformedException.class);
    }

    @Test
    void aCommandForAPartThatTheShardLacksIsRefused() {
        for (PartTag tag : List.of(PartTag.SEARCH, PartTag.WEBHOOKS)) {
            assertThatThrownBy(() -> apply(tag.address(out -> out.number(1)))).isInstanceOf(MalformedException.class);
        }
    }

    private void apply(Encodable command) {
        state.apply(new Decoder(command.toBytes()), 0);
    }

    private static Decoder imageWith(PartTag tag, byte... content) {
        return new Decoder(Sections.TAGGED_SINCE
                .writeMark(new Encoder())
                .number(tag.number())
                .fixed32(content.length)
                .raw(content, 0, content.length)
                .toBytes());
    }

    private static final class Counter implements Part {
        private final PartTag tag;
        private long sum;

        Counter(PartTag tag) {
            this.tag = tag;
        }

        @Override
        public PartTag tag() {
            return tag;
        }

        @Override
        public Reply apply(Decoder command, long nowMs, Effects effects) {
            sum += command.number();
            return Reply.NONE;
        }

        @Override
        public void write(Encoder out) {
            out.number(sum);
        }

        @Override
        public void load(Decoder section) {
            sum = section.number();
        }

        @Override
        public Splitting splitting() {
            return Splitting.STAYS_WITH_PARENT;
        }
    }
}
