package pay.tessaly.cluster.replica;

import java.util.Arrays;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.PeerLink.Kind;

/**
 * Carries the {@link RestartRule}'s questions and reports. A peer that doesn't answer is also asked through the
 * others, so that one bad link keeps no replica from starting.
 */
final class Probes {
    private static final long UNANSWERED_MS = 500;

    private final Loop loop;
    private final PeerLink peers;
    private final int replicaId;
    private final long[] detourAtMs;

    Probes(Loop loop, PeerLink peers, int replicaId, int replicas) {
        this.loop = loop;
        this.peers = peers;
        this.replicaId = replicaId;
        detourAtMs = new long[replicas];
        Arrays.fill(detourAtMs, loop.nowMs() + UNANSWERED_MS);
    }

    /**
     * @param unclaimedAt this node's address while the replica has yet to make its {@link Claim}, and otherwise empty
     * @param folder see {@link Claim#folder}
     * @param announces see {@link RestartGuard#announcesFolder}
     */
    void ask(long nonce, String unclaimedAt, long folder, boolean announces) {
        Encodable probe = out -> {
            out.number(nonce);
            if (folder != 0) {
                out.text(unclaimedAt).number(folder).flag(announces);
            } else if (!unclaimedAt.isEmpty()) {
                out.text(unclaimedAt);
            }
        };
        peers.broadcast(Kind.PROBE, probe);
        for (int silent = 0; silent < detourAtMs.length; silent++) {
            if (silent != replicaId && loop.nowMs() >= detourAtMs[silent]) {
                postponeDetour(silent);
                askAround(silent, probe);
            }
        }
    }

    private void askAround(int silent, Encodable probe) {
        for (int each = 0; each < detourAtMs.length; each++) {
            int via = each;
            if (via != replicaId && via != silent) {
                peers.sendVia(via, silent, Kind.PROBE_VIA, out -> probe.write(out.number(via)));
            }
        }
    }

    void postponeDetour(int peer) {
        detourAtMs[peer] = loop.nowMs() + UNANSWERED_MS;
    }

    /** @param via the replica that passed the probe on, or {@link Shard#NO_REPLICA_ID} */
    void answer(int asker, int via, Report report) {
        if (via == Shard.NO_REPLICA_ID) {
            peers.send(asker, Kind.REPORT, report);
        } else {
            peers.sendVia(via, asker, Kind.REPORT, report);
        }
    }
}
