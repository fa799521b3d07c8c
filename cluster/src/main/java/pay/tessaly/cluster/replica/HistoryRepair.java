package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.ColdTier;
import pay.tessaly.cluster.store.OutlineCopy;
import pay.tessaly.cluster.store.OutlineExchange;
import pay.tessaly.cluster.store.Records;
import pay.tessaly.cluster.store.Scrubber;
import pay.tessaly.cluster.store.ShardLog;
import pay.tessaly.cluster.store.ShardStore;

/** Fetches the damaged stretches of one replica's history from whichever peer has them, for as long as it takes. */
final class HistoryRepair {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryRepair.class);
    private static final long RETRY_MS = 250;
    private static final int TERMS_TOLD = 2;

    /** Peers that are starting, or repairing the same file, answer well within this. */
    private static final long PATIENCE_MS = 10_000;

    private final Reactor reactor;
    private final Peers peers;
    private final int shard;
    private final Scrubber scrubber;
    private final ShardLog log;
    private final ColdTier cold;
    private final OutlineExchange outlines;
    private final CopyPacer pacer = new CopyPacer(true);
    private boolean fetching;
    private boolean halted;
    private long nextMs;
    private long progressMs;
    private long repairedMs = Long.MIN_VALUE;

    HistoryRepair(Reactor reactor, Peers peers, ShardStore store) {
        this.reactor = reactor;
        this.peers = peers;
        shard = peers.shard();
        scrubber = store.scrubber();
        log = store.log();
        cold = store.cold();
        outlines = store.outlines();
        nextMs = reactor.loop().nowMs();
        progressMs = nextMs;
    }

    void tick() {
        List<Long> damaged = scrubber.damaged();
        long nowMs = reactor.loop().nowMs();
        if (!scrubber.isBlocking()) {
            progressMs = nowMs;
        }
        boolean wasHalted = halted;
        halted = nowMs - progressMs > PATIENCE_MS;
        if (halted && !wasHalted) {
            LOG.error("""
                    this replica of shard {} is halted: its history is damaged at byte {}, and no peer has sent that record. \
                    Nothing is deleted, and it goes on asking. Start the shard's other nodes and the archive's store, or restore a backup""", shard, damaged);
        }
        RemoteReplica peer = !damaged.isEmpty() && !fetching && nowMs >= nextMs ? peers.draw() : null;
        if (peer != null) {
            fetchAny(peer);
        }
    }

    private void fetchAny(RemoteReplica peer) {
        List<Long> damaged = scrubber.damaged();
        fetching = !damaged.isEmpty();
        if (fetching) {
            fetch(peer, damaged.get(reactor.loop().random().nextInt(damaged.size())));
        }
    }

    private void fetch(RemoteReplica peer, long position) {
        if (Tiering.isUsed(reactor.view().placement()) && position <= cold.outlinedEnd()) {
            outlines.diagnose(position, to -> fetchOutline(peer, position, to), () -> fetchRecords(peer, position));
        } else {
            fetchRecords(peer, position);
        }
    }

    /** Damage just after the last outline may be the hole that a lost one has left. */
    private void fetchOutline(RemoteReplica peer, long position, long to) {
        Runnable otherwise = position == cold.outlinedEnd() ? () -> fetchRecords(peer, position) : this::retryLater;
        Consumer<@Nullable List<OutlineCopy>> take = OutlineStamps.ensured(peer, copies -> {
            if (copies == null) {
                retryLater();
            } else if (copies.isEmpty()) {
                otherwise.run();
            } else {
                outlines.mend(
                        copies.getFirst(),
                        () -> {
                            onRepaired(position);
                            fetchAny(peer);
                        },
                        otherwise);
            }
        });
        if (to == 0) {
            peer.outlines(position, 0, reactor.view().placement().featureLevel(), take);
        } else {
            peer.oneOutline(position, to, take);
        }
    }

    private void fetchRecords(RemoteReplica peer, long position) {
        Loop loop = reactor.loop();
        long askedMs = loop.nowMs();
        peer.historyIfValid(position, records -> {
            if (records != null && records.length == 0) {
                // The record is in an entry that the peer has yet to apply, and it may be waiting for this replica.
                peer.committed(log.applied());
                // One that lags lacks that entry, and may be unable to catch up until this repair is done.
                peer.lineage(theirs -> {
                    if (theirs != null) {
                        log.lineage()
                                .termEndsAfter(theirs.end())
                                .limit(TERMS_TOLD)
                                .forEach(peer::committed);
                    }
                });
            }
            if (records == null || new Records(records, position).next() == null) {
                retryLater();
                return;
            }
            long fetchedMs = loop.nowMs();
            pacer.onFetched(fetchedMs - askedMs);
            scrubber.repair(position, records, () -> {
                onRepaired(position);
                // Lost segments leave gigabytes to fetch, so it goes on at the pace of a move.
                pacer.onWritten(loop.nowMs() - fetchedMs, records.length);
                pacer.pace(loop, askedMs, records.length, () -> fetchAny(peer));
            });
        });
    }

    private void retryLater() {
        fetching = false;
        nextMs = reactor.loop().nowMs() + RETRY_MS;
    }

    private void onRepaired(long position) {
        if (scrubber.damaged().isEmpty()) {
            LOG.info("the history of shard {} is repaired, last from byte {} on", shard, position);
        }
        progressMs = reactor.loop().nowMs();
        repairedMs = progressMs;
    }

    boolean hasRepairedSince(long sinceMs) {
        return repairedMs >= sinceMs;
    }

    boolean isHalted() {
        return halted;
    }
}
