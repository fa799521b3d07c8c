package pay.tessaly.cluster.store;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.ShardHistory.Evictable;
import pay.tessaly.base.ShardHistory.Item;
import pay.tessaly.cluster.host.CorruptException;

/** Writes one replica's {@linkplain Outline outlines}. It is used on the replica's loop, and does its work on the shard's worker. */
public final class OutlineMaker {
    private static final Logger LOG = LoggerFactory.getLogger(OutlineMaker.class);

    /** An outline under this part of its history takes a block or two of the file system, however few records it keeps. */
    private static final int LEAST_THINNED_PART = 512;

    /** One is written again only if more than this share of its records can leave. */
    private static final double LEAST_LEAVING_SHARE = 0.1;

    private final Supplier<HistoryFile> file;
    private final Jobs jobs;
    private final Scrubber scrubber;
    private final ColdTier cold;
    private final int segmentBytes;

    OutlineMaker(Supplier<HistoryFile> file, Jobs jobs, Scrubber scrubber, ColdTier cold, int segmentBytes) {
        this.file = file;
        this.jobs = jobs;
        this.scrubber = scrubber;
        this.cold = cold;
        this.segmentBytes = segmentBytes;
    }

    /**
     * Makes the outline of the next segment. That frees nothing.
     *
     * @param reach the position that the segment must reach
     * @param upTo the end of a record, no earlier than that, up to which the history is sealed
     * @param then told whether it was made
     */
    public void addNext(long reach, long upTo, Evictable rule, Consumer<Boolean> then) {
        jobs.attempt(
                () -> {
                    long from = outlines().end();
                    byte[] records = from < reach ? file.get().recordsReaching(from, reach, upTo) : new byte[0];
                    boolean isDue = records.length > 0 && from + records.length <= rule.pinnedFrom();
                    if (isDue) {
                        put(outlines().make(thinForm(), segmentBytes, from, records, leaving(rule)));
                    }
                    return isDue;
                },
                then,
                damage -> report(damage, () -> then.accept(false)));
    }

    /**
     * Takes out of an outline what it no longer needs: records that a newer rule lets go, and keys that the index has. One of an earlier
     * release kept other records, so it is made again from its segment's, and stays as it is while those can't be had.
     */
    public void thin(long position, Evictable rule, Runnable then) {
        jobs.attempt(
                () -> {
                    Outline outline = outlines().at(position);
                    if (outline.form() != Outline.Form.OLD && mayThin(outline, rule)) {
                        thin(outline, rule);
                    }
                    return outline;
                },
                outline -> {
                    if (outline.form() == Outline.Form.OLD && mayThin(outline, rule)) {
                        remake(outline, thinForm(), LogPosition.EMPTY, () -> leaving(rule), then, _ -> then.run());
                    } else {
                        then.run();
                    }
                },
                damage -> report(damage, then));
    }

    /** The new file gets the checkpoint's entry for its stamp, so that must have passed the old one's. */
    private boolean mayThin(Outline outline, Evictable rule) {
        return outline.to() <= rule.pinnedFrom() && outlines().isBehindCheckpoint(outline);
    }

    private void thin(Outline outline, Evictable rule) {
        int bytes = outline.pages().stream().mapToInt(Outline.Page::length).sum();
        boolean dropsKeys = outline.form() != thinForm();
        if (!dropsKeys && bytes <= (outline.to() - outline.from()) / LEAST_THINNED_PART) {
            return;
        }
        List<Item> listed =
                itemsOf(outline).filter(item -> item.local() != null).toList();
        Predicate<Item> leaves = leaving(rule);
        Set<Long> leaving = positionsOf(listed.stream().map(Item::fork).filter(leaves));
        if (dropsKeys || leaving.size() > LEAST_LEAVING_SHARE * listed.size()) {
            put(outlines().thinned(outline, thinForm(), item -> leaving.contains(item.position())));
        }
    }

    /** Each file is stamped, since a copy of the folder may put it beside an earlier checkpoint. */
    private Outline put(byte[] made) {
        return outlines().put(outlines().stamped(made), false);
    }

    private Stream<Item> itemsOf(Outline outline) {
        return outlines().listingsOf(outline.from()).stream().flatMap(listing -> listing.items().stream());
    }

    private static Set<Long> positionsOf(Stream<Item> items) {
        return items.map(Item::position).collect(Collectors.toSet());
    }

    /**
     * Gives their keys back to the outlines of so many absent segments from a position on, so that an index can be built from them. Each is
     * fetched for that.
     *
     * @param then is run at the end, or after a failure
     */
    void restoreKeys(long position, int most, Runnable then) {
        if (most == 0 || position >= outlines().end()) {
            then.run();
            return;
        }
        jobs.attempt(
                () -> outlines().at(position),
                outline -> {
                    Runnable next = () -> restoreKeys(outline.to(), most - 1, then);
                    if (outline.form() != Outline.Form.BARE || file.get().firstAbsent(position) >= outline.to()) {
                        next.run();
                        return;
                    }
                    remake(outline, Outline.Form.KEYED, outline.asOf(), () -> unlistedIn(outline), next, why -> {
                        LOG.warn("an index can't be built without the history from byte {}: {}", position, why);
                        then.run();
                    });
                },
                damage -> report(damage, then));
    }

    private Predicate<Item> unlistedIn(Outline outline) {
        Set<Long> kept = positionsOf(itemsOf(outline));
        return item -> !kept.contains(item.position());
    }

    private void remake(
            Outline outline,
            Outline.Form form,
            LogPosition asOf,
            Supplier<Predicate<Item>> leaves,
            Runnable then,
            Consumer<String> onFailure) {
        cold.fetchWhole(
                outline,
                records -> jobs.attempt(
                        () -> {
                            byte[] made = outlines().make(form, segmentBytes, outline.from(), records, leaves.get());
                            return put(Outline.stamped(made, asOf));
                        },
                        _ -> then.run(),
                        damage -> report(damage, () -> onFailure.accept(String.valueOf(damage.getMessage())))),
                onFailure);
    }

    /**
     * A look-up that meets another key's absent record needs a fetch, and in a command that costs a repair. With all bits of the hash that
     * is never expected to happen. Tests make keys collide all the time, so there they stay.
     */
    private Outline.Form thinForm() {
        return file.get().index().hashing().bits() < Storage.KEY_HASH_BITS ? Outline.Form.KEYED : Outline.Form.BARE;
    }

    private Predicate<Item> leaving(Evictable rule) {
        KeyIndex index = file.get().index();
        return item -> rule.test(item, key -> index.hasOther(item, key, this::keyAt));
    }

    /** For a record that is indexed. It is empty if that has left the disk. */
    private String keyAt(long position) {
        HistoryFile history = file.get();
        if (history.isAbsent(position)) {
            Item listed = outlines().listingAt(position).itemAt(position);
            return listed == null ? "" : listed.key();
        }
        return history.recordAt(position, history.index().coveredUpTo()).key();
    }

    /** A rule reads the index too. */
    private void report(CorruptException damage, Runnable then) {
        if (damage.part() == CorruptException.Part.HISTORY) {
            scrubber.report(damage);
            then.run();
        } else {
            jobs.stopReplica(damage);
        }
    }

    private Outlines outlines() {
        return file.get().outlines();
    }
}
