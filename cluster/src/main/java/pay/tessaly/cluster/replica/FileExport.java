package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.store.FileCopies;
import pay.tessaly.cluster.store.RunId;
import pay.tessaly.cluster.store.SegmentId;
import pay.tessaly.cluster.store.SegmentPiece;

/** Serves a replica's sealed segments and index runs as they are, a piece at a time. Since V0_7. */
final class FileExport {
    private static final int LISTED_SEGMENTS = 1024;

    /** Those that a backup and a peer are being sent at once, and the next of each. */
    private static final int KEPT_SEGMENTS = 8;

    private static final long KEEP_UNUSED_MS = 10_000;

    /** A segment's file, and who waits while it is being read. */
    private static final class Kept {
        final List<Consumer<byte[]>> waiting = new ArrayList<>();
        byte @Nullable [] file;
    }

    private final Loop loop;
    private final FileCopies files;
    private final SequencedMap<SegmentId, Kept> kept = new LinkedHashMap<>();
    private @Nullable RunId readRun;
    private @Nullable ReadAhead runPieces;
    private boolean hasLent;
    private long segmentUsedMs;
    private long indexUsedMs;

    FileExport(Loop loop, FileCopies files) {
        this.loop = loop;
        this.files = files;
    }

    void listSegments(Decoder request, Consumer<Answer> reply) {
        files.listWithEvicted(
                request.number(),
                LISTED_SEGMENTS,
                listed -> reply.accept(Answer.ok(out -> out.list(listed, SegmentId::write))));
    }

    /** The thread that reads runs behind the reactors, so it has the next segment in memory before that is asked for. */
    void serveSegment(Decoder request, Consumer<Answer> reply) {
        SegmentId id = SegmentId.read(request);
        int offset = request.count();
        int maxBytes = Math.min(request.count(), Export.MAX_PIECE_BYTES);
        segmentUsedMs = loop.nowMs();
        withFile(id, file -> {
            SegmentPiece piece = SegmentPiece.of(file, offset, maxBytes);
            if (offset + piece.bytes().length >= file.length) {
                kept.remove(id);
            }
            reply.accept(Answer.ok(piece));
        });
        if (offset == 0) {
            files.segmentsFrom(id.to(), 1).forEach(next -> withFile(next, _ -> {}));
        }
    }

    /** For a peer that takes one segment now and then. The answer is empty unless one starts at its position. Since V0_8. */
    void serveLoneSegment(Decoder request, Consumer<Answer> reply) {
        long from = request.number();
        int offset = request.count();
        List<SegmentId> next = files.segmentsFrom(from, 1);
        if (next.isEmpty() || next.getFirst().from() != from) {
            reply.accept(new Answer.Ok(new byte[0]));
            return;
        }
        files.readPiece(
                next.getFirst(),
                offset,
                Export.PIECE_BYTES,
                piece -> reply.accept(Answer.ok(out -> {
                    next.getFirst().write(out);
                    piece.write(out);
                })));
    }

    /** @param then given no bytes if the file is damaged or gone */
    private void withFile(SegmentId id, Consumer<byte[]> then) {
        Kept known = kept.get(id);
        Kept entry = known != null ? known : new Kept();
        kept.putLast(id, entry);
        if (kept.size() > KEPT_SEGMENTS) {
            kept.pollFirstEntry();
        }
        if (entry.file != null) {
            then.accept(entry.file);
            return;
        }
        entry.waiting.add(then);
        if (known == null) {
            files.readSegment(id, read -> {
                byte[] file = read == null ? new byte[0] : read;
                entry.file = file;
                entry.waiting.forEach(waiter -> waiter.accept(file));
                entry.waiting.clear();
            });
        }
    }

    void listRuns(Consumer<Answer> reply) {
        indexUsedMs = loop.nowMs();
        hasLent = true;
        files.lendIndex(runs -> reply.accept(Answer.ok(out -> out.list(runs, RunId::write))));
    }

    void serveRun(Decoder request, Consumer<Answer> reply) {
        RunId run = RunId.read(request);
        indexUsedMs = loop.nowMs();
        if (runPieces == null || !run.equals(readRun)) {
            readRun = run;
            runPieces = new ReadAhead(
                    (offset, bytes, then) -> files.readRun(
                            run, offset, bytes, 1, read -> then.accept(read.isEmpty() ? null : read.getFirst())),
                    (offset, bytes, count, then) -> files.readRun(run, offset, bytes, count, then));
        }
        runPieces.serve(
                request.number(),
                Math.min(request.count(), Export.MAX_PIECE_BYTES),
                piece -> reply.accept(
                        piece == null || piece.length == 0
                                ? Answer.unavailable("that run of the index is gone")
                                : new Answer.Ok(piece)));
    }

    void tick() {
        if (loop.nowMs() - segmentUsedMs > KEEP_UNUSED_MS) {
            kept.clear();
        }
        if (hasLent && loop.nowMs() - indexUsedMs > KEEP_UNUSED_MS) {
            hasLent = false;
            runPieces = null;
            files.endLoans();
        }
    }
}
