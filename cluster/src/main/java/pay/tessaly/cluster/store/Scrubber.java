package pay.tessaly.cluster.store;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.CorruptException;

/**
 * Finds damage in a history, and writes a peer's records over it. Damage to records that nobody reads would otherwise go
 * unseen until their other copies had gone too. It is used on the replica's loop.
 */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final int STEP_BYTES = 256 << 10;

    /** While it is rewriting plain checksums. */
    private static final int REWRITE_STEP_BYTES = 2 << 20;

    private final Supplier<HistoryFile> file;
    private final Jobs jobs;
    private final DamageCounts counts;
    private final NavigableSet<Long> damaged = new TreeSet<>();
    private long checkedUpTo = HistoryFile.START;
    private @Nullable Runnable awaitingRepair;

    Scrubber(Supplier<HistoryFile> file, Jobs jobs, DamageCounts counts) {
        this.file = file;
        this.jobs = jobs;
        this.counts = counts;
    }

    /** A pass takes days in a long history, so a node that always began at its start might be restarted before it ever saw the end. */
    void startAnywhere(RandomGenerator random) {
        HistoryFile history = file.get();
        long position = random.nextLong(
                Math.max(history.segments().end(), history.outlines().end()));
        SegmentId drawn = history.segments().at(position);
        checkedUpTo = drawn != null ? drawn.from() : history.outlines().startUpTo(position);
    }

    /** Checks one more stretch of what is written. The task runs once that leaves no plain checksum. */
    void step(long upTo, Runnable onAllSalted) {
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
        if (damaged.add(damage.position())) {
            LOG.error("{}; that stretch will be fetched from a peer", damage.getMessage());
            counts.countFound(DamageCounts.Part.HISTORY);
        }
    }

    /** The task runs once no damage is known. */
    void awaitRepair(CorruptException damage, Runnable then) {
        report(damage);
        awaitingRepair = then;
    }

    /** Whether the replica can't go on until a repair. */
    public boolean isBlocking() {
        return awaitingRepair != null;
    }

    /** Where each damaged stretch starts. */
    public List<Long> damaged() {
        return List.copyOf(damaged);
    }

    /** @param records a peer's, from that position on */
    public void repair(long position, byte[] records, Runnable then) {
        boolean blocking = isBlocking();
        jobs.run(
                () -> overwrite(position, records, blocking),
                () -> noteRepaired(position, position + records.length, then));
    }

    void noteRepaired(long from, long to, Runnable then) {
        NavigableSet<Long> covered = damaged.subSet(from, true, to, false);
        covered.forEach(_ -> counts.countRepaired(DamageCounts.Part.HISTORY));
        covered.clear();
        then.run();
        Runnable waiting = awaitingRepair;
        if (waiting != null && damaged.isEmpty()) {
            awaitingRepair = null;
            waiting.run();
        }
    }

    private void overwrite(long position, byte[] records, boolean indexIsUnused) {
        HistoryFile history = file.get();
        if (indexIsUnused && new Decoder(history.read(position, HistoryFile.MAX_RECORD_BYTES)).checked() != null) {
            history.dropIndex("an index disagrees with the record at byte " + position);
        }
        history.write(position, records, records.length);
        history.sync();
    }
}
