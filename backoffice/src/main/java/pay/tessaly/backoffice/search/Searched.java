package pay.tessaly.backoffice.search;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Follows {@link Hits}: the shard that gave them, and how far its splits had got, which says whose ids they cover. */
public record Searched(int shard, boolean isFilling, int lastChild) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.number(shard).flag(isFilling).number(lastChild + 1);
    }

    public static Searched read(Decoder in) {
        return new Searched(in.count(), in.flag(), in.count() - 1);
    }
}
