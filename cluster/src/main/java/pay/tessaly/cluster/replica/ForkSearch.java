package pay.tessaly.cluster.replica;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.store.Records;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Finds where a replica's history and a peer's part. Histories that have parted hardly ever have the same records at the same
 * positions again. So it looks back from the end in growing strides for a piece that both have, halves the rest, and reads on from there.
 * Equal histories cost one piece, and any others a few dozen, however long they are.
 */
final class ForkSearch {
    /** About how much of the end is compared, and how near the halving goes. */
    static final int NEAR_BYTES = 64 << 10;

    enum End {
        /** Each has an intact record there, and they differ. */
        OTHER_RECORDS,
        PEER_ENDS,
        OWN_ENDS,
        BOTH_END,
        /** One of them couldn't be read. */
        UNREAD
    }

    /** Both have the same records up to this position. */
    record Result(End end, long position) {}

    private final ShardStore store;
    private final RemoteReplica peer;
    private final long ownEnd;
    private final Consumer<Result> done;

    /** Both have the piece that starts here, which was sought at {@link #sharedAt}. */
    private long sharedStart = Records.START;

    private long sharedAt = Records.START;
    private long unsharedAt;
    private long strideBytes = NEAR_BYTES;

    /** @param done isn't called once the store is closed */
    ForkSearch(ShardStore store, RemoteReplica peer, long ownEnd, Consumer<Result> done) {
        this.store = store;
        this.peer = peer;
        this.ownEnd = ownEnd;
        this.done = done;
    }

    /** @param suspected every record from here on is compared, as well as the end */
    void start(long suspected) {
        unsharedAt = Math.min(suspected, ownEnd);
        narrow();
    }

    /** The same for a peer that is ahead. If that has this history's last record, the rest is left {@link End#UNREAD}. */
    void startAtLastRecord() {
        store.recordStarts().upTo(ownEnd - 1, last -> {
            if (last.isEmpty()) {
                done.accept(new Result(End.UNREAD, Records.START));
                return;
            }
            compare(last.getAsLong(), result -> {
                if (result.position >= ownEnd) {
                    done.accept(result);
                } else {
                    start(ownEnd);
                }
            });
        });
    }

    private void narrow() {
        long gap = unsharedAt - sharedAt;
        if (gap <= NEAR_BYTES) {
            readOn(sharedStart);
            return;
        }
        long target = unsharedAt - Math.min(strideBytes, gap / 2);
        strideBytes = Math.min(2 * strideBytes, gap);
        store.recordStarts().upTo(target, start -> {
            if (start.isEmpty()) {
                done.accept(new Result(End.UNREAD, target));
            } else {
                compare(start.getAsLong(), result -> onTried(target, start.getAsLong(), result));
            }
        });
    }

    private void onTried(long target, long start, Result result) {
        if (result.position > start) {
            sharedAt = target;
            sharedStart = start;
            narrow();
            return;
        }
        unsharedAt = target;
        // A peer refuses a position inside one of its records just as it does any other that it can't read.
        peer.isThere(isThere -> {
            if (isThere) {
                narrow();
            } else {
                done.accept(new Result(End.UNREAD, start));
            }
        });
    }

    private void readOn(long from) {
        compare(from, result -> {
            if (result.end == End.UNREAD && result.position > from) {
                readOn(result.position);
            } else {
                done.accept(result);
            }
        });
    }

    /** Compares one piece. If that is the same, what follows it is {@link End#UNREAD}. */
    private void compare(long from, Consumer<Result> then) {
        peer.history(from, theirs -> {
            if (theirs == null) {
                then.accept(new Result(End.UNREAD, from));
            } else if (from >= ownEnd) {
                then.accept(new Result(theirs.length == 0 ? End.BOTH_END : End.OWN_ENDS, from));
            } else if (theirs.length == 0) {
                then.accept(new Result(End.PEER_ENDS, from));
            } else {
                store.readHistory(from, Export.PIECE_BYTES, own -> then.accept(match(from, own, theirs)));
            }
        });
    }

    private Result match(long from, byte @Nullable [] own, byte[] theirs) {
        if (own == null) {
            return new Result(End.UNREAD, from);
        }
        int mismatch = Arrays.mismatch(own, theirs);
        Records ownRecords = new Records(own, from);
        Records theirRecords = new Records(theirs, from);
        long position = from;
        while (position < ownEnd) {
            ShardHistory.Item record = ownRecords.next();
            if (record == null || theirRecords.next() == null) {
                break;
            }
            if (mismatch >= 0 && record.next() > from + mismatch) {
                return new Result(End.OTHER_RECORDS, position);
            }
            position = record.next();
        }
        return new Result(End.UNREAD, position);
    }
}
