package pay.tessaly.money.finance;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.TaggedFields;

/**
 * Stops new payouts until it is released. Each hold has an id and is released for good, so a command that arrives late
 * can neither lift a newer hold nor bring back an old one.
 *
 * @param keyName of the key that placed it
 * @param release null while it is active
 */
public record Hold(
        String seller,
        String id,
        String reason,
        String keyName,
        long createdAtMs,
        @Nullable Release release) implements Encodable {
    public static final String ALL_SELLERS = "";

    private static final int RELEASED_BY = 1;
    private static final int RELEASED_AT = 2;

    public record Release(String keyName, long atMs) {
        /** Below V0_5 a shard saves neither. */
        public static final Release UNRECORDED = new Release("", 0);
    }

    Hold with(Release end) {
        return new Hold(seller, id, reason, keyName, createdAtMs, end);
    }

    public boolean released() {
        return release != null;
    }

    FeatureLevel since() {
        return release == null || release.equals(Release.UNRECORDED) ? FeatureLevel.V0_2 : FeatureLevel.V0_5;
    }

    @Override
    public void write(Encoder out) {
        if (release != null) {
            TaggedFields.writeIfAny(out)
                    .text(RELEASED_BY, release.keyName)
                    .number(RELEASED_AT, release.atMs)
                    .end();
        }
        out.text(seller).text(id).text(reason).text(keyName).number(createdAtMs).flag(released());
    }

    public static Hold read(Decoder in) {
        TaggedFields fields = TaggedFields.readIfAny(in, RELEASED_AT);
        return new Hold(
                in.text(),
                in.text(),
                in.text(),
                in.text(),
                in.number(),
                in.flag() ? new Release(fields.text(RELEASED_BY), fields.number(RELEASED_AT)) : null);
    }
}
