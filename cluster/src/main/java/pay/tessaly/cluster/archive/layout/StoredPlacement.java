package pay.tessaly.cluster.archive.layout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.LogPosition;

/**
 * All that the archive has of the directory. The newest has every setting whose change was answered, and every shard that
 * has a base. A shard that it shows as filling may have no base yet, and is then empty.
 *
 * @param atMs the time of day at which it was written
 * @param applied the directory's entry that it is as of
 */
public record StoredPlacement(long atMs, LogPosition applied, Placement placement) implements Encodable {
    @Override
    public void write(Encoder out) {
        applied.write(FeatureLevel.V0_5.writeMark(out).number(atMs));
        placement.write(out);
    }

    public static StoredPlacement read(Decoder in) {
        FeatureLevel.readMark(in);
        return new StoredPlacement(in.number(), LogPosition.read(in), Placement.read(in));
    }
}
