package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;

/** Reads as many items from each of some shards, in pieces that their {@link ReadWindow}s allow. The result doesn't depend on the pieces. */
final class WaveRead<T> {
    /** A shard is asked for this many items, however small its window is. */
    private static final int LEAST_PIECE = 25;

    private final class Source {
        final Shard shard;
        final ReadWindow window;
        final List<T> items = new ArrayList<>();
        FeedPager.Run<T> run;

        Source(Shard shard, long position) {
            this.shard = shard;
            window = exchange.budget().windowOf(shard.id());
            run = new FeedPager.Run<>(items, position, true);
        }
    }

    private final Exchange exchange;
    private final FeedPager.Feed<T> feed;
    private final long deadlineMs;
    private final List<Source> sources = new ArrayList<>();

    /** @param deadlineMs after this it gives what it has */
    WaveRead(Exchange exchange, FeedPager.Feed<T> feed, long deadlineMs) {
        this.deadlineMs = deadlineMs;
        this.exchange = exchange;
        this.feed = feed;
    }

    void add(Shard shard, long position) {
        sources.add(new Source(shard, position));
    }

    /** Gives the runs in the order in which their shards were added. */
    void read(int share, Consumer<List<FeedPager.Run<T>>> then) {
        readOn(
                sources,
                share,
                () -> then.accept(sources.stream().map(source -> source.run).toList()));
    }

    private void readOn(List<Source> asked, int wanted, Runnable then) {
        long askedMs = exchange.reactor().loop().nowMs();
        int window = asked.stream()
                .mapToInt(source -> source.window.rows(askedMs))
                .min()
                .orElseThrow();
        int readers = Math.max(1, exchange.budget().readers());
        int piece = Math.min(wanted, Math.max(LEAST_PIECE, window / readers / asked.size()));
        List<Shard> shards = asked.stream().map(source -> source.shard).toList();
        exchange.readApart(shards, each -> feed.query(asked.get(each).run.next(), piece), answers -> {
            List<Source> unfinished = new ArrayList<>();
            for (int each = 0; each < asked.size(); each++) {
                Source source = asked.get(each);
                FeedPager.Run<T> run = feed.read(source.shard, answers.get(each));
                source.items.addAll(run.items());
                source.run = new FeedPager.Run<>(source.items, run.next(), run.more(), run.parentsEnd());
                boolean goesOn = piece < wanted && run.more() && run.items().size() == piece;
                source.window.arrived(askedMs, exchange.reactor().loop().nowMs(), goesOn);
                if (goesOn) {
                    unfinished.add(source);
                }
            }
            if (unfinished.isEmpty() || askedMs > deadlineMs) {
                then.run();
            } else {
                // A rest as long as the queue lets it drain.
                Loop loop = exchange.reactor().loop();
                loop.schedule(
                        unfinished.getFirst().window.queuedMs(loop.nowMs() - askedMs),
                        () -> exchange.run(() -> readOn(unfinished, wanted - piece, then)));
            }
        });
    }
}
