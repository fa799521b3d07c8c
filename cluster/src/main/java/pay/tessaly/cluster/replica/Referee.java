package pay.tessaly.cluster.replica;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.PeerLink.Kind;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.ShardLog;

/** The other side of an {@link Admission}: it answers the probes of peers that are starting, and passes on those for a third. */
final class Referee {
    private final Reactor reactor;
    private final LineageCheck lineage;
    private final int shardId;
    private final Admission.VoterParts voter;
    private final ShardLog log;
    private final RestartGuard guard;
    private final Probes probes;
    private final BooleanSupplier hasArchive;
    private final FloorOffers offers;

    Referee(
            Reactor reactor,
            LineageCheck lineage,
            int shardId,
            Admission.VoterParts voter,
            RestartGuard guard,
            Probes probes,
            BooleanSupplier hasArchive) {
        this.reactor = reactor;
        this.lineage = lineage;
        this.shardId = shardId;
        this.voter = voter;
        this.guard = guard;
        this.probes = probes;
        this.hasArchive = hasArchive;
        log = voter.log();
        offers = new FloorOffers(log);
    }

    /**
     * Passes a message on between two peers that can't reach each other, unless they belong to different forks of the
     * cluster's history. A replica that has caught up already refuses every node of another fork. One that is behind
     * may be from before the fork, and so accept both, so it compares their histories first.
     */
    void forward(int from, int to, Decoder message) {
        Placement placement = reactor.view().placement();
        if (guard.hasReachedFloor()
                || lineage.vouchesFor(placement.address(shardId, from), placement.address(shardId, to))) {
            voter.peers().forward(to, message);
        }
    }

    /** A newcomer is answered only at the address that this node has for its name. */
    void onProbe(
            PeerLink.Sender sender, int via, Decoder probe, BooleanSupplier leads, @Nullable ProposalBatcher batcher) {
        int from = sender.replicaId();
        long nonce = probe.number();
        String unclaimedAt = probe.remaining() > 0 ? probe.text() : "";
        long folder = probe.remaining() > 0 ? probe.number() : 0;
        if (folder != 0
                && sender.holds()
                && (probe.flag() || folder == log.holder(from).folder())) {
            log.setHolder(from, log.holder(from).claimedBy(folder, log.claim(from)));
        }
        if (unclaimedAt.isEmpty() || unclaimedAt.equals(reactor.view().newest().address(shardId, from))) {
            report(from, via, nonce, folder, leads);
        }
        if (sender.holds() && via == Shard.NO_REPLICA_ID) {
            offerFloor(from, nonce, batcher);
        }
    }

    /** A group of three makes no offers: a commit without the asker takes all its peers, whose reports will do. */
    private void offerFloor(int from, long nonce, @Nullable ProposalBatcher batcher) {
        if (batcher == null || reactor.view().placement().shard(shardId).replicas() == Shard.MIN_REPLICAS) {
            return;
        }
        FloorOffers.Offer offer = offers.onProbe(from, nonce);
        if (offer != null) {
            log.whenDurable(() -> voter.peers().send(from, Kind.FLOOR, offer));
        } else if (offers.needsEntry(from) && !batcher.isMarking()) {
            // The mark that is in force changes nothing.
            batcher.mark(log.mark());
        }
    }

    private void report(int asker, int via, long nonce, long folder, BooleanSupplier leads) {
        guard.whenReportable(() -> {
            boolean vouches = guard.hasReachedFloor();
            Report.Standing standing = voter.claim().isRequired()
                    ? new Report.Standing(
                            vouches,
                            !log.isClaimDurable(asker),
                            guard.folder(),
                            log.committed().end(),
                            voter.continuity().isAssured(),
                            log.holder(asker).claimForeignTo(folder),
                            folder != 0 && folder != log.holder(asker).folder())
                    : Report.Standing.vouching(vouches && hasArchive.getAsBoolean());
            probes.answer(asker, via, guard.report(nonce, leads.getAsBoolean(), standing));
        });
    }
}
