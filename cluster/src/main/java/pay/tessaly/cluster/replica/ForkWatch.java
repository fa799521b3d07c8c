package pay.tessaly.cluster.replica;

import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Compares a running replica's {@link Lineage} with that of a leader who has it out. If its peers started without it on old disks,
 * they have overwritten entries that it has applied. Raft would never notice, and {@link LineageCheck} looks only when a node starts.
 */
final class ForkWatch {
    private final Reactor reactor;
    private final Replica replica;
    private final ShardLog log;
    private final int shard;
    private int comparedInTerm = -1;
    private boolean isAsking;

    ForkWatch(Reactor reactor, Replica replica, ShardLog log, int shard) {
        this.reactor = reactor;
        this.replica = replica;
        this.log = log;
        this.shard = shard;
    }

    void onExcludedBy(int leader) {
        int term = log.term();
        if (isAsking || term == comparedInTerm) {
            return;
        }
        isAsking = true;
        RemoteReplica.of(reactor, shard, leader).lineage(theirs -> {
            isAsking = false;
            if (theirs != null) {
                comparedInTerm = term;
                replica.guarded(() -> requireOneHistory(theirs));
            }
        });
    }

    private void requireOneHistory(Lineage theirs) {
        Lineage own = log.committed();
        if (own.conflictsWith(theirs.recent()) || theirs.conflictsWith(own.recent())) {
            throw new CorruptException("shard " + shard
                    + " went on without this replica, from older data, so acknowledged writes are lost. Reconcile");
        }
    }
}
