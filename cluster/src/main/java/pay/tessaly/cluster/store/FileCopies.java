package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives one replica's sealed segments and index runs to a peer, and takes a peer's. Neither kind of file ever changes, and each is valid on
 * every replica of the shard. So a copy needn't compress the history again, or read it for its keys. It is used on the replica's loop.
 */
public final class FileCopies {
    private static final Logger LOG = LoggerFactory.getLogger(FileCopies.class);

    private final Supplier<HistoryFile> file;
    private final Jobs jobs;

    /** The runs that peers are copying. An open file outlasts the merge that deletes it. Only the worker uses this. */
    private final Map<RunId, RunFile> lent = new HashMap<>();

    FileCopies(Supplier<HistoryFile> file, Jobs jobs) {
        this.file = file;
        this.jobs = jobs;
    }

    /** The first so many that start at or after a position. */
    public List<SegmentId> segmentsFrom(long position, int most) {
        return file.get().segments().from(position, most);
    }

    /** The same with those that are evicted, since a backup may have them already. */
    public void listWithEvicted(long position, int most, Consumer<List<SegmentId>> then) {
        if (!file.get().isAbsent(position)) {
            then.accept(segmentsFrom(position, most));
            return;
        }
        jobs.attempt(() -> withEvicted(position, most), then, _ -> then.accept(segmentsFrom(position, most)));
    }

    private List<SegmentId> withEvicted(long position, int most) {
        Outlines outlines = file.get().outlines();
        List<SegmentId> listed = new ArrayList<>();
        long at = position;
        while (at < outlines.evictedEnd() && file.get().isAbsent(at) && listed.size() < most) {
            Outline outline = outlines.at(at);
            if (outline.from() == at && outline.form() != Outline.Form.OLD) {
                listed.add(new SegmentId(at, outline.to(), outline.digest()));
            }
            at = outline.to();
        }
        listed.addAll(segmentsFrom(at, most - listed.size()));
        return listed;
    }

    /** No segment here goes beyond this. */
    public long segmentsEnd() {
        return file.get().segments().end();
    }

    /** @param then given the whole file, or null if it is damaged or gone */
    public void readSegment(SegmentId id, Consumer<byte @Nullable []> then) {
        jobs.get(() -> Optional.ofNullable(file.get().segments().fileOf(id)), whole -> then.accept(whole.orElse(null)));
    }

    /** Unlike {@link #readSegment} it leaves the check to the taker, so nothing need be kept from one piece to the next. */
    public void readPiece(SegmentId id, int offset, int maxBytes, Consumer<SegmentPiece> then) {
        jobs.get(() -> file.get().segments().pieceOf(id, offset, maxBytes), then);
    }

    /** @param then told whether it is durable here. It isn't if the file is damaged, or this replica has sealed those records itself */
    public void writeSegment(SegmentId id, byte[] whole, Consumer<Boolean> then) {
        SegmentFolder segments = file.get().segments();
        jobs.get(() -> SegmentFile.isIntact(id, whole), isIntact -> {
            if (isIntact) {
                jobs.runInTurn(() -> segments.writeDraft(id, List.of(whole)));
                jobs.get(() -> file.get().publish(id), then);
            } else {
                then.accept(false);
            }
        });
    }

    /** Lists the index's runs, oldest first, and keeps them readable until {@link #endLoans}. */
    public void lendIndex(Consumer<List<RunId>> then) {
        jobs.get(
                () -> {
                    KeyIndex index = file.get().index();
                    List<RunId> runs = index.runs();
                    runs.forEach(run -> lent.computeIfAbsent(run, _ -> index.lend(run)));
                    return runs;
                },
                then);
    }

    /** @param then given up to so many pieces in a row, and none if the run is no longer lent. Damage stops the replica, to be repaired */
    public void readRun(RunId run, long offset, int pieceBytes, int count, Consumer<List<byte[]>> then) {
        jobs.attempt(
                () -> {
                    List<byte[]> pieces = new ArrayList<>();
                    RunFile open = lent.get(run);
                    for (long at = offset;
                            open != null && at < run.bytes() && pieces.size() < count;
                            at += pieceBytes) {
                        int bytes = (int) Math.min(pieceBytes, run.bytes() - at);
                        open.check(
                                at,
                                at + bytes < run.bytes()
                                        ? at + bytes
                                        : open.layout().mostBytes());
                        pieces.add(open.file().read(at, bytes));
                    }
                    return pieces;
                },
                then,
                damage -> {
                    then.accept(List.of());
                    jobs.stopReplica(damage);
                });
    }

    public void endLoans() {
        jobs.run(this::closeLent, () -> {});
    }

    /** On the worker. */
    void closeLent() {
        lent.values().forEach(RunFile::close);
        lent.clear();
    }

    /**
     * Pieces of a peer's run, in their order. The run is used once it is whole, and a snapshot that covers it has been installed.
     *
     * @param then told whether they are intact. If not, neither this run nor a later one is used
     */
    public void writeRun(RunId run, long offset, List<byte[]> pieces, Consumer<Boolean> then) {
        long end = offset + pieces.stream().mapToLong(piece -> piece.length).sum();
        jobs.runInTurn(() -> file.get().index().copies().write(run, offset, pieces));
        jobs.attempt(
                () -> {
                    file.get().index().copies().accept(run, offset, end);
                    return true;
                },
                then,
                damage -> {
                    LOG.warn("a peer's index is left out: {}", damage.getMessage());
                    then.accept(false);
                });
    }

    /** Deletes the runs that were copied and not used. */
    public void dropRuns() {
        jobs.run(() -> file.get().index().copies().delete(), () -> {});
    }
}
