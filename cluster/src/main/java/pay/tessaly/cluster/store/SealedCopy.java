package pay.tessaly.cluster.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import pay.tessaly.cluster.host.CorruptException;

/**
 * Writes a shard's history into a backup as sealed segments and nothing else. It takes a replica's files as they are. What the replica
 * has yet to seal, or has evicted, is sealed here at the same records, so a later backup finds those segments too.
 */
public final class SealedCopy {
    /** A replica. */
    public interface Source extends ShardFiles.Source {
        /** Some that start at or after a position, in their order. */
        List<SegmentId> segmentsFrom(long position);

        SegmentPiece piece(SegmentId id, int offset);
    }

    private final ShardFiles target;
    private final SegmentFolder segments;
    private final Source source;
    private final int segmentBytes;
    private final Predicate<String> takeEarlier;

    /** Fetched, and not yet sealed. */
    private byte[] records = {};

    private long recordsFrom;

    /** @param takeEarlier puts the file of this name from an earlier backup into this one, and says whether it had an intact one */
    public SealedCopy(ShardFiles target, Source source, int logSegmentBytes, Predicate<String> takeEarlier) {
        this.target = target;
        this.source = source;
        this.takeEarlier = takeEarlier;
        segments = SegmentFolder.offline(target.disk(), target.shard());
        segmentBytes = SegmentDraft.segmentBytes(logSegmentBytes);
    }

    /** @throws CorruptException if a record's checksum is wrong */
    public void write(byte[] image, long historyEnd) {
        ArrayDeque<SegmentId> listed = new ArrayDeque<>();
        boolean mayListMore = true;
        // A segment that is no use, such as one that ends beyond this backup, must not be listed again.
        long listedUpTo = HistoryFile.START;
        for (long position = HistoryFile.START; position < historyEnd; ) {
            if (listed.isEmpty() && mayListMore) {
                mayListMore = listed.addAll(source.segmentsFrom(Math.max(position, listedUpTo)));
            }
            SegmentId next = listed.peek();
            if (next == null || next.from() > position) {
                position = seal(position, next == null ? historyEnd : Math.min(next.from(), historyEnd));
            } else {
                listedUpTo = listed.remove().to();
                position = next.from() == position && next.to() <= historyEnd && copy(next) ? next.to() : position;
            }
        }
        target.write(image, historyEnd, source);
    }

    private boolean copy(SegmentId id) {
        if (takeEarlier.test(segments.nameOf(id))) {
            return true;
        }
        SegmentPiece.Assembly whole = new SegmentPiece.Assembly();
        while (!whole.isWhole()) {
            if (!whole.add(source.piece(id, whole.size()))) {
                return false;
            }
        }
        return SegmentFile.isIntact(id, whole.bytes()) && segments.put(id, List.of(whole.bytes()));
    }

    /** Returns where the segment ends. */
    private long seal(long from, long upTo) {
        long reach = Math.min(upTo, SegmentDraft.reach(from, segmentBytes));
        SegmentDraft draft = new SegmentDraft(from, SegmentDraft.blockBytes(segmentBytes));
        while (draft.to() < reach) {
            if (draft.to() >= recordsFrom + records.length) {
                recordsFrom = draft.to();
                records = target.intact(source.recordsFrom(recordsFrom), recordsFrom);
            }
            draft.add(records, (int) (draft.to() - recordsFrom), reach);
        }
        SegmentDraft.Finished sealed = draft.finish();
        if (!takeEarlier.test(segments.nameOf(sealed.id()))) {
            segments.put(sealed.id(), sealed.parts());
        }
        return sealed.id().to();
    }
}
