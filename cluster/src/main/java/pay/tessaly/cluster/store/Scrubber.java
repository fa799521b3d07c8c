package pay.tessaly.cluster.store;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.CorruptException;

/**
 * Finds damage in a history, its outlines and its index, and writes a peer's records over damaged ones. Damage to what nobody reads
 * would otherwise go unseen until the other copies had gone too. It is used on the replica's loop.
 */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    static final int STEP_BYTES = 256 << 10;

    /** While it is rewriting plain checksums. */
    private static final int REWRITE_STEP_BYTES = 2 << 20;

    /** The damage that keeps the replica from going on. */
    private record Awaited(long position, Runnable then) {}

    private final Supplier<HistoryFile> file;
    private final Jobs jobs;
    private final DamageCounts counts;
    private final NavigableSet<Long> damaged = new TreeSet<>();
    private long checkedUpTo = HistoryFile.START;
    private long indexCheckedUpTo;

    /** The history's files have had all records before this. */
    private long writtenEnd = HistoryFile.START;

    private @Nullable Awaited awaited;

    Scrubber(Supplier<HistoryFile> file, Jobs jobs, DamageCounts counts) {
        this.file = file;
        this.jobs = jobs;
        this.counts = counts;
    }

    /**
     * A pass takes days in a long history, so it starts anywhere: a node that always began at its start might be restarted before it ever
     * saw the end. Lost segments are looked for at once, so that the replica never passes for whole without them.
     */
    void start(long end, RandomGenerator random) {
        writtenEnd = end;
        HistoryFile history = file.get();
        jobs.get(() -> damageFrom(HistoryFile.START, end), found -> found.ifPresent(this::report));
        long position = random.nextLong(
                Math.max(history.segments().end(), history.outlines().end()));
        SegmentId drawn = history.segments().at(position);
        checkedUpTo = drawn != null ? drawn.from() : history.outlines().startUpTo(position);
        indexCheckedUpTo = position % (history.index().bytes() + 1);
    }

    /** Tries the record at a position, and the first after it that no segment or outline has. A lost segment leaves a hole there. */
    private Optional<CorruptException> damageFrom(long position, long end) {
        HistoryFile history = file.get();
        return history.damageAt(position, end).or(() -> history.damageAt(history.nextUnsealed(position), end));
    }

    /** Checks one more stretch of what is written, and of the index, whose damage stops the replica. The task runs once that leaves no plain checksum. */
    void step(long upTo, Runnable onAllSalted) {
        writtenEnd = upTo;
        long indexFrom = indexCheckedUpTo;
        jobs.get(() -> file.get().index().check(indexFrom, STEP_BYTES), next -> indexCheckedUpTo = next);
        HistoryChecksums.Plain plain = file.get().plain();
        long from = checkedUpTo;
        if (!plain.equals(HistoryChecksums.Plain.ALL) && plain.from() < Math.min(upTo, plain.upTo())) {
            jobs.attempt(
                    () -> addSalts(upTo),
                    done -> {
                        if (done) {
                            onAllSalted.run();
                        }
                    },
                    this::report);
        } else if (from < upTo) {
            jobs.attempt(
                    () -> check(from, upTo), end -> checkedUpTo = end < upTo ? end : HistoryFile.START, this::report);
        }
    }

    /** Returns how far it has got. */
    private long check(long from, long upTo) {
        long end = from;
        do {
            end = checkWithinOutline(end, upTo);
        } while (end < Math.min(upTo, file.get().outlines().end()) && end - from < STEP_BYTES / 2);
        return end;
    }

    private long checkWithinOutline(long from, long upTo) {
        HistoryFile history = file.get();
        long limit = upTo;
        if (from < history.outlines().end()) {
            var _ = history.outlines().fileAt(from);
            limit = Math.min(upTo, history.outlines().at(from).to());
        }
        if (history.isAbsent(from)) {
            return limit;
        }
        long end = from + history.records(from, limit, STEP_BYTES).length;
        for (SegmentId sealed = history.segments().at(from);
                sealed != null && sealed.to() <= end;
                sealed = history.segments().at(sealed.to())) {
            history.freeIfLeft(sealed);
        }
        return end;
    }

    private boolean addSalts(long upTo) {
        HistoryFile history = file.get();
        HistoryChecksums.Plain plain = history.plain();
        long unsealed = history.nextUnsealed(plain.from());
        if (plain.from() < unsealed) {
            history.setPlain(new HistoryChecksums.Plain(unsealed, plain.upTo()));
        } else if (plain.from() < Math.min(upTo, plain.upTo())) {
            byte[] records = history.records(plain.from(), upTo, REWRITE_STEP_BYTES);
            history.write(plain.from(), records, records.length);
            history.sync();
            history.setPlain(new HistoryChecksums.Plain(plain.from() + records.length, plain.upTo()));
        }
        return history.plain().isEmpty();
    }

    void report(CorruptException damage) {
        if (note(damage.position())) {
            LOG.error("{}; that stretch will be fetched from a peer", damage.getMessage());
            searchOn(damage);
        }
    }

    private boolean note(long position) {
        boolean isNew = damaged.add(position);
        if (isNew) {
            counts.countFound(DamageCounts.Part.HISTORY);
        }
        return isNew;
    }

    /** A peer sends nothing for a position inside a record. That is then repaired from where its stretch starts. */
    private void searchOn(CorruptException damage) {
        long position = damage.position();
        if (damage.searchedFrom() == 0 || !damaged.contains(position)) {
            return;
        }
        jobs.attempt(
                () -> {
                    file.get().searchBack(position, damage.searchedFrom(), Long.MAX_VALUE);
                    return true;
                },
                _ -> forget(position, position + 1, () -> {}),
                found -> {
                    report(found);
                    searchOn(found);
                });
    }

    /**
     * The task runs once this damage is repaired.
     *
     * @param end of the history
     */
    void awaitRepair(CorruptException damage, long end, Runnable then) {
        writtenEnd = end;
        report(damage);
        awaited = new Awaited(damage.position(), then);
    }

    /** Whether the replica can't go on until a repair. */
    public boolean isBlocking() {
        return awaited != null;
    }

    /** Where each damaged stretch starts. */
    public List<Long> damaged() {
        return List.copyOf(damaged);
    }

    long writtenEnd() {
        return writtenEnd;
    }

    boolean knowsDamageBefore(long position) {
        return damaged.lower(position) != null;
    }

    /** @param records a peer's, from that position on */
    public void repair(long position, byte[] records, Runnable then) {
        boolean isAwaited = awaited != null && awaited.position == position;
        jobs.run(
                () -> overwrite(position, records, isAwaited),
                () -> noteRepaired(position, position + records.length, then));
    }

    /** If the damage goes on, the rest is noted in the same step, so the replica never passes for whole in between. */
    void noteRepaired(long from, long to, Runnable then) {
        long end = writtenEnd;
        jobs.get(() -> damageFrom(to, end), rest -> {
            rest.ifPresent(damage -> note(damage.position()));
            forget(from, to, then);
        });
    }

    private void forget(long from, long to, Runnable then) {
        NavigableSet<Long> covered = damaged.subSet(from, true, to, false);
        covered.forEach(_ -> counts.countRepaired(DamageCounts.Part.HISTORY));
        covered.clear();
        then.run();
        Awaited waiting = awaited;
        if (waiting != null && !damaged.contains(waiting.position)) {
            awaited = null;
            waiting.then.run();
        }
    }

    /** An absent segment is fetched a page at a time, so the first of these records may be here already through no fault of the index. */
    private void overwrite(long position, byte[] records, boolean hasStoppedReplica) {
        HistoryFile history = file.get();
        if (hasStoppedReplica
                && !history.isAbsent(position)
                && new Decoder(history.read(position, HistoryFile.MAX_RECORD_BYTES)).checked() != null) {
            history.dropIndex("an index disagrees with the record at byte " + position);
        }
        history.write(position, records, records.length);
        history.sync();
    }
}
