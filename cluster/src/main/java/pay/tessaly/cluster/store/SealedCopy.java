package pay.tessaly.cluster.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.CorruptException;

/**
 * Writes a shard's history into a backup as sealed segments and nothing else. It takes a replica's files as they are. What the replica
 * has yet to seal, or has evicted, is sealed here at the same records, so a later backup finds those segments too.
 */
public final class SealedCopy {
    /** A replica. Several threads may call it at once. */
    public interface Source extends ShardFiles.Source {
        /** Some that start at or after a position, in their order. */
        List<SegmentId> segmentsFrom(long position);

        SegmentPiece piece(SegmentId id, int offset);

        /** The id that the segment from a position will have once it is sealed. Empty unless the replica's disk has all its records. */
        Optional<SegmentId> unsealedFrom(long position);
    }

    private final ShardFiles target;
    private final SegmentFolder segments;
    private final Source source;
    private final int segmentBytes;
    private final Predicate<String> takeEarlier;

    private final Queue<SegmentId> listed = new ArrayDeque<>();
    private final Fetcher unsealed = new Fetcher();
    private boolean mayListMore = true;

    /** Whether the earlier backup may reach further into what the replica has yet to seal. */
    private boolean mayShareMore = true;

    /** A segment that is no use, such as one that ends beyond this backup, must not be listed again. */
    private long listedUpTo = HistoryFile.START;

    /** Everything before this has its task. */
    private long position = HistoryFile.START;

    /** @param takeEarlier puts the file of this name from an earlier backup into this one, and says whether it had an intact one */
    public SealedCopy(ShardFiles target, Source source, int logSegmentBytes, Predicate<String> takeEarlier) {
        this.target = target;
        this.source = source;
        this.takeEarlier = takeEarlier;
        segments = SegmentFolder.offline(target.disk(), target.shard());
        segmentBytes = SegmentDraft.segmentBytes(logSegmentBytes);
    }

    /**
     * @param runAll runs one task for each segment, and returns when all have ended. It may run several at once
     * @throws CorruptException if a record's checksum is wrong
     */
    public void write(Pieces image, long historyEnd, Consumer<Stream<Runnable>> runAll) {
        runAll.accept(Stream.generate(() -> nextTask(historyEnd))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow));
        target.write(image, historyEnd, source);
    }

    private Optional<Runnable> nextTask(long historyEnd) {
        while (position < historyEnd) {
            if (listed.isEmpty() && mayListMore) {
                mayListMore = listed.addAll(source.segmentsFrom(Math.max(position, listedUpTo)));
            }
            SegmentId next = listed.peek();
            long from = position;
            if (next == null && shareUnsealed(historyEnd)) {
                continue;
            }
            if (next == null || next.from() > from) {
                long upTo = next == null ? historyEnd : Math.min(next.from(), historyEnd);
                byte[] records = unsealed.reaching(from, Math.min(upTo, SegmentDraft.reach(from, segmentBytes)));
                position += records.length;
                return Optional.of(() -> seal(from, records));
            }
            listedUpTo = listed.remove().to();
            if (next.from() == from && next.to() <= historyEnd) {
                position = next.to();
                return Optional.of(() -> copy(next));
            }
        }
        return Optional.empty();
    }

    /** A busy node leaves gigabytes unsealed, and each backup would fetch them all again only to learn their digests. */
    private boolean shareUnsealed(long historyEnd) {
        Optional<SegmentId> shared = (mayShareMore ? source.unsealedFrom(position) : Optional.<SegmentId>empty())
                .filter(id -> id.to() <= historyEnd && takeEarlier.test(segments.nameOf(id)));
        shared.ifPresent(id -> position = id.to());
        mayShareMore = shared.isPresent();
        return mayShareMore;
    }

    /** One that the replica has evicted, or finds damaged, comes as records. */
    private void copy(SegmentId id) {
        if (takeEarlier.test(segments.nameOf(id))) {
            return;
        }
        SegmentPiece.Assembly whole = new SegmentPiece.Assembly();
        boolean goesOn = true;
        while (goesOn && !whole.isWhole()) {
            goesOn = whole.add(source.piece(id, whole.size()));
        }
        if (goesOn && SegmentFile.isIntact(id, whole.bytes())) {
            save(id, List.of(whole.bytes()));
        } else {
            seal(id.from(), new Fetcher().reaching(id.from(), id.to()));
        }
    }

    private void seal(long from, byte[] records) {
        SegmentId id = SegmentDraft.idOf(from, records, segmentBytes);
        if (!takeEarlier.test(segments.nameOf(id))) {
            SegmentDraft draft = new SegmentDraft(from, SegmentDraft.blockBytes(segmentBytes));
            draft.add(records, 0, id.to());
            SegmentDraft.Finished sealed = draft.finish();
            save(sealed.id(), sealed.parts());
        }
    }

    private void save(SegmentId id, List<byte[]> parts) {
        segments.writeDraft(id, parts);
        synchronized (this) {
            segments.publish(id);
        }
    }

    /** Reads records in their order, and keeps those that a piece has too many. */
    private final class Fetcher {
        private byte[] piece = {};
        private long pieceFrom;

        /** From a position up to the first that reaches another. */
        byte[] reaching(long from, long reach) {
            Encoder records = new Encoder((int) (reach - from) + HistoryFile.STRETCH_BYTES);
            for (long at = from; at < reach; at = from + records.size()) {
                if (at >= pieceFrom + piece.length) {
                    pieceFrom = at;
                    piece = target.intact(source.recordsFrom(at), at);
                }
                int start = (int) (at - pieceFrom);
                records.raw(piece, start, Frames.boundaryFrom(piece, start, reach - pieceFrom) - start);
            }
            return records.toBytes();
        }
    }
}
