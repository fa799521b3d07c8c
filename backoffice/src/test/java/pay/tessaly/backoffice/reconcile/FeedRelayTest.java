package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Movement;

class FeedRelayTest {
    private static final int SHARD = 40;

    private record Asked(long afterSeq, Consumer<@Nullable FeedBatch> then) {}

    private final ArrayDeque<Asked> asked = new ArrayDeque<>();
    private long nowMs;
    private final FeedRelay relay =
            new FeedRelay(() -> nowMs, (_, afterSeq, then) -> asked.add(new Asked(afterSeq, then)));

    private void answer(String feed, long lastSeq, long endAgeMs, long... seqs) {
        Encoder rows = new Encoder();
        for (long seq : seqs) {
            var movement = new Movement("op" + seq, Movement.Type.CAPTURE, "USD", 1, "");
            PackedRows.pack(new Settlements.Row(seq, movement, ""), rows);
        }
        asked.remove().then.accept(new FeedBatch(feed, lastSeq, Map.of(SHARD, rows.toBytes()), endAgeMs, ""));
        nowMs += 1000;
    }

    private @Nullable FeedBatch ask(String feed, long afterSeq) {
        return relay.serve(shard -> shard == SHARD, feed, afterSeq);
    }

    private List<Long> seqsAfter(String feed, long afterSeq) {
        List<Long> seqs = new ArrayList<>();
        for (Decoder in = new Decoder(
                        requireNonNull(ask(feed, afterSeq)).sliceOf(SHARD).rows());
                in.remaining() > 0; ) {
            seqs.add(in.number());
            in.number();
            in.flag();
            in.nested();
        }
        return seqs;
    }

    @Test
    void aRowThatComesTwiceIsPassedOnOnce() {
        ask("", 0);
        answer("a", 5, 0, 2, 5);
        ask("a", 5);
        answer("a", 9, 0, 2, 5, 7);
        assertThat(seqsAfter("a", 0)).containsExactly(2L, 5L, 7L);
    }

    @Test
    void theEndsAgeCountsFromWhenTheRelayAsked() {
        assertThat(requireNonNull(ask("a", 5)).endAgeMs()).isEqualTo(FeedSlice.NOT_AT_END);
        nowMs += 3000;
        answer("a", 5, 200);
        assertThat(requireNonNull(ask("a", 5)).endAgeMs()).isEqualTo(4200);
    }

    @Test
    void aShardThatIsBehindTheCacheIsSentOn() {
        ask("a", 100);
        answer("a", 110, 0, 105);
        assertThat(ask("a", 99)).isNull();
        assertThat(seqsAfter("a", 100)).containsExactly(105L);
        nowMs += 60_000;
        ask("a", 110);
        assertThat(ask("a", 100)).isNull();
    }

    @Test
    void aShardThatIsFarBehindHoldsUpNoOther() {
        ask("a", 0);
        ask("a", 9_000_000);
        answer("a", 10, FeedSlice.NOT_AT_END, 3);
        relay.tick();
        assertThat(asked.element().afterSeq).isEqualTo(9_000_000);
    }

    @Test
    void rowsOfANewFeedAreNotMixedWithTheOld() {
        ask("a", 100);
        answer("b", 120, 0, 110);
        assertThat(ask("a", 100)).isNull();
        assertThat(seqsAfter("b", 0)).isEmpty();
        assertThat(asked.element().afterSeq).isZero();
    }

    @Test
    void noShardOfTheLargestClusterHasManyChildrenOrALongWayUp() {
        Map<Integer, Long> children = IntStream.rangeClosed(1, 2 * 16_384)
                .boxed()
                .collect(Collectors.groupingBy(RelayTree::parentOf, Collectors.counting()));
        assertThat(children.values()).allMatch(count -> count <= RelayTree.BRANCHES);
        assertThat(children.keySet()).allMatch(relay -> RelayTree.parentOf(Math.max(1, relay)) <= RelayTree.BRANCHES);
        assertThat(IntStream.rangeClosed(1, RelayTree.BRANCHES)
                        .mapToLong(top -> IntStream.rangeClosed(1, 2048)
                                .filter(RelayTree.subtree(top))
                                .count()))
                .containsOnly(64L);
    }
}
