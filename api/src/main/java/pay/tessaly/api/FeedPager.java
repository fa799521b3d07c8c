package pay.tessaly.api;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Shard;

/**
 * Reads one page of a feed that lies in several shards' histories. It takes from the shards in turn, so that a busy one
 * can't starve the rest. The shards of one of the {@link Waves} share the room that is left, so nothing is read in vain.
 */
public final class FeedPager<T> {
    /** After this long a page that has something goes out as it is. */
    private static final long PATIENCE_MS = 2000;

    /**
     * @param more whether the shard's history goes on after {@code next}
     * @param parentsEnd if a split made the shard, how far its parent must be read first, so that each id's items are in order
     */
    public record Run<T>(List<T> items, long next, boolean more, long parentsEnd) {
        public Run(List<T> items, long next, boolean more) {
            this(items, next, more, 0);
        }
    }

    public record Page<T>(List<T> items, Cursor next, boolean more) {}

    public interface Feed<T> {
        Encodable query(long position, int limit);

        Run<T> read(Shard shard, Decoder answer);

        /** What an item costs of the {@link ReadBudget}. */
        default int rowsPerItem() {
            return 1;
        }

        /** A query that gives the position of a shard's end, if the feed has one. */
        default @Nullable Encodable endQuery() {
            return null;
        }

        /** Whether the answer to {@link #endQuery} shows that a read from this position would give nothing, and no more. */
        default boolean endsAt(long position, Decoder answer) {
            return false;
        }

        /**
         * Tells whether these items must wait for some that another shard has yet to give.
         *
         * @param reached how far each shard has been read
         */
        default void mustWait(Exchange exchange, List<T> items, ToLongFunction<Shard> reached, Consumer<Boolean> then) {
            then.accept(false);
        }
    }

    private final Exchange exchange;
    private final Feed<T> feed;
    private final List<Shard> shards;
    private final int limit;
    private final long[] positions;
    private final Waves waves = new Waves();
    private final List<T> found = new ArrayList<>();

    /** Indexes into the shards. */
    private final ArrayDeque<Integer> unread = new ArrayDeque<>();

    private final ArrayDeque<Integer> cutShort = new ArrayDeque<>();
    private long startedMs;
    private int turn;
    private boolean leftSome;
    private boolean knowsEnds;

    /** @param wanted picks the shards to read, by their index */
    public FeedPager(Exchange exchange, Feed<T> feed, List<Shard> shards, IntPredicate wanted, int limit) {
        this.exchange = exchange;
        this.feed = feed;
        this.shards = shards;
        this.limit = limit;
        Cursor cursor = Cursor.ofFeed(exchange, shards);
        positions = cursor.positions();
        turn = cursor.turn();
        IntStream.range(turn, turn + shards.size())
                .map(each -> each % shards.size())
                .filter(wanted)
                .forEach(unread::add);
    }

    public void read(Consumer<Page<T>> then) {
        exchange.inBulk(limit * feed.rowsPerItem(), () -> {
            startedMs = exchange.reactor().loop().nowMs();
            readOn(then);
        });
    }

    /** Once the page is full, it asks for nothing, only to learn whether there is more. */
    private void readOn(Consumer<Page<T>> then) {
        int room = limit - found.size();
        boolean hasMore = leftSome || !cutShort.isEmpty();
        boolean isLate = !found.isEmpty() && exchange.reactor().loop().nowMs() - startedMs > PATIENCE_MS;
        Encodable endQuery = knowsEnds ? null : feed.endQuery();
        if ((unread.isEmpty() && cutShort.isEmpty()) || (room == 0 && hasMore) || isLate) {
            then.accept(new Page<>(found, new Cursor(turn, positions), hasMore || !unread.isEmpty()));
        } else if (endQuery != null && waves.hasBegun() && unread.size() > Waves.WIDEST) {
            skipThoseAtTheirEnd(endQuery, () -> readOn(then));
        } else {
            boolean isFirstVisit = !unread.isEmpty();
            List<Integer> wave = waves.next(isFirstVisit ? unread : cutShort, room == 0 ? Waves.WIDEST : room);
            if (isFirstVisit && room > 0) {
                turn = (wave.getLast() + 1) % shards.size();
            }
            readWave(wave, room / wave.size(), () -> readOn(then));
        }
    }

    private void skipThoseAtTheirEnd(Encodable endQuery, Runnable then) {
        knowsEnds = true;
        List<Integer> asked = List.copyOf(unread);
        exchange.survey(asked.stream().map(shards::get).toList(), endQuery, ends -> {
            unread.clear();
            IntStream.range(0, asked.size())
                    .filter(each -> !feed.endsAt(positions[asked.get(each)], ends.get(each)))
                    .forEach(each -> unread.add(asked.get(each)));
            then.run();
        });
    }

    /** A feed that has children has every shard from its first on. */
    private int parentOf(int index) {
        return requireNonNull(exchange.placement()
                                .splits()
                                .thatMade(shards.get(index).id()))
                        .parent()
                - shards.getFirst().id();
    }

    private void readWave(List<Integer> wave, int share, Runnable then) {
        WaveRead<T> read = new WaveRead<>(exchange, feed, startedMs + PATIENCE_MS);
        wave.forEach(index -> read.add(shards.get(index), positions[index]));
        read.read(share, runs -> {
            int[] left = {wave.size()};
            for (int each = 0; each < wave.size(); each++) {
                int index = wave.get(each);
                Run<T> run = runs.get(each);
                feed.mustWait(exchange, run.items, this::reached, mustWait -> {
                    if (mustWait || (run.parentsEnd > 0 && positions[parentOf(index)] < run.parentsEnd)) {
                        leftSome = true;
                    } else {
                        take(index, run, share);
                    }
                    if (--left[0] == 0) {
                        then.run();
                    }
                });
            }
        });
    }

    /** A shard that a split has made since the page began is at its start. */
    private long reached(Shard shard) {
        int index = shard.id() - shards.getFirst().id();
        return index < positions.length ? positions[index] : 0;
    }

    private void take(int index, Run<T> run, int share) {
        found.addAll(run.items);
        positions[index] = run.next;
        if (run.more && run.items.size() == share) {
            cutShort.add(index);
        } else {
            leftSome |= run.more;
        }
    }
}
