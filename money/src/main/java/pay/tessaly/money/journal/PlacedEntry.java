package pay.tessaly.money.journal;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;

/** An entry with its position in the shard's history, which is part of its id. */
public record PlacedEntry(long position, PostedEntry posted) implements Encodable {
    public static PlacedEntry at(ShardHistory history, long position) {
        return new PlacedEntry(
                position, EntryRecord.read(history.read(position), sale -> EntryRecord.read(history.read(sale))));
    }

    public Entry entry() {
        return posted.entry();
    }

    @Override
    public void write(Encoder out) {
        posted.write(out.number(position));
    }

    public static PlacedEntry read(Decoder in) {
        return new PlacedEntry(in.number(), PostedEntry.read(in));
    }
}
