package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.saga.Requester;

/**
 * Why a refund was asked for, and by whom.
 *
 * @param requester unknown for a refund of release 0.2, or one that a restore took from the gateway's record
 */
public record RefundNote(String reason, Metadata metadata, Requester requester) implements Encodable {
    public static final RefundNote NONE = new RefundNote("", Metadata.NONE, Requester.UNKNOWN);

    /** It comes before the refund's phase, and is no phase's number. */
    private static final int FOLLOWS = 110;

    private static final int ACTOR = 1;

    public RefundNote(String reason, Metadata metadata, String keyName) {
        this(reason, metadata, Requester.of(keyName, ""));
    }

    public String keyName() {
        return requester.key();
    }

    /** Whether the client said anything. The key's name is ours to add. */
    public boolean hasContent() {
        return !reason.isEmpty() || !metadata.isEmpty();
    }

    /** A retry may come with another key. A refund that has no note can't contradict one. */
    boolean agreesWith(RefundNote retry) {
        return equals(NONE) || retry.equals(NONE) || (reason.equals(retry.reason) && metadata.equals(retry.metadata));
    }

    /** Nothing is written for {@link #NONE}, which leaves the form of release 0.2. */
    @Override
    public void write(Encoder out) {
        if (!equals(NONE)) {
            TaggedFields.writeIfAny(out).text(ACTOR, requester.storedActor()).end();
            metadata.write(out.number(FOLLOWS).text(reason));
            out.text(requester.key());
        }
    }

    static RefundNote read(Decoder in) {
        String actor = TaggedFields.readIfAny(in, ACTOR).text(ACTOR);
        return in.skipIf(FOLLOWS) ? new RefundNote(in.text(), Metadata.read(in), Requester.of(in.text(), actor)) : NONE;
    }
}
