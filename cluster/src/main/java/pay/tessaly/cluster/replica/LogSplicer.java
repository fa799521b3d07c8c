package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.replica.PeerLink.Kind;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Lengthens a halted replica's log with the entries that its own disk and its peers' have behind their holes. The longest log
 * needs no others, so nothing has to be copied without a leader. Since V0_4.
 *
 * <p>An entry is taken only right after the one that it was written after, so the log stays a start of some leader's, as if an
 * append had come late. That may be a branch which was overwritten, so nothing is applied because of it. The halt ends only
 * once a log reaches as far as the damaged ones did, by the {@link RestartRule}.
 */
final class LogSplicer {
    private static final Logger LOG = LoggerFactory.getLogger(LogSplicer.class);
    private static final int MAX_BYTES = 1 << 20;

    private final ShardLog log;
    private final PeerLink peers;
    private final int shardId;

    LogSplicer(ShardLog log, PeerLink peers, int shardId) {
        this.log = log;
        this.peers = peers;
        this.shardId = shardId;
    }

    /** Only while halted. */
    void tick() {
        List<LogItem> own = strandedAfter(log.last());
        if (own.isEmpty()) {
            peers.broadcast(Kind.WANTS_STRANDED, log.last());
        } else {
            append(own);
        }
    }

    void onWanted(int from, LogPosition previous) {
        List<LogItem> found = strandedAfter(previous);
        if (!found.isEmpty()) {
            peers.send(from, Kind.STRANDED, out -> {
                previous.write(out);
                out.list(found, LogItem::write);
            });
        }
    }

    /** Only while halted. */
    void onOffered(Decoder offer) {
        if (LogPosition.read(offer).equals(log.last())) {
            append(offer.list(LogItem::read));
        }
    }

    private List<LogItem> strandedAfter(LogPosition previous) {
        List<LogItem> chain = new ArrayList<>();
        int bytes = 0;
        LogItem next = log.strandedAfter(previous);
        while (next != null && bytes < MAX_BYTES) {
            chain.add(next);
            bytes += next.batch().length;
            next = log.strandedAfter(next.position());
        }
        return chain;
    }

    private void append(List<LogItem> chain) {
        for (LogItem item : chain) {
            log.raiseTerm(item.position().term());
            log.append(item);
        }
        LOG.info(
                "the log of shard {} is mended up to entry {}",
                shardId,
                log.last().index());
    }
}
