package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.TaggedFields;

/** What a saga is told beside its terms: the gateway to use, and who asked. Its tags are the first of any block that has it. */
public record Origin(GatewayNumber gateway, Requester requester) {
    public static final Origin UNKNOWN = new Origin(GatewayNumber.BY_HASH, Requester.UNKNOWN);

    private static final int GATEWAY = 1;
    private static final int KEY = 2;
    private static final int ACTOR = 3;
    public static final int LAST_TAG = ACTOR;

    public static Origin by(String key) {
        return by(Requester.of(key, ""));
    }

    public static Origin by(Requester requester) {
        return new Origin(GatewayNumber.BY_HASH, requester);
    }

    public boolean isUnknown() {
        return !gateway.isRecorded()
                && requester.key().isEmpty()
                && requester.storedActor().isEmpty();
    }

    /** What a cluster may send, or a shard may keep, at this level. */
    public Origin readableAt(FeatureLevel level) {
        return level.atLeast(FeatureLevel.V0_5) ? this : UNKNOWN;
    }

    public Origin at(GatewayNumber other) {
        return other.number() == gateway.number() ? this : new Origin(other, requester);
    }

    public TaggedFields.Writer write(TaggedFields.Writer fields) {
        return fields.number(GATEWAY, gateway.number())
                .text(KEY, requester.key())
                .text(ACTOR, requester.storedActor());
    }

    public static Origin read(TaggedFields fields) {
        return fields.isEmpty()
                ? UNKNOWN
                : new Origin(
                        GatewayNumber.of(fields.count(GATEWAY)), Requester.of(fields.text(KEY), fields.text(ACTOR)));
    }

    /** For a released form that has no other tagged fields. It goes before an id, a currency or an enum's constant, which can't look like it. */
    public Encoder writeIfKnown(Encoder out) {
        return isUnknown() ? out : write(TaggedFields.writeIfAny(out)).end();
    }

    public static Origin readIfKnown(Decoder in) {
        return read(TaggedFields.readIfAny(in, LAST_TAG));
    }
}
