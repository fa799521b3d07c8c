package pay.tessaly.engine.backup;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Placement;

/** What a backup consists of. */
public record Manifest(long takenAtMs, Placement placement, List<Part> parts) implements Encodable {
    /** @param cut the id under which the shard's leader keeps the image */
    public record Part(int shard, long cut, BackupBarrier.Taken taken) {}

    @Override
    public void write(Encoder out) {
        placement.write(out.number(takenAtMs));
        out.list(parts, (part, to) -> part.taken.write(to.number(part.shard).number(part.cut)));
    }

    public static Manifest read(Decoder in) {
        return new Manifest(
                in.number(),
                Placement.read(in),
                in.list(from -> new Part(from.count(), from.number(), BackupBarrier.Taken.read(from))));
    }
}
