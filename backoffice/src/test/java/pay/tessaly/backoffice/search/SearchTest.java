package pay.tessaly.backoffice.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.backoffice.reconcile.ListHistory;

class SearchTest {
    private static Term shopper(String id) {
        return new Term(Term.Field.SHOPPER, id);
    }

    /** A stretch of 20 records needs more runs than one answer reads, and one of 1,000 gives the shopper several pages. */
    @ParameterizedTest
    @ValueSource(ints = {20, 1000, 100_000})
    void pagesGiveEachOfABusyShoppersCheckoutsOnceAndNewestFirst(int stretch) {
        IndexedShard shard = new IndexedShard(new ListHistory(), stretch);
        IntStream.range(0, 3000).forEach(number -> {
            shard.sell("c" + number, number % 10 == 0 ? "u" + number : "guest");
            shard.index();
        });

        List<String> expected = IntStream.range(0, 3000)
                .filter(number -> number % 10 != 0)
                .mapToObj(number -> "c" + number)
                .toList();
        assertThat(shard.find(shopper("guest"), 700)).isEqualTo(expected.reversed());
        assertThat(shard.ask(shopper("guest"), SearchQuery.FROM_THE_TOP, 1000).hits())
                .hasSize(200);
        assertThat(shard.find(shopper("u0"), 1)).containsExactly("c0");
    }

    @Test
    void shoppersWhoseHashesCollideSeeOnlyTheirOwnCheckouts() {
        Map<Long, String> byPosting = new HashMap<>();
        String first = null;
        String second = "";
        for (int number = 0; first == null; number++) {
            second = "u" + number;
            first = byPosting.put(
                    Postings.Range.of(shopper(second).hash(), 0, 0).first(), second);
        }
        IndexedShard shard = new IndexedShard(new ListHistory(), 100);
        shard.sell("of-first", first);
        shard.sell("of-second", second);

        assertThat(shard.find(shopper(first), 10)).containsExactly("of-first");
    }

    @Test
    void aRunThatItsLeaderLeftHalfStoredIsMadeAgain() {
        IndexedShard shard = new IndexedShard(new ListHistory(), 3000);
        IntStream.range(0, 3100).forEach(number -> shard.sell("c" + number, "u" + number));
        IntStream.range(0, 3).forEach(_ -> shard.step());
        assertThat(shard.runs()).isZero();

        shard.changeLeader();
        shard.index();

        assertThat(shard.runs()).isOne();
        for (int number = 0; number < 3100; number++) {
            String id = "c" + number;
            assertThat(shard.find(new Term(Term.Field.OPERATION, IndexedShard.operation(id, number % 5 - 1)), 10))
                    .containsExactly(id);
        }
    }

    @Test
    void anIndexThatIsBehindSaysSo() {
        IndexedShard shard = new IndexedShard(new ListHistory(), 20);
        IntStream.range(0, 200).forEach(number -> shard.sell("c" + number, "u"));
        assertThat(shard.ask(shopper("u"), SearchQuery.FROM_THE_TOP, 1).isComplete())
                .isFalse();

        shard.index();
        assertThat(shard.ask(shopper("u"), SearchQuery.FROM_THE_TOP, 1).isComplete())
                .isTrue();
    }

    @Test
    void aPageNeedsNoMoreEvictedCheckoutsThanTheCacheKeeps() {
        EvictedHistory history = new EvictedHistory();
        IndexedShard shard = new IndexedShard(history, 100 * EvictedHistory.RECORD_BYTES);
        IntStream.range(0, 400).forEach(number -> shard.sell("c" + number, "guest"));
        shard.index();
        history.evict();
        int found = 0;
        for (long before = Long.MAX_VALUE; before != Hits.END; ) {
            long from = before;
            Hits page = EvictedHistory.served(() -> shard.ask(shopper("guest"), from, 1000));
            found += page.hits().size();
            before = page.next();
        }
        assertThat(found).isEqualTo(400);
    }
}
