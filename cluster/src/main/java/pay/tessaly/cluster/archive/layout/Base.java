package pay.tessaly.cluster.archive.layout;

import java.util.List;
import java.util.OptionalLong;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.LogPosition;

/**
 * A shard as of one entry. It is stored after the {@link Segment segments} below it. The last of a shard's bases in a
 * listing, with the log that its name points to, has all that has left the shard.
 *
 * @param lineage ends at the last entry that the image has
 * @param tail the history from the end of the segments below to where it ended at that entry
 * @param evictedUpTo how much of the history its leader had evicted, and so read back from two stores. Since V0_8
 */
public record Base(Lineage lineage, Pieces image, Segment tail, OptionalLong evictedUpTo) implements Encodable {
    /** @param log the shard's later entries are in this object and the ones after it. At least one of them is stored before the base */
    public record Name(int shard, long entry, LogObject.Name log) implements Encodable {
        public String in(Names.Epoch epoch) {
            return epoch.bases(shard)
                    + '/'
                    + String.join("-", Names.digits(entry), Names.digits(log.number()), Names.digits(log.run()));
        }

        @Override
        public void write(Encoder out) {
            out.number(shard).number(entry).number(log.run()).number(log.number());
        }

        public static Name read(Decoder in) {
            return new Name(in.count(), in.number(), new LogObject.Name(in.number(), in.number()));
        }

        /** Those in a listing of {@link Names.Epoch#bases}, oldest first. */
        public static List<Name> allIn(List<String> listing, int shard) {
            return Names.numbersIn(listing, 3).stream()
                    .map(numbers -> new Name(shard, numbers.get(0), new LogObject.Name(numbers.get(2), numbers.get(1))))
                    .toList();
        }
    }

    public LogPosition applied() {
        return lineage.end();
    }

    public long historyEnd() {
        return tail.to();
    }

    @Override
    public void write(Encoder out) {
        lineage.write((evictedUpTo.isPresent() ? FeatureLevel.V0_8 : FeatureLevel.V0_5).writeMark(out));
        image.write(out.number(image.size()));
        tail.write(out);
        evictedUpTo.ifPresent(out::number);
    }

    /** @throws MalformedException also if a later release wrote it */
    public static Base read(Decoder in) {
        boolean hasEvicted = FeatureLevel.readMark(in).atLeast(FeatureLevel.V0_8);
        return new Base(
                Lineage.read(in),
                Pieces.restOf(in.nested()),
                Segment.read(in),
                hasEvicted ? OptionalLong.of(in.number()) : OptionalLong.empty());
    }
}
