package pay.tessaly.cluster.store;

import java.util.function.Consumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.CorruptException;

/** Where a replica's checkpoints get their images. */
@FunctionalInterface
public interface Images {
    /** @param then gets the image as of the entry that the log has applied now. It runs on the loop, while the history is as of that entry too */
    void take(Consumer<byte[]> then);

    /** @param lastBytes the size of an earlier image, or 0 */
    static byte[] encode(Encodable machine, int lastBytes) {
        Encoder image = new Encoder(lastBytes + lastBytes / 4);
        CorruptException.haltOnFailure("write its image", () -> machine.write(image));
        return image.toBytes();
    }
}
