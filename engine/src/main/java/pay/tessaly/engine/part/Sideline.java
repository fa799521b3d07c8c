package pay.tessaly.engine.part;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.saga.Stored;

/**
 * Has a duty's computing done on its reactor's background thread. That work must touch nothing that the reactor may change. Its
 * result comes back to the reactor, unless the leader has ended.
 */
public record Sideline(Executor background, Executor home) {
    /** Waking a thread would cost a quiet node more than these do. */
    private static final int FEW_RECORDS = 16;

    /** Does everything at once, on the calling thread. */
    public static final Sideline INLINE = new Sideline(Runnable::run, Runnable::run);

    /** @param afterResult runs after each result, so that the duty goes on without waiting for its tick */
    public static Sideline of(Reactor reactor, Leader leader, Runnable afterResult) {
        return new Sideline(
                reactor.background(),
                result -> reactor.loop()
                        .execute(() -> leader.ifLeading(() -> {
                            result.run();
                            afterResult.run();
                        })));
    }

    /** What the work throws is thrown on the reactor, where it makes the leader step down and doesn't stop the node. */
    public <T> void compute(Supplier<T> work, Consumer<T> then) {
        background.execute(() -> {
            Runnable result;
            try {
                T value = work.get();
                result = () -> then.accept(value);
            } catch (RuntimeException | AssertionError bug) {
                result = () -> {
                    throw bug;
                };
            }
            home.execute(result);
        });
    }

    /**
     * Reads at least one record and about so many bytes, and has them digested. Only the reactor can fetch an evicted value, so it
     * digests those records itself, and so it does a few.
     *
     * <p>Most records are entries or events of releases, which no digest reads. They are left out, except that the last record always
     * shows how far this has got.
     *
     * @param from where a record starts
     * @throws Evicted if the digest needs a value that has yet to be fetched. No result comes then
     */
    public <T> void digest(
            ShardHistory history, long from, int bytes, Function<List<ShardHistory.Item>, T> digest, Consumer<T> then) {
        List<ShardHistory.Item> records = new ArrayList<>();
        boolean wasAtRecord = history.scan(from, item -> {
            if (!records.isEmpty() && isLeftOut(records.getLast())) {
                records.removeLast();
            }
            return records.add(item) && item.next() - from < bytes;
        });
        Invariant.check(wasAtRecord, "a duty's position is one in the history");
        if (records.size() > FEW_RECORDS && records.stream().allMatch(item -> item.local() != null)) {
            byte[] packed = pack(records);
            compute(() -> digest.apply(new Decoder(packed).list(Sideline::unpack)), then);
        } else {
            T value = digest.apply(records);
            home.execute(() -> then.accept(value));
        }
    }

    private static boolean isLeftOut(ShardHistory.Item item) {
        return EntryRecord.isEntry(item) || item.kind() == Stored.RELEASE_EVENT;
    }

    /** They may wait long for a thread of low priority, and the collector would pause to copy four objects for each. */
    private static byte[] pack(List<ShardHistory.Item> records) {
        long bytes = Long.BYTES;
        for (ShardHistory.Item item : records) {
            bytes += item.next() - item.position() + Long.BYTES;
        }
        return new Encoder(Math.toIntExact(bytes))
                .list(records, (item, out) -> {
                    Decoder value = item.value();
                    out.number(item.position())
                            .number(item.next() - item.position())
                            .number(item.kind())
                            .text(item.key());
                    value.copyRest(out.number(value.remaining()));
                })
                .array();
    }

    private static ShardHistory.Item unpack(Decoder in) {
        long position = in.number();
        return new ShardHistory.Item(position, position + in.number(), in.count(), in.text(), in.nested());
    }
}
