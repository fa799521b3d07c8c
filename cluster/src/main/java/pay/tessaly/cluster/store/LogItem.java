package pay.tessaly.cluster.store;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** One Raft log entry: a batch of commands. A new leader's first is empty. */
public record LogItem(LogPosition position, byte[] batch) implements Encodable {
    @Override
    public void write(Encoder out) {
        position.write(out);
        out.bytes(batch);
    }

    public static LogItem read(Decoder in) {
        return new LogItem(LogPosition.read(in), in.bytes());
    }
}
