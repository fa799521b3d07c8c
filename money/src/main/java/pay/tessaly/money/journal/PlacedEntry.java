package pay.tessaly.money.journal;

import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** An entry with its position in the shard's archive, which is part of its id. */
public record PlacedEntry(long position, PostedEntry posted) implements Encodable {
    public static PlacedEntry at(Archive archive, long position) {
        return new PlacedEntry(position, PostedEntry.read(archive.read(position).value()));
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
