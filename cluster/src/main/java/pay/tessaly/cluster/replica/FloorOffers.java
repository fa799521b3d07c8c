package pay.tessaly.cluster.replica;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Lets a replica start while a peer is silent, on its leader's word alone. The leader offers it an entry that was written after
 * its probe came, and has committed. The replica takes that entry as its floor, and the entry's term as one in which it has voted.
 *
 * <p>That covers every promise of its past. What it acknowledged, in this term or an earlier one, is before the entry in the
 * leader's log or can never commit. A later term had no leader yet, or the entry couldn't have committed. It may have voted in
 * one, but for a candidate that lacked the entry, and whom the majority that has it will refuse. And if the assignment has moved,
 * that majority learnt the new epoch with the entry, so the old host can complete nothing.
 */
final class FloorOffers {
    /** @param nonce that of the probe */
    record Offer(long nonce, LogPosition entry) implements Encodable {
        @Override
        public void write(Encoder out) {
            entry.write(out.number(nonce));
        }

        static Offer read(Decoder in) {
            return new Offer(in.number(), LogPosition.read(in));
        }
    }

    /** @param last where the leader's log ended when this nonce first came */
    private record Probe(long nonce, LogPosition last) {}

    private final ShardLog log;
    private final Map<Integer, Probe> probes = new HashMap<>();

    FloorOffers(ShardLog log) {
        this.log = log;
    }

    /** For a leader that has committed in its term. Null until a later probe finds a new entry committed. */
    @Nullable
    Offer onProbe(int from, long nonce) {
        Probe first = probes.get(from);
        if (first == null || first.nonce != nonce || first.last.term() != log.term()) {
            first = new Probe(nonce, log.last());
            probes.put(from, first);
        }
        return first.last.isBefore(log.applied()) ? new Offer(nonce, log.applied()) : null;
    }

    /** Whether the leader has written nothing since this replica's first probe, as on an idle shard. */
    boolean needsEntry(int forReplicaId) {
        Probe first = probes.get(forReplicaId);
        return first != null && first.last.equals(log.last());
    }
}
