package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What a replica can prove of its committed log: where each term began, with checksums of its entries up to the first
 * that holds commands, and so the leader's time of day.
 *
 * <p>Two copies that ran apart differ here however much either has grown since, because a copy that starts on its own
 * elects a leader of its own. Each sample is a fact about committed entries, so any subset of them may be compared, and
 * replicas of one history never conflict.
 *
 * @param end the last entry that is known to be committed
 */
public record Lineage(List<Sample> samples, LogPosition end) implements Encodable {
    static final Lineage EMPTY = new Lineage(List.of(), LogPosition.EMPTY);

    private static final int MAX_SAMPLES = 1024;
    private static final int RECENT_SAMPLES = 6;
    private static final int NO_COMMANDS = 0;

    public record Sample(LogPosition position, int previousTerm, int checksum) {}

    /** With this entry committed. As a rule that is the same object, whose {@code end} lags: see {@link #endingAt}. */
    Lineage after(LogPosition previous, LogItem item) {
        LogPosition position = item.position();
        Sample last = samples.isEmpty() ? null : samples.getLast();
        boolean awaitsCommands = last != null && last.checksum == NO_COMMANDS && last.position.equals(previous);
        if ((position.term() == previous.term() && !awaitsCommands)
                || (last != null && last.position.index() >= position.index())) {
            return this;
        }
        CRC32C checksum = new CRC32C();
        if (!QuorumMark.isMark(item.batch())) {
            checksum.update(item.batch());
        }
        List<Sample> more = new ArrayList<>(newest(MAX_SAMPLES - 1));
        more.add(new Sample(position, previous.term(), (int) checksum.getValue()));
        return new Lineage(List.copyOf(more), position);
    }

    Lineage endingAt(LogPosition applied) {
        return new Lineage(samples, applied);
    }

    /** Small enough to send for every shard. Each side checks the other's recent samples against all of its own. */
    public Lineage recent() {
        return new Lineage(newest(RECENT_SAMPLES), end);
    }

    /** The last committed entry of each term that ended after this entry, in order. */
    public Stream<LogPosition> termEndsAfter(LogPosition entry) {
        return samples.stream()
                .filter(sample -> sample.previousTerm != sample.position.term())
                .map(sample -> new LogPosition(sample.previousTerm, sample.position.index() - 1))
                .filter(entry::isBefore);
    }

    private List<Sample> newest(int count) {
        return samples.subList(Math.max(0, samples.size() - count), samples.size());
    }

    /** Whether an entry that some replica knew to be committed is among these. One that a forced start gave up never is. */
    boolean includes(LogPosition entry) {
        return entry.index() <= end.index()
                && fitOneLog(end, entry)
                && samples.stream().allMatch(sample -> fitOneLog(sample.position, entry));
    }

    /** Whether no one log can have both histories. */
    public boolean conflictsWith(Lineage other) {
        List<LogPosition> theirs = other.positions();
        TreeMap<Long, LogPosition> byIndex = new TreeMap<>();
        theirs.forEach(their -> byIndex.put(their.index(), their));
        Map<LogPosition, Sample> byPosition = new HashMap<>();
        other.samples.forEach(their -> byPosition.put(their.position, their));
        // Their positions fit one log, so one that fits its two neighbours among them fits all.
        return positions().stream()
                        .anyMatch(own -> Stream.of(byIndex.floorEntry(own.index()), byIndex.ceilingEntry(own.index()))
                                .anyMatch(their -> their != null && !fitOneLog(own, their.getValue())))
                || samples.stream().anyMatch(own -> !own.equals(byPosition.getOrDefault(own.position, own)));
    }

    /** For two that may be cut to their {@link #recent} samples: these must overlap, or a fork could lie before them. */
    public boolean isProvedSameAs(Lineage other) {
        return equals(EMPTY)
                || other.equals(EMPTY)
                || (samples.stream().anyMatch(other.samples::contains) && !conflictsWith(other));
    }

    /** An index has one term, and terms never fall. */
    private static boolean fitOneLog(LogPosition one, LogPosition other) {
        int byTerm = Integer.compare(one.term(), other.term());
        return byTerm == 0 || byTerm == Long.compare(one.index(), other.index());
    }

    private List<LogPosition> positions() {
        List<LogPosition> all = new ArrayList<>(List.of(end));
        for (Sample sample : samples) {
            all.add(sample.position);
            all.add(new LogPosition(sample.previousTerm, sample.position.index() - 1));
        }
        return all;
    }

    @Override
    public void write(Encoder out) {
        out.list(
                samples,
                (sample, to) ->
                        sample.position.write(to.number(sample.previousTerm).fixed32(sample.checksum)));
        end.write(out);
    }

    public static Lineage read(Decoder in) {
        return new Lineage(in.list(Lineage::readSample), LogPosition.read(in));
    }

    private static Sample readSample(Decoder in) {
        int previousTerm = in.count();
        int checksum = in.fixed32();
        return new Sample(LogPosition.read(in), previousTerm, checksum);
    }
}
