package pay.tessaly.cluster.archive.layout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;

/**
 * All that the archive has of the directory. The newest has every setting whose change was answered, and every shard that
 * has a base. A shard that it shows as filling may have no base yet, and is then empty.
 *
 * @param atMs the time of day at which it was written
 */
public record StoredPlacement(long atMs, Placement placement) implements Encodable {
    @Override
    public void write(Encoder out) {
        placement.write(FeatureLevel.V0_5.writeMark(out).number(atMs));
    }

    public static StoredPlacement read(Decoder in) {
        FeatureLevel.readMark(in);
        return new StoredPlacement(in.number(), Placement.read(in));
    }
}
