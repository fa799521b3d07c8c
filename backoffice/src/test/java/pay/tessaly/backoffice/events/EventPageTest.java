package pay.tessaly.backoffice.events;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import pay.tessaly.backoffice.search.EvictedHistory;
import pay.tessaly.backoffice.search.IndexedShard;
import pay.tessaly.base.ShardHistory;

class EventPageTest {
    @Test
    void aQueryWithNoTypesGetsThoseThatItsSenderDoesNotKnow() {
        EvictedHistory history = new EvictedHistory();
        new IndexedShard(history, 1000).sell("c", "guest");
        var filter = new EventFilter(List.of(), event -> new Event.View("of.a.later.release", event.key(), 0, _ -> {}));

        assertThat(requireNonNull(EventPage.scan(history, 0, 100, filter)).events())
                .hasSize(1);
    }

    @Test
    void aFilterGetsPastMoreEvictedHistoryThanTheCacheKeeps() {
        EvictedHistory history = new EvictedHistory();
        IndexedShard shard = new IndexedShard(history, 1000);
        IntStream.range(0, 400).forEach(number -> shard.sell("c" + number, "guest"));
        history.evict();
        Function<ShardHistory.Item, @Nullable Event> lastOnly = item -> {
            Event event = Event.of(item);
            return item.key().equals("c399") ? event : null;
        };
        List<Event> events = new ArrayList<>();
        for (long next = 0; next < history.end(); ) {
            long from = next;
            EventPage page = EvictedHistory.served(() -> requireNonNull(EventPage.scan(history, from, 100, lastOnly)));
            events.addAll(page.events());
            next = page.next();
        }
        assertThat(events).hasSize(1);
    }
}
