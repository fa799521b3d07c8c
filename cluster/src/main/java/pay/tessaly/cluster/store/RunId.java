package pay.tessaly.cluster.store;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Says which {@linkplain IndexRun run} of an index is meant.
 *
 * @param from with {@code upTo}, the stretch of the history whose keys it has
 * @param bytes the length of its file
 */
public record RunId(long from, long upTo, long bytes) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.number(from).number(upTo).number(bytes);
    }

    public static RunId read(Decoder in) {
        return new RunId(in.number(), in.number(), in.number());
    }
}
