package pay.tessaly.cluster.replica;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.store.SegmentId;
import pay.tessaly.cluster.store.SegmentPiece;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Fetches the segments that a replica took only the outlines of, and that two stores aren't known to have. The replica votes meanwhile,
 * and counts as short. They come oldest first, so that each can be evicted in its turn, and the node stays within its budget.
 */
final class Refill {
    private static final long RETRY_MS = 500;

    /** After so many it gives its turn up, since a move may be waiting for it. */
    private static final int SEGMENTS_IN_A_TURN = 32;

    private final Loop loop;
    private final Peers peers;
    private final ShardStore store;
    private final Semaphore turns;
    private final CopyPacer pacer = new CopyPacer(true);
    private boolean hasTurn;
    private boolean stopped;
    private long nextMs = Long.MIN_VALUE;

    Refill(Loop loop, Peers peers, ShardStore store, Semaphore turns) {
        this.loop = loop;
        this.peers = peers;
        this.store = store;
        this.turns = turns;
    }

    /** Only while the replica is loaded, and its history goes as far as its outlines. */
    void tick() {
        List<RemoteReplica> sources = hasTurn || loop.nowMs() < nextMs ? List.of() : peers.inAnyOrder();
        if (!sources.isEmpty() && turns.tryAcquire()) {
            hasTurn = true;
            RemoteReplica source = sources.getFirst();
            source.segments(store.cold().firstLacking(), listed -> {
                if (listed == null) {
                    endTurn(RETRY_MS);
                } else {
                    copyNext(source, new ArrayDeque<>(listed), SEGMENTS_IN_A_TURN);
                }
            });
        }
    }

    private void copyNext(RemoteReplica source, Queue<SegmentId> listed, int left) {
        if (stopped || left == 0 || !store.cold().lacksAny()) {
            endTurn(0);
            return;
        }
        long position = store.cold().firstLacking();
        listed.removeIf(id -> id.from() < position);
        SegmentId id = listed.peek();
        Runnable next = () -> copyNext(source, listed, left - 1);
        Runnable fromRecords = () -> store.cold().bringBack(position, isHere -> goOn(isHere, next));
        if (id == null || id.from() > position) {
            fromRecords.run();
        } else {
            copy(source, id, new SegmentPiece.Assembly(), next, fromRecords);
        }
    }

    /** @param otherwise is run if the source has evicted the file, or finds it damaged */
    private void copy(
            RemoteReplica source, SegmentId id, SegmentPiece.Assembly file, Runnable then, Runnable otherwise) {
        long askedMs = loop.nowMs();
        source.segmentPiece(id, file.size(), pacer.pieceBytes(), piece -> {
            pacer.onFetched(loop.nowMs() - askedMs);
            if (stopped || piece == null) {
                endTurn(RETRY_MS);
            } else if (!file.add(piece)) {
                otherwise.run();
            } else if (!file.isWhole()) {
                pacer.pace(loop, askedMs, piece.bytes().length, () -> copy(source, id, file, then, otherwise));
            } else {
                long fetchedMs = loop.nowMs();
                store.copies().writeSegment(id, file.bytes(), isHere -> {
                    pacer.onWritten(loop.nowMs() - fetchedMs, file.size());
                    (isHere ? then : otherwise).run();
                });
            }
        });
    }

    private void goOn(boolean mayGoOn, Runnable next) {
        if (mayGoOn) {
            next.run();
        } else {
            endTurn(RETRY_MS);
        }
    }

    private void endTurn(long pauseMs) {
        nextMs = loop.nowMs() + pauseMs;
        if (hasTurn) {
            hasTurn = false;
            turns.release();
        }
    }

    void stop() {
        stopped = true;
        endTurn(0);
    }
}
