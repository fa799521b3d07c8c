package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.CorruptException;

/** Where a replica's checkpoints get their images. */
@FunctionalInterface
public interface Images {
    /** @param then gets the image as of the entry that the log has applied now. It runs on the loop, while the history is as of that entry too */
    void take(Consumer<Pieces> then);

    static Pieces of(Encodable machine) {
        List<Pieces> image = new ArrayList<>();
        CorruptException.haltOnFailure("write its image", () -> image.add(Pieces.of(machine)));
        return image.getFirst();
    }
}
