package pay.tessaly.backoffice.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.MessageBatcher;
import pay.tessaly.cluster.route.Relay;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.engine.gateway.FeedRows;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.Position;

class FeedReaderTest {
    private static final int SHARDS = 40;

    private static final long ROWS_PER_MS = 90;
    private static final long LATENCY_MS = 550;

    private record Reply(long dueMs, Runnable send) {}

    private final SteppedLoop loop = new SteppedLoop();

    private final ArrayDeque<Consumer<String>> unanswered = new ArrayDeque<>();

    private final ArrayDeque<Reply> replies = new ArrayDeque<>();

    private boolean isEmptied;
    private boolean limitsRowOne;
    private long rowOneReadMs = -1;

    private static Iterator<Settlements.Row> row(long seq) {
        return List.of(new Settlements.Row(seq, new Movement("op", Movement.Type.CAPTURE, "USD", 1, ""), ""))
                .iterator();
    }

    private static FeedSlice slice(FeedReader reader, int shard, long afterSeq) {
        return reader.batch(each -> each == shard, afterSeq).sliceOf(shard);
    }

    private FeedReader readerOf(Settlements pages) {
        return readerOf(row(1).next(), pages);
    }

    private FeedReader readerOf(Settlements.Row first, Settlements pages) {
        return readerOf(() -> first, pages);
    }

    private FeedReader readerOf(Supplier<Settlements.Row> first, Settlements pages) {
        View view = new View();
        view.adopt(new Placement(
                        1,
                        1,
                        true,
                        List.of(),
                        List.of(new Shard(0, ShardKinds.CHECKOUT, 0, List.of(), 0, null)),
                        Map.of())
                .at(ClusterLevel.at(FeatureLevel.LATEST)));
        MessageBatcher messageBatcher = new MessageBatcher(loop, view, (_, _) -> {});
        Settlements feed = (afterSeq, limit, then, failed) -> {
            if (afterSeq == 0 && limit == 1) {
                if (limitsRowOne && rowOneReadMs == loop.nowMs) {
                    failed.accept("status 429");
                    return;
                }
                rowOneReadMs = loop.nowMs;
                then.accept(
                        isEmptied
                                ? Collections.emptyIterator()
                                : List.of(first.get()).iterator());
            } else {
                pages.read(afterSeq, limit, then, failed);
            }
        };
        Relay relay = new Relay(0, loop, messageBatcher, view, new Relay.Owner("a", _ -> true, (_, _) -> {}));
        return new FeedReader(
                new Reactor(
                        0, loop, messageBatcher, new Router(0, loop, messageBatcher, relay, view), view, Runnable::run),
                feed,
                Runnable::run);
    }

    /** The sale's feed. A page holds only its last row. */
    private FeedReader readerOfBusyGateway() {
        return readerOf((afterSeq, limit, then, _) -> replies.add(new Reply(loop.nowMs + LATENCY_MS, () -> {
            long lastSeq = Math.min(afterSeq + limit, loop.nowMs * ROWS_PER_MS);
            then.accept(lastSeq > afterSeq ? row(lastSeq) : Collections.emptyIterator());
        })));
    }

    private static void askFromFarApart(FeedReader reader) {
        for (int shard = 0; shard < SHARDS; shard++) {
            slice(reader, shard, shard * 1_000_000L);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 15", "2, 25", "15, 15", "10, 40"})
    void shardsCatchUpWithABusyFeedFromWhereverAFailoverLeftThem(int leastBehindS, int mostBehindS) {
        loop.nowMs = 100_000;
        FeedReader reader = readerOfBusyGateway();
        long[] seqs = new long[SHARDS];
        Arrays.setAll(
                seqs, shard -> (loop.nowMs - 1000L * (shard % 3 == 2 ? mostBehindS : leastBehindS)) * ROWS_PER_MS);
        long[] dueMs = new long[SHARDS];
        long[] endMs = new long[SHARDS];
        for (; loop.nowMs < 190_000; loop.nowMs += 10) {
            while (!replies.isEmpty() && replies.element().dueMs <= loop.nowMs) {
                replies.remove().send.run();
            }
            for (int shard = 0; shard < SHARDS; shard++) {
                if (loop.nowMs >= dueMs[shard]) {
                    FeedSlice slice = slice(reader, shard, seqs[shard]);
                    seqs[shard] = slice.lastSeq();
                    if (slice.endAgeMs() != FeedSlice.NOT_AT_END) {
                        endMs[shard] = loop.nowMs - slice.endAgeMs();
                        assertThat(slice.lastSeq()).isGreaterThanOrEqualTo(endMs[shard] * ROWS_PER_MS);
                    }
                    dueMs[shard] = loop.nowMs + (slice.endAgeMs() == FeedSlice.NOT_AT_END ? 100 : 500);
                }
            }
        }
        assertThat(loop.nowMs - Arrays.stream(seqs).min().orElseThrow() / ROWS_PER_MS)
                .as("ms behind")
                .isLessThan(3000);
        assertThat(loop.nowMs - Arrays.stream(endMs).min().orElseThrow())
                .as("ms since the end that each knows of")
                .isLessThan(5000);
    }

    /** The row isn't the cluster's own, so the gateway can't be asked whether it has forgotten it. */
    @Test
    void aShardGetsTheFirstRowOnlyOnceTheNextReaderWouldMissIt() {
        Settlements oneRow =
                (afterSeq, _, then, _) -> then.accept(afterSeq == 0 ? row(1) : Collections.emptyIterator());
        List<Position> committed = new ArrayList<>(List.of(Position.atStartOf("")));
        List<Position> proposed = new ArrayList<>();
        var keeper = new PositionKeeper(readerOf(oneRow), committed::getLast, proposed::add);

        keeper.tick(loop.nowMs, false);
        assertThat(keeper.batch(_ -> true, 0)).isEqualTo(FeedBatch.none(0, ""));
        keeper.tick(++loop.nowMs, false);
        assertThat(keeper.batch(_ -> true, 0)).isEqualTo(FeedBatch.none(0, ""));
        committed.addAll(proposed);
        assertThat(keeper.batch(_ -> true, 0).lastSeq()).isOne();

        isEmptied = true;
        var next = new PositionKeeper(readerOf(oneRow), committed::getLast, proposed::add);
        assertThat(next.batch(_ -> true, 1)).isEqualTo(FeedBatch.none(1, "it no longer gives row 1"));
    }

    @Test
    void aFeedWhoseFirstRowHasNoIdIsRead() {
        var first = new Settlements.Row(1, FeedRows.movement("", "bank_transfer", "USD", "500", ""), "");

        FeedSlice slice = slice(readerOf(first, (_, _, _, failed) -> unanswered.add(failed)), 0, 0);

        assertThat(slice.endAgeMs()).isEqualTo(FeedSlice.NOT_AT_END);
        assertThat(unanswered).hasSize(1);
    }

    @Test
    void aFeedThatAllowsNoBurstIsNamed() {
        limitsRowOne = true;
        FeedReader reader = readerOf((_, _, _, failed) -> unanswered.add(failed));

        slice(reader, 0, 0);
        loop.nowMs += 1000;

        assertThat(slice(reader, 0, 0).feed()).isEqualTo("op");
    }

    /** A shard that is given another mark books the feed again. */
    @ParameterizedTest
    @CsvSource({"xaaaaaa, a", "aaxaaaa, a", "aaxyaaa, a", "aaabbbb, ab"})
    void aMarkThatOnlyOneReadGivesNamesNoFeed(String marks, String named) {
        int[] reads = {0};
        FeedReader reader = readerOf(
                () -> {
                    String id = String.valueOf(marks.charAt(Math.min(reads[0]++, marks.length() - 1)));
                    return new Settlements.Row(1, new Movement(id, Movement.Type.CAPTURE, "USD", 1, ""), "");
                },
                (_, _, then, _) -> then.accept(Collections.emptyIterator()));
        List<String> seen = new ArrayList<>();

        for (int second = 0; second < 60; second++, loop.nowMs += 1000) {
            seen.add(slice(reader, 0, 0).feed());
        }

        assertThat(String.join("", seen.stream().distinct().toList())).isEqualTo(named);
    }

    @Test
    void anUnfinishedPageMovesTheFeedOnAndIsNotItsEnd() {
        FeedReader reader = readerOf((afterSeq, _, then, _) -> then.accept(
                afterSeq >= 3
                        ? Collections.emptyIterator()
                        : Stream.concat(Stream.of(row(afterSeq + 1).next()), Stream.generate(() -> {
                                    throw new Settlements.Unfinished("status 503");
                                }))
                                .iterator()));
        List<String> seen = new ArrayList<>();

        for (int second = 0; second < 4; second++, loop.nowMs += 1000) {
            slice(reader, 0, 0);
            FeedSlice slice = slice(reader, 0, 0);
            seen.add(slice.lastSeq() + (slice.endAgeMs() == FeedSlice.NOT_AT_END ? "" : " is the end"));
        }

        assertThat(seen).containsExactly("1", "2", "3", "3 is the end");
    }

    /** Two rows are there from the start, and one answer in turn lacks the second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anEndThatOnlyOneAnswerShowsIsNotBelieved(int cutAnswer) {
        int[] answers = {0};
        FeedReader reader = readerOf((afterSeq, _, then, _) ->
                then.accept(LongStream.rangeClosed(afterSeq + 1, answers[0]++ == cutAnswer ? 1 : 2)
                        .mapToObj(seq -> row(seq).next())
                        .iterator()));
        assertThat(endsShown(reader, 3000)).containsOnly(2L);
    }

    /** Every page is cut between two rows, or after its header. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7})
    void pagesThatAreAllCutShowNoEarlyEnd(int keptRows) {
        FeedReader reader = readerOf((afterSeq, limit, then, _) -> then.accept(LongStream.rangeClosed(afterSeq + 1, 20)
                .limit(limit == 1 || loop.nowMs > 30_000 ? limit : keptRows)
                .mapToObj(seq -> row(seq).next())
                .iterator()));

        assertThat(endsShown(reader, 40_000)).containsOnly(20L);
    }

    @Test
    void anAdapterThatHasLostItsLastRowsShowsNoEndFromThenOn() {
        FeedReader reader = readerOf((afterSeq, limit, then, _) ->
                then.accept(LongStream.rangeClosed(afterSeq + 1, loop.nowMs < 5000 ? 20 : 10)
                        .limit(limit)
                        .mapToObj(seq -> row(seq).next())
                        .iterator()));

        for (; loop.nowMs < 30_000; loop.nowMs += 100) {
            slice(reader, 0, 0);
        }

        FeedSlice slice = slice(reader, 0, 20);
        assertThat(loop.nowMs - slice.endAgeMs()).isLessThan(5000);
        assertThat(slice.problem()).isEqualTo("it no longer gives row 20");
    }

    /** Ten rows come while the adapter serves only the header, which it stops doing at each request of a poll in turn. */
    @ParameterizedTest
    @ValueSource(ints = {30, 31, 32})
    void anOutageThatEndsWithinAPollShowsNoEarlyEnd(int emptyAnswers) {
        int[] left = {emptyAnswers};
        FeedReader reader = readerOf((afterSeq, limit, then, _) ->
                then.accept(LongStream.rangeClosed(afterSeq + 1, loop.nowMs < 5000 ? 10 : left[0]-- > 0 ? 0 : 20)
                        .limit(limit)
                        .mapToObj(seq -> row(seq).next())
                        .iterator()));

        for (; loop.nowMs < 30_000; loop.nowMs += 100) {
            FeedSlice slice = slice(reader, 0, 0);
            if (slice.lastSeq() == 10 && slice.endAgeMs() != FeedSlice.NOT_AT_END) {
                assertThat(loop.nowMs - slice.endAgeMs()).isLessThan(5000);
            }
        }
        assertThat(slice(reader, 0, 0).lastSeq()).isEqualTo(20);
    }

    @Test
    void aPageOfLongTextsReachesAShardInPieces() {
        var wordy = new Movement("op", Movement.Type.UNKNOWN, "", 0, "", "x".repeat(1000));
        FeedReader reader = readerOf((afterSeq, _, then, _) -> then.accept(LongStream.rangeClosed(afterSeq + 1, 9000)
                .mapToObj(seq -> new Settlements.Row(seq, wordy, ""))
                .iterator()));
        for (; loop.nowMs < 9000; loop.nowMs += 1000) {
            slice(reader, 0, 0);
        }

        for (long seq = 0; seq < 9000; ) {
            FeedSlice slice = slice(reader, 0, seq);
            assertThat(slice.rows().length).isBetween(1, 3 << 20);
            assertThat(slice.endAgeMs() != FeedSlice.NOT_AT_END).isEqualTo(slice.lastSeq() == 9000);
            seq = slice.lastSeq();
        }
    }

    @Test
    void shardsThatAreFarApartShareAFewCalls() {
        FeedReader reader = readerOf((_, _, _, failed) -> unanswered.add(failed));
        askFromFarApart(reader);
        assertThat(unanswered).hasSize(FeedReader.MAX_PAGES_IN_FLIGHT);

        unanswered.remove().accept("no answer");
        askFromFarApart(reader);
        assertThat(unanswered).hasSize(FeedReader.MAX_PAGES_IN_FLIGHT);
    }

    private List<Long> endsShown(FeedReader reader, long untilMs) {
        List<Long> ends = new ArrayList<>();
        for (; loop.nowMs < untilMs; loop.nowMs += 100) {
            FeedSlice slice = slice(reader, 0, 0);
            if (slice.endAgeMs() != FeedSlice.NOT_AT_END) {
                ends.add(slice.lastSeq());
            }
        }
        return ends;
    }
}
