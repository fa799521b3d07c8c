package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.FileCopies;
import pay.tessaly.cluster.store.PeerCopies;
import pay.tessaly.cluster.store.RunId;

/** The replicas that a shard has on other nodes than this one. */
record Peers(Reactor reactor, String node, int shard) implements PeerCopies {
    List<RemoteReplica> inAnyOrder() {
        Placement placement = reactor.view().placement();
        Shard placed = placement.shard(shard);
        List<RemoteReplica> peers = new ArrayList<>();
        for (int replicaId = 0; replicaId < placed.replicas(); replicaId++) {
            if (!placed.node(replicaId).equals(node)) {
                peers.add(new RemoteReplica(reactor.router(), shard, placement.address(shard, replicaId)));
            }
        }
        Collections.shuffle(peers, reactor.loop().random());
        return peers;
    }

    @Override
    public void read(long from, long to, Consumer<byte @Nullable []> then) {
        ask(ableToAnswer(), from, to, then);
    }

    private Iterator<RemoteReplica> ableToAnswer() {
        boolean areAble = reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_7);
        return areAble ? inAnyOrder().iterator() : Collections.emptyIterator();
    }

    private static void ask(Iterator<RemoteReplica> peers, long from, long to, Consumer<byte @Nullable []> then) {
        if (!peers.hasNext()) {
            then.accept(null);
            return;
        }
        peers.next().recordsAtHand(from, to, records -> {
            if (records != null) {
                then.accept(records);
            } else {
                ask(peers, from, to, then);
            }
        });
    }

    @Override
    public void copyIndex(long position, FileCopies into, Consumer<Boolean> then) {
        copyIndex(ableToAnswer(), position, into, then);
    }

    private static void copyIndex(
            Iterator<RemoteReplica> peers, long position, FileCopies into, Consumer<Boolean> then) {
        if (!peers.hasNext()) {
            then.accept(false);
            return;
        }
        RemoteReplica peer = peers.next();
        Runnable askNext = () -> copyIndex(peers, position, into, then);
        peer.runs(runs -> {
            if (runs == null || runs.isEmpty() || runs.getLast().upTo() <= position) {
                askNext.run();
            } else {
                copyRuns(peer, runs, 0, into, () -> then.accept(true), askNext);
            }
        });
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
                    into.writeRun(
                            runs.getFirst(),
                            offset,
                            List.of(piece),
                            () -> copyRuns(peer, runs, offset + piece.length, into, then, onFailure));
                }
            });
        }
    }
}
