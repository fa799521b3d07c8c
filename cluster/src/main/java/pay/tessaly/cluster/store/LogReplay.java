package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;

/**
 * Brings replicas' logs from their checkpoints to the end of the write-ahead log, and works out what damage cost each.
 * A replica that lacks entries keeps the longest whole log that it can, and knows how far it once reached: from the
 * summary, and from its entries behind the gap. If neither covers the gap, the loss is {@link LogState#UNKNOWN_LOSS}.
 */
final class LogReplay implements LogReader.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(LogReplay.class);

    private static final class Replayed {
        final LogState state;
        final long from;
        boolean hasSummary;
        boolean unsure;

        Replayed(LogState state, long from) {
            this.state = state;
            this.from = from;
        }
    }

    private final LogSummary summary;
    private final Map<Integer, Replayed> byShard = new TreeMap<>();
    private long firstGap = Long.MAX_VALUE;

    LogReplay(@Nullable LogSummary summary) {
        this.summary = summary == null ? new LogSummary(0, Map.of()) : summary;
    }

    void add(int shard, Checkpoint checkpoint) {
        byShard.put(shard, new Replayed(checkpoint.log(), checkpoint.walPosition()));
    }

    /** For a replica with no checkpoint. Its log will be empty, and all that it had will count as lost. */
    LogState addEmpty(int shard) {
        LogState state = new LogState();
        LogSummary.Tail tail = summary.tails().get(shard);
        if (tail != null) {
            state.filledAssignment = tail.filledAssignment();
            byShard.put(shard, new Replayed(state, summary.end()));
        }
        return state;
    }

    /** The first position that any replica needs. */
    long from() {
        return byShard.values().stream().mapToLong(each -> each.from).min().orElse(Long.MAX_VALUE);
    }

    @Override
    public void onRecord(int shard, long position, Decoder record) {
        Replayed replica = byShard.get(shard);
        if (replica != null && position >= replica.from) {
            if (position >= summary.end()) {
                takeSummary(shard, replica);
            }
            replica.unsure &= record.fork().count() != LogState.APPEND;
            replica.state.replay(record);
        }
    }

    @Override
    public void onGap(long from, long to) {
        LOG.error(
                "{} is damaged at byte {}; what was there will come from the peers",
                Segments.name(Segments.segmentOf(from)),
                Segments.offsetOf(from));
        firstGap = Math.min(firstGap, from);
        byShard.values().forEach(replica -> replica.unsure |= to > Math.max(replica.from, summary.end()));
    }

    /** Nothing says how far this replica's log went. Call it once the log has been read. */
    void doubt(int shard) {
        requireNonNull(byShard.get(shard)).unsure = true;
    }

    private void takeSummary(int shard, Replayed replica) {
        LogSummary.Tail tail = summary.tails().get(shard);
        if (tail != null && !replica.hasSummary) {
            replica.hasSummary = true;
            replica.state.term = Math.max(replica.state.term, tail.term());
            replica.state.lost = replica.state.lost.max(tail.last());
        }
    }

    void finish() {
        byShard.forEach((shard, replica) -> {
            takeSummary(shard, replica);
            LogState state = replica.state;
            state.forgetLossIfRegained();
            state.term = Math.max(state.term, state.last().term());
            if (replica.unsure) {
                state.lost = LogState.UNKNOWN_LOSS;
            }
            state.dropSalvageIfWhole();
        });
    }

    /** {@link Long#MAX_VALUE} if nothing was damaged. */
    long firstGap() {
        return firstGap;
    }

    boolean foundDamage() {
        return firstGap != Long.MAX_VALUE;
    }
}
