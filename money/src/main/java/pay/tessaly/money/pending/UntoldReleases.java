package pay.tessaly.money.pending;

import java.util.function.ObjLongConsumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * A ledger shard's releases that have yet to reach their checkouts' shards, which record their events. They are all the releases
 * in one stretch of the history, so the state is two numbers however long a shard is down.
 */
public final class UntoldReleases implements Part {
    private final ShardHistory history;
    private final DueSales timed;
    private long start;
    private long end;

    UntoldReleases(ShardHistory history, DueSales timed) {
        this.timed = timed;
        this.history = history;
    }

    /** The only command: the releases before this position have their events. */
    public static Encodable told(long upTo) {
        return PartTag.RELEASES.address(out -> out.number(upTo));
    }

    /** Takes a release that has just been appended. */
    void add(long position) {
        start = isEmpty() ? position : start;
        end = history.end();
    }

    boolean isEmpty() {
        return start == end;
    }

    boolean has(ShardHistory.Item item) {
        return (item.kind() == Stored.RELEASE || item.kind() == Stored.BARE_RELEASE) && item.position() >= start;
    }

    /** The releases before this position have their events. */
    public long toldUpTo() {
        return start;
    }

    /** Gives the releases among the next records, each with its position. Returns where to go on from. */
    public long read(long from, int maxRecords, ObjLongConsumer<Funds> action) {
        long[] next = {Math.max(from, start)};
        int[] left = {maxRecords};
        if (next[0] < end) {
            history.scan(history.startOfRecordAt(next[0]), item -> {
                if (has(item)) {
                    action.accept(Funds.in(item), item.position());
                }
                next[0] = item.next();
                return next[0] < end && --left[0] > 0;
            });
        }
        return next[0];
    }

    @Override
    public PartTag tag() {
        return PartTag.RELEASES;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        start = Math.clamp(command.number(), start, end);
        timed.noteTold(start, end);
        return Verdict.OK;
    }

    @Override
    public void write(Encoder out) {
        out.number(start).number(end);
    }

    @Override
    public void load(Decoder section) {
        start = section.number();
        end = section.number();
    }

    @Override
    public Splitting splitting() {
        return Splitting.NEVER;
    }
}
