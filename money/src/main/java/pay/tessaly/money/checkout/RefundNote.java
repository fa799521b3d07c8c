package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Why a refund was asked for, and by whom.
 *
 * @param keyName empty for a refund of release 0.2, or one that a restore took from the gateway's record
 */
public record RefundNote(String reason, Metadata metadata, String keyName) implements Encodable {
    public static final RefundNote NONE = new RefundNote("", Metadata.NONE, "");

    /** It comes before the refund's phase, and is no phase's number. */
    private static final int FOLLOWS = 110;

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
            metadata.write(out.number(FOLLOWS).text(reason));
            out.text(keyName);
        }
    }

    static RefundNote read(Decoder in) {
        return in.skipIf(FOLLOWS) ? new RefundNote(in.text(), Metadata.read(in), in.text()) : NONE;
    }
}
