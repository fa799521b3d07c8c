package pay.tessaly.cluster.store;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.CorruptException;

/**
 * The start of one replica's history, which has {@linkplain Outline outlines}, and whose segments may therefore be <b>absent</b>. The
 * oldest of them are <b>evicted</b>, since two stores have them. Any later one that is absent is <b>lacking</b>, as on a new replica, and
 * must be fetched. It is used on the replica's loop.
 */
public final class ColdTier {
    /** A peer's answer has no room for a whole segment. */
    private static final int FETCHED_AT_ONCE_BYTES = 1 << 20;

    private final Supplier<HistoryFile> file;
    private final Jobs jobs;
    private final Scrubber scrubber;
    private final FetchedPages pages;
    private final int segmentBytes;
    private long freedUpTo = HistoryFile.START;
    private long presentUpTo = HistoryFile.START;
    private String lastFailure = "";

    ColdTier(Supplier<HistoryFile> file, Jobs jobs, Scrubber scrubber, FetchedPages pages, int segmentBytes) {
        this.file = file;
        this.jobs = jobs;
        this.scrubber = scrubber;
        this.pages = pages;
        this.segmentBytes = segmentBytes;
    }

    public long outlinedEnd() {
        return outlines().end();
    }

    public long evictedEnd() {
        return outlines().evictedEnd();
    }

    /** Where the first lacking segment starts. Without one, that is at {@link #outlinedEnd} or beyond. */
    public long firstLacking() {
        presentUpTo = file.get().firstAbsent(Math.max(presentUpTo, evictedEnd()));
        return presentUpTo;
    }

    public boolean lacksAny() {
        return firstLacking() < outlinedEnd();
    }

    /** Where the outline ends that starts at a position, or 0. */
    public long endOfOutline(long from) {
        return outlines().endOf(from);
    }

    /** Where the oldest segment ends that is outlined and not evicted, or 0. */
    public long nextEvictedEnd() {
        return endOfOutline(evictedEnd());
    }

    /**
     * Evicts that segment, if both stored copies have the very records that the disk has. That frees nothing yet.
     *
     * @param onFailure is told instead what is wrong
     */
    public void evictNext(Runnable then, Consumer<String> onFailure) {
        long from = evictedEnd();
        long to = nextEvictedEnd();
        Consumer<CorruptException> onDamage = reporting(onFailure);
        jobs.attempt(
                () -> file.get().recordsReaching(from, to, to),
                own -> pages.secure(
                        from,
                        own,
                        isSame -> {
                            if (isSame) {
                                jobs.attempt(() -> markEvicted(from), _ -> then.run(), onDamage);
                            } else {
                                onFailure.accept(
                                        "it lacks this replica's records from byte " + from + " on, or has others");
                            }
                        },
                        onFailure),
                onDamage);
    }

    private boolean markEvicted(long from) {
        outlines().markEvicted(from);
        return true;
    }

    /** Gives back the space of the evicted records before a position. No entry after the checkpoint may need those. */
    public void free(long position) {
        long upTo = Math.min(position, evictedEnd());
        if (freedUpTo < upTo) {
            freedUpTo = upTo;
            jobs.run(() -> file.get().free(upTo), () -> {});
        }
    }

    /**
     * Fetches the records of a lacking segment, and seals them.
     *
     * @param then told whether that worked
     */
    public void bringBack(long position, Consumer<Boolean> then) {
        Consumer<String> onFailure = _ -> then.accept(false);
        jobs.attempt(
                () -> outlines().at(position),
                outline -> fetchWhole(
                        outline,
                        records -> jobs.get(() -> seal(outline, position, records), made -> {
                            jobs.runInTurn(() -> file.get().segments().writeDraft(made.id(), made.parts()));
                            jobs.get(() -> file.get().publish(made.id()), then);
                        }),
                        onFailure),
                reporting(onFailure));
    }

    /** A restored history's segments may end elsewhere than its outlines, so this fills only the gap. */
    private SegmentDraft.Finished seal(Outline outline, long from, byte[] records) {
        List<SegmentId> next = file.get().segments().from(from + 1, 1);
        SegmentDraft draft = new SegmentDraft(from, SegmentDraft.blockBytes(segmentBytes));
        draft.add(
                records,
                (int) (from - outline.from()),
                next.isEmpty() ? outline.to() : next.getFirst().from());
        return draft.finish();
    }

    /** All records that an outline stands for, from a store or a peer. */
    void fetchWhole(Outline outline, Consumer<byte[]> then, Consumer<String> onFailure) {
        fetchRest(outline, new Encoder((int) (outline.to() - outline.from())), then, onFailure);
    }

    private void fetchRest(Outline outline, Encoder fetched, Consumer<byte[]> then, Consumer<String> onFailure) {
        long position = outline.from() + fetched.size();
        if (position == outline.to()) {
            then.accept(fetched.toBytes());
        } else {
            pages.read(
                    outline,
                    outline.pagesFrom(position, FETCHED_AT_ONCE_BYTES),
                    records -> fetchRest(outline, fetched.raw(records, 0, records.length), then, onFailure),
                    onFailure);
        }
    }

    /**
     * Whole records of an absent segment, from a position up to the first that reaches another or ends the segment.
     *
     * @param then given null if no record starts there, or they can't be had
     */
    void readRecords(long from, long reach, Consumer<byte @Nullable []> then) {
        Consumer<String> onFailure = why -> {
            lastFailure = why;
            then.accept(null);
        };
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
                            onFailure);
                },
                reporting(_ -> then.accept(null)));
    }

    private static byte @Nullable [] cut(byte[] records, long position, long from, long reach) {
        int start = Frames.boundaryFrom(records, 0, from - position);
        return start == from - position
                ? Arrays.copyOfRange(records, start, Frames.boundaryFrom(records, start, reach - position))
                : null;
    }

    /** What was wrong with the store when whole records were last asked for, or empty. */
    public String lastFailure() {
        return lastFailure;
    }

    private Consumer<CorruptException> reporting(Consumer<String> onFailure) {
        return damage -> {
            scrubber.report(damage);
            onFailure.accept(String.valueOf(damage.getMessage()));
        };
    }

    private Outlines outlines() {
        return file.get().outlines();
    }
}
