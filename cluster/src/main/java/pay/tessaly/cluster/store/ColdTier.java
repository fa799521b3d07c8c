package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;

/**
 * The start of one replica's history, of which its disk has only {@linkplain Outline outlines}. This makes them, exchanges them with
 * peers, and reads whole records back. It is used on the replica's loop.
 */
public final class ColdTier {

    private final Supplier<HistoryFile> file;
    private final Jobs jobs;
    private final Scrubber scrubber;
    private final FetchedPages pages;
    private long freedUpTo = HistoryFile.START;
    private String lastFailure = "";

    ColdTier(Supplier<HistoryFile> file, Jobs jobs, Scrubber scrubber, FetchedPages pages) {

        this.file = file;
        this.jobs = jobs;
        this.scrubber = scrubber;
        this.pages = pages;
    }

    /** Where the outlines end. */
    public long end() {
        return outlines().end();
    }

    /**
     * Makes the outline of the next segment, if both stored copies have the very records that the disk has. That frees nothing yet.
     *
     * @param reach the position that the segment must reach
     * @param upTo the end of a record, no earlier than that, which a checkpoint covers
     * @param then is given whether it was made
     * @param onFailure is told instead what is wrong with the store
     */
    public void evictNext(
            long reach, long upTo, ShardHistory.Evictable rule, Consumer<Boolean> then, Consumer<String> onFailure) {
        long from = end();
        jobs.attempt(
                () -> file.get().recordsReaching(from, reach, upTo),
                own -> pages.secure(
                        from,
                        own,
                        isSame -> {
                            if (isSame) {
                                jobs.run(() -> outline(from, own, rule), () -> then.accept(true));
                            } else {
                                onFailure.accept(
                                        "it lacks this replica's records from byte " + from + " on, or has others");
                            }
                        },
                        onFailure),
                damage -> {
                    scrubber.report(damage);
                    then.accept(false);
                });
    }

    private void outline(long from, byte[] own, ShardHistory.Evictable rule) {
        KeyIndex index = file.get().index();
        outlines()
                .put(outlines()
                        .make(from, own, item -> rule.test(item, key -> index.hasLater(item, key, this::keyAt))));
    }

    /** For a record that is indexed, and has no outline. */
    private String keyAt(long position) {
        HistoryFile history = file.get();
        byte[] records = history.records(position, history.index().coveredUpTo(), 1);
        return requireNonNull(HistoryFile.next(new Decoder(records), position)).key();
    }

    public boolean hasUnfreedBefore(long position) {
        return freedUpTo < Math.min(position, end());
    }

    /** Gives back the space of the outlined records before a position. No entry after the checkpoint may need their values. */
    public void free(long position) {
        if (hasUnfreedBefore(position)) {
            long upTo = Math.min(position, end());
            freedUpTo = upTo;
            jobs.run(() -> file.get().free(upTo), () -> {});
        }
    }

    /**
     * For a peer: the file of the outline that has a position.
     *
     * @param to where the peer's damaged one ends, or 0. If this replica has evicted less, it then makes one that lacks nothing
     * @param then given no bytes if there is none, and null on damage
     */
    public void readOutline(long position, long to, Consumer<byte @Nullable []> then) {
        jobs.attempt(
                () -> {
                    if (position < end()) {
                        return outlines().fileAt(position);
                    }
                    return to == 0
                            ? new byte[0]
                            : outlines().make(position, file.get().recordsReaching(position, to, to), _ -> false);
                },
                then,
                damage -> {
                    scrubber.report(damage);
                    then.accept(null);
                });
    }

    /** Takes a peer's outline: the next one, or one in place of a damaged one. */
    public void writeOutline(byte[] outline, Runnable then) {
        jobs.get(() -> outlines().put(outline), taken -> scrubber.noteRepaired(taken.from(), taken.to(), then));
    }

    /**
     * Says what a repair at a position needs.
     *
     * @param onOutline is given the {@code to} for a peer's {@link #readOutline}
     * @param onRecords is run instead if the outline is intact, and so a command has read a value that it lacks
     */
    public void diagnose(long position, LongConsumer onOutline, Runnable onRecords) {
        jobs.attempt(
                () -> outlines().fileAt(position),
                _ -> onRecords.run(),
                _ -> onOutline.accept(outlines().endOf(position)));
    }

    /**
     * Whole records from the store, from a position up to the first that reaches another or ends the segment.
     *
     * @param then given null if no record starts there, or the store fails
     */
    void readRecords(long from, long reach, Consumer<byte @Nullable []> then) {
        jobs.attempt(
                () -> outlines().at(from),
                outline -> {
                    List<Outline.Page> wanted = outline.pagesFrom(from, (int) (reach - from));
                    pages.read(
                            outline,
                            wanted,
                            records -> {
                                lastFailure = "";
                                then.accept(cut(records, wanted.getFirst().from(), from, reach));
                            },
                            why -> {
                                lastFailure = why;
                                then.accept(null);
                            });
                },
                damage -> {
                    scrubber.report(damage);
                    then.accept(null);
                });
    }

    private static byte @Nullable [] cut(byte[] records, long position, long from, long reach) {
        int start = boundaryFrom(records, 0, from - position);
        return start == from - position
                ? Arrays.copyOfRange(records, start, boundaryFrom(records, start, reach - position))
                : null;
    }

    private static int boundaryFrom(byte[] records, int start, long offset) {
        int at = start;
        while (at < Math.min(offset, records.length)) {
            at = Frames.end(records, at, records.length);
        }
        return at;
    }

    /** What was wrong with the store when whole records were last asked for, or empty. */
    public String lastFailure() {
        return lastFailure;
    }

    private Outlines outlines() {
        return file.get().outlines();
    }
}
