package pay.tessaly.cluster.store;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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
        fetchInto(new SegmentDraft(position, SegmentDraft.blockBytes(segmentBytes)), position, then);
    }

    /** Outlines end where the store's objects do. So a segment may need several, or it would differ from its peers' file. */
    private void fetchInto(SegmentDraft draft, long from, Consumer<Boolean> then) {
        Consumer<String> onFailure = _ -> then.accept(false);
        Consumer<Optional<SegmentDraft.Finished>> goOn =
                full -> full.ifPresentOrElse(made -> save(made, then), () -> fetchInto(draft, from, then));
        jobs.attempt(
                () -> outlines().at(draft.to()),
                outline -> fetchWhole(
                        outline,
                        records -> jobs.attempt(() -> fill(draft, from, outline, records), goOn, reporting(onFailure)),
                        onFailure),
                reporting(onFailure));
    }

    /** Adds an outline's records, and after the last outline the rest of a lost segment. Empty if it needs the next outline. */
    private Optional<SegmentDraft.Finished> fill(SegmentDraft draft, long from, Outline outline, byte[] records) {
        List<SegmentId> next = file.get().segments().from(from + 1, 1);
        long gapEnd = next.isEmpty()
                ? Math.max(outline.to(), outlinedEnd())
                : next.getFirst().from();
        long reach = Math.min(SegmentDraft.reach(from, segmentBytes), gapEnd);
        draft.add(records, (int) (draft.to() - outline.from()), reach);
        while (draft.to() < reach && draft.to() >= outlinedEnd()) {
            draft.add(file.get().records(draft.to(), gapEnd, HistoryFile.MAX_RECORD_BYTES), 0, reach);
        }
        return draft.to() < reach ? Optional.empty() : Optional.of(draft.finish());
    }

    private void save(SegmentDraft.Finished made, Consumer<Boolean> then) {
        jobs.runInTurn(() -> file.get().segments().writeDraft(made.id(), made.parts()));
        jobs.get(() -> file.get().publish(made.id()), then);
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
