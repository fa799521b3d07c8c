package pay.tessaly.cluster.archive.layout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.store.LogItem;

/**
 * The entries that one node has applied as a leader since its last such object. Each shard's are in order, and have no
 * gap from one of its {@link Base bases} on, until that leader's term ends or it writes another base.
 */
public record LogObject(List<Entry> entries) implements Encodable {
    public record Entry(int shard, LogItem item) {}

    /**
     * @param run drawn at random by each node as it starts to upload
     * @param number counts up from 0. An object counts only if all before it are stored, from its base's on
     */
    public record Name(long run, long number) {
        public String in(Names.Epoch epoch) {
            return epoch.logs(run) + '/' + Names.digits(number);
        }

        public Name next() {
            return new Name(run, number + 1);
        }
    }

    @Override
    public void write(Encoder out) {
        FeatureLevel.V0_5.writeMark(out).list(entries, (entry, to) -> entry.item.write(to.number(entry.shard)));
    }

    public static LogObject read(Decoder in) {
        FeatureLevel.readMark(in);
        return new LogObject(in.list(from -> new Entry(from.count(), LogItem.read(from))));
    }
}
