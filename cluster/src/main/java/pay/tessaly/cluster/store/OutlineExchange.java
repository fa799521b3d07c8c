package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives one replica's {@linkplain Outline outlines} to its peers, and takes theirs. It is used on the replica's loop. */
public final class OutlineExchange {
    private final Supplier<HistoryFile> file;
    private final Jobs jobs;
    private final Scrubber scrubber;

    OutlineExchange(Supplier<HistoryFile> file, Jobs jobs, Scrubber scrubber) {
        this.file = file;
        this.jobs = jobs;
        this.scrubber = scrubber;
    }

    /**
     * Those from the one that has a position on, in about so many bytes.
     *
     * @param askersEnd where the asker's history ends. It is sent none if it has all that is outlined here
     * @param checkpointedEnd no outline beyond it is sent, since the index that the asker copies next would lack its keys
     * @param then given null on damage
     */
    void read(
            long position,
            long askersEnd,
            long checkpointedEnd,
            int maxBytes,
            Consumer<@Nullable List<OutlineCopy>> then) {
        attempt(
                () -> {
                    List<OutlineCopy> copies = new ArrayList<>();
                    int bytes = 0;
                    for (long at = position;
                            Math.max(at, askersEnd) < outlines().end()
                                    && outlines().at(at).to() <= checkpointedEnd
                                    && bytes < maxBytes;
                            at = outlines().at(at).to()) {
                        byte[] stamped = outlines().stamped(outlines().fileAt(at));
                        copies.add(new OutlineCopy(at < outlines().evictedEnd(), stamped));
                        bytes += copies.getLast().file().length;
                    }
                    return copies;
                },
                then);
    }

    /**
     * The file of the one that has a position.
     *
     * @param to where the peer's damaged one ends. If this replica has outlined less, it makes one that lacks nothing. With 0 the peer
     *     is of release 0.6, and takes whatever it is sent for evicted
     * @param then given no bytes if there is none, and null on damage
     */
    void readOne(long position, long to, Consumer<byte @Nullable []> then) {
        attempt(
                () -> {
                    if (position
                            < (to == 0 ? outlines().evictedEnd() : outlines().end())) {
                        return outlines().stamped(outlines().fileAt(position));
                    }
                    return to == 0
                            ? new byte[0]
                            : outlines()
                                    .stamped(outlines()
                                            .draft(Outline.Form.OLD, 0, position)
                                            .addAll(file.get().recordsReaching(position, to, to), _ -> false)
                                            .finish());
                },
                then);
    }

    private <T> void attempt(Supplier<T> job, Consumer<@Nullable T> then) {
        jobs.attempt(job, (T read) -> then.accept(read), damage -> {
            scrubber.report(damage);
            then.accept(null);
        });
    }

    /**
     * Takes a peer's next ones, which must be stamped.
     *
     * @param onDamage is run instead if any is damaged
     */
    public void write(List<OutlineCopy> copies, Runnable then, Runnable onDamage) {
        take(copies, Long.MAX_VALUE, then, onDamage);
    }

    /**
     * The same for one in place of a damaged or lost one.
     *
     * @param otherwise is run instead if it is damaged or goes beyond the history. A replica deletes such a one whenever it is opened, so it
     *     would take it again and again
     */
    public void mend(OutlineCopy copy, Runnable then, Runnable otherwise) {
        take(List.of(copy), Math.max(scrubber.writtenEnd(), outlines().end()), then, otherwise);
    }

    private void take(List<OutlineCopy> copies, long upTo, Runnable then, Runnable otherwise) {
        jobs.get(() -> putIfSound(copies, upTo), taken -> {
            if (taken.isEmpty()) {
                otherwise.run();
            } else {
                scrubber.noteRepaired(taken.getFirst().from(), taken.getLast().to(), then);
            }
        });
    }

    private List<Outline> putIfSound(List<OutlineCopy> copies, long upTo) {
        if (!copies.stream().allMatch(copy -> outlines().isIntactUpTo(copy.file(), upTo))) {
            return List.of();
        }
        return copies.stream()
                .map(copy -> outlines().put(copy.file(), copy.isEvicted()))
                .toList();
    }

    /** The state machine has applied these entries, so it needs nothing that an outline with such a stamp lacks. */
    public void noteApplied(Lineage entries) {
        outlines().noteApplied(entries);
    }

    /**
     * Says what a repair at a position needs.
     *
     * @param onOutline is given where the damaged outline ends, or 0 if it is missing
     * @param onRecords is run instead if the outline is intact. Its segment is then damaged, or a command has read a record that it lacks
     */
    public void diagnose(long position, LongConsumer onOutline, Runnable onRecords) {
        jobs.attempt(
                () -> outlines().fileAt(position),
                _ -> onRecords.run(),
                _ -> onOutline.accept(outlines().endOf(position)));
    }

    private Outlines outlines() {
        return file.get().outlines();
    }
}
