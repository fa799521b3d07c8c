package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Fanout;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.FileCopies;
import pay.tessaly.cluster.store.PeerCopies;
import pay.tessaly.cluster.store.RunId;

/**
 * The replicas that a shard has on other nodes than this one.
 *
 * @param differs names those whose histories are known to differ from this one's. Nothing is taken from them
 */
record Peers(Reactor reactor, String node, int shard, IntPredicate differs) implements PeerCopies {
    List<RemoteReplica> inAnyOrder() {
        Shard placed = reactor.view().placement().shard(shard);
        List<RemoteReplica> peers = new ArrayList<>();
        for (int replicaId = 0; replicaId < placed.replicas(); replicaId++) {
            if (isSource(placed, replicaId)) {
                peers.add(RemoteReplica.of(reactor, shard, replicaId));
            }
        }
        Collections.shuffle(peers, reactor.loop().random());
        return peers;
    }

    /** Draws one of the shard's replicas. Null if that is this node's own, or differs. */
    @Nullable
    RemoteReplica draw() {
        Shard placed = reactor.view().placement().shard(shard);
        int replicaId = reactor.loop().random().nextInt(placed.replicas());
        return isSource(placed, replicaId) ? RemoteReplica.of(reactor, shard, replicaId) : null;
    }

    private boolean isSource(Shard placed, int replicaId) {
        return !placed.node(replicaId).equals(node) && !differs.test(replicaId);
    }

    @Override
    public void read(long from, long to, Consumer<byte @Nullable []> then) {
        Fanout.inTurn(
                ableToAnswer(),
                (peer, askNext) -> peer.recordsAtHand(from, to, records -> {
                    if (records == null) {
                        askNext.run();
                    } else {
                        then.accept(records);
                    }
                }),
                () -> then.accept(null));
    }

    /** The preferred leaders are spread evenly over the nodes. */
    @Override
    public boolean sealsFirst() {
        Shard placed = reactor.view().placement().shard(shard);
        return placed.node(placed.preferred()).equals(node);
    }

    @Override
    public void copySegment(long from, Consumer<@Nullable Segment> then) {
        Fanout.inTurn(
                inAnyOrder().iterator(),
                (peer, askNext) -> peer.loneSegment(from, segment -> {
                    if (segment == null) {
                        askNext.run();
                    } else {
                        then.accept(segment);
                    }
                }),
                () -> then.accept(null));
    }

    private Iterator<RemoteReplica> ableToAnswer() {
        boolean areAble = reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_7);
        return areAble ? inAnyOrder().iterator() : Collections.emptyIterator();
    }

    @Override
    public void copyIndex(long position, FileCopies into, Consumer<Boolean> then) {
        Fanout.inTurn(
                ableToAnswer(),
                (peer, askNext) -> peer.runs(runs -> {
                    if (runs == null || runs.isEmpty() || runs.getLast().upTo() <= position) {
                        askNext.run();
                    } else {
                        copyRuns(peer, runs, 0, into, () -> then.accept(true), askNext);
                    }
                }),
                () -> then.accept(false));
    }

    private static void copyRuns(
            RemoteReplica peer, List<RunId> runs, long offset, FileCopies into, Runnable then, Runnable onFailure) {
        if (runs.isEmpty()) {
            then.run();
        } else if (offset == runs.getFirst().bytes()) {
            copyRuns(peer, runs.subList(1, runs.size()), 0, into, then, onFailure);
        } else {
            peer.runPiece(runs.getFirst(), offset, Export.PIECE_BYTES, piece -> {
                if (piece == null) {
                    onFailure.run();
                } else {
                    into.writeRun(runs.getFirst(), offset, List.of(piece), isIntact -> {
                        if (isIntact) {
                            copyRuns(peer, runs, offset + piece.length, into, then, onFailure);
                        } else {
                            onFailure.run();
                        }
                    });
                }
            });
        }
    }
}
