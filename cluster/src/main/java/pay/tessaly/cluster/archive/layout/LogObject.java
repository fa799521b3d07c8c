package pay.tessaly.cluster.archive.layout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;

/**
 * The entries that one node has applied as a leader since its last such object. Each shard's are in order, and have no
 * gap from one of its {@link Base bases} on, until that leader's term ends or it writes another base.
 *
 * @param atMs the time of day at which it was made
 * @param stored the run's objects with lower numbers were all stored when this one was made. So if one is missing, it was lost
 * @param placement the version of the last placement that the run had stored by then, or 0
 * @param counted for each shard that the run has led, the last entry that was stored by then
 * @param hasHead whether the run stored a head before its first object. Release 0.5 did not, and stops reading before this
 */
public record LogObject(
        long atMs, long stored, long placement, List<Counted> counted, List<Entry> entries, boolean hasHead)
        implements Encodable {
    /** How many objects share a folder, so that a run's last one is found by two short listings. */
    public static final int PAGE_OBJECTS = 1000;

    public record Counted(int shard, LogPosition entry) {}

    public record Entry(int shard, LogItem item) {}

    /**
     * @param run drawn at random by each node as it starts to upload
     * @param number counts up from 0. An object counts only if all before it are stored, from its base's on
     */
    public record Name(long run, long number) {
        public String in(Names.Epoch epoch) {
            return epoch.page(run, number / PAGE_OBJECTS) + '/' + Names.digits(number);
        }

        public Name next() {
            return new Name(run, number + 1);
        }
    }

    @Override
    public void write(Encoder out) {
        FeatureLevel.V0_5
                .writeMark(out)
                .number(atMs)
                .number(stored)
                .number(placement)
                .list(counted, (each, to) -> each.entry.write(to.number(each.shard)))
                .list(entries, (entry, to) -> entry.item.write(to.number(entry.shard)))
                .flag(hasHead);
    }

    public static LogObject read(Decoder in) {
        FeatureLevel.readMark(in);
        return new LogObject(
                in.number(),
                in.number(),
                in.number(),
                in.list(from -> new Counted(from.count(), LogPosition.read(from))),
                in.list(from -> new Entry(from.count(), LogItem.read(from))),
                in.remaining() > 0 && in.flag());
    }
}
