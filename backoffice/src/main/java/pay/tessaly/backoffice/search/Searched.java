package pay.tessaly.backoffice.search;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Follows {@link Hits}: the shard that gave them, and how far its splits had got, which says whose ids they cover.
 *
 * @param asOf the end of the history by which the places were given, or {@link SearchQuery#UNDATED} if the query was
 */
public record Searched(int shard, boolean isFilling, int lastChild, long asOf) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.number(shard).flag(isFilling).number(lastChild + 1);
        if (asOf != SearchQuery.UNDATED) {
            out.number(asOf);
        }
    }

    public boolean coversSameIdsAs(Searched other) {
        return shard == other.shard && isFilling == other.isFilling && lastChild == other.lastChild;
    }

    public static Searched read(Decoder in) {
        return new Searched(
                in.count(), in.flag(), in.count() - 1, in.remaining() == 0 ? SearchQuery.UNDATED : in.number());
    }
}
