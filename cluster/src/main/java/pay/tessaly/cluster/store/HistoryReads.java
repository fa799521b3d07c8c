package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads whole records for a peer, a backup or the archive, on the shard's worker. Only that thread can tell an absent segment from a
 * damaged one, since it may evict between the request and the read. Damage is reported, and the reader is then given null.
 */
final class HistoryReads {
    private record Outcome(boolean isAbsent, byte @Nullable [] records) {}

    private final Supplier<HistoryFile> file;
    private final Jobs jobs;
    private final Scrubber scrubber;
    private final ColdTier cold;

    HistoryReads(Supplier<HistoryFile> file, Jobs jobs, Scrubber scrubber, ColdTier cold) {
        this.file = file;
        this.jobs = jobs;
        this.scrubber = scrubber;
        this.cold = cold;
    }

    /** About so many bytes, from a position that may lie inside a record. */
    void some(long from, long end, int maxBytes, Consumer<byte @Nullable []> then) {
        read(
                () -> file.get().isAbsent(from),
                () -> file.get().recordsIfAny(from, end, maxBytes),
                then,
                () -> cold.readRecords(from, Math.min(end, from + maxBytes), then));
    }

    /** Up to the first that reaches a position. The start may come from the archive, and so from a history that was wrong. */
    void reaching(long from, long reach, long end, Consumer<byte @Nullable []> then) {
        read(
                () -> from < reach && hasAbsent(from, reach),
                () -> from < reach && file.get().recordsIfAny(from, end, 1).isEmpty()
                        ? Optional.empty()
                        : Optional.of(file.get().recordsReaching(from, reach, end)),
                then,
                () -> cold.readRecords(from, reach, then));
    }

    /** Without a fetch. */
    void atHand(long from, long to, Consumer<byte @Nullable []> then) {
        read(
                () -> hasAbsent(from, to),
                () -> Optional.of(file.get().recordsReaching(from, to, to)),
                then,
                () -> then.accept(null));
    }

    /** The id of the segment from a position that may lie inside a record. Empty if this disk lacks any of it. */
    void idFrom(long from, long end, int segmentBytes, Consumer<Optional<SegmentId>> then) {
        long reach = SegmentDraft.reach(from, segmentBytes);
        jobs.attempt(
                () -> from < HistoryFile.START || from >= end || reach > end || hasAbsent(from, reach)
                        ? Optional.<SegmentId>empty()
                        : file.get()
                                .recordsIfAny(from, end, 1)
                                .map(_ -> file.get().recordsReaching(from, reach, end))
                                .map(records -> SegmentDraft.idOf(from, records, segmentBytes)),
                then,
                damage -> {
                    scrubber.report(damage);
                    then.accept(Optional.empty());
                });
    }

    private boolean hasAbsent(long from, long to) {
        return file.get().firstAbsent(from) < Math.min(to, file.get().outlines().end());
    }

    private void read(
            Supplier<Boolean> isAbsent,
            Supplier<Optional<byte[]>> records,
            Consumer<byte @Nullable []> then,
            Runnable ifAbsent) {
        jobs.attempt(
                () -> isAbsent.get()
                        ? new Outcome(true, null)
                        : new Outcome(false, records.get().orElse(null)),
                outcome -> {
                    if (outcome.isAbsent) {
                        ifAbsent.run();
                    } else {
                        then.accept(outcome.records);
                    }
                },
                damage -> {
                    scrubber.report(damage);
                    then.accept(null);
                });
    }

    /** Up to so many pieces in a row that are on the disk. It gives none on damage. */
    void pieces(long from, long end, int pieceBytes, int count, Consumer<List<byte[]>> then) {
        jobs.attempt(
                () -> {
                    List<byte[]> pieces = new ArrayList<>();
                    for (long at = from;
                            pieces.size() < count && !file.get().isAbsent(at) && at + pieceBytes < end;
                            at += pieces.getLast().length) {
                        pieces.add(file.get().records(at, end, pieceBytes));
                    }
                    return pieces;
                },
                then,
                damage -> {
                    scrubber.report(damage);
                    then.accept(List.of());
                });
    }
}
