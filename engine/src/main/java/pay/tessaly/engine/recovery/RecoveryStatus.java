package pay.tessaly.engine.recovery;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.OperationRef;

/**
 * How one shard's recovery stands.
 *
 * @param sincePromotionMs at least this long has passed since the promotion
 * @param unsent how many open refunds and payouts the gateway hasn't shown
 * @param listed a page of those, in the order of their keys
 * @param lookingUp how many payments wait for their record at the gateway to be read
 * @param isRereading whether payouts wait for {@link OldOperations} or {@link LostTransfers}
 */
public record RecoveryStatus(long sincePromotionMs, int unsent, List<Unsent> listed, int lookingUp, boolean isRereading)
        implements Encodable {
    public static final int MAX_LISTED = 100;
    static final RecoveryStatus OVER = new RecoveryStatus(Long.MAX_VALUE, 0, List.of(), 0, false);

    /** The lost cluster's last request can run until this long after it has stopped. */
    private static final long IN_FLIGHT_MS = 35_000;

    public record Unsent(OperationRef ref, String currency, long amount) {
        public String key() {
            return HeldCalls.keyOf(ref);
        }
    }

    /** Whether reconciliation, with this lag, has judged the rows of all that the lost cluster asked for. */
    public static boolean hasJudgedAll(long feedLagMs, long sincePromotionMs) {
        return feedLagMs < sincePromotionMs - IN_FLIGHT_MS;
    }

    @Override
    public void write(Encoder out) {
        out.number(sincePromotionMs).number(unsent).list(listed, (each, to) -> {
            each.ref.write(to);
            to.text(each.currency).number(each.amount);
        });
        out.number(lookingUp);
        if (isRereading) {
            out.flag(true);
        }
    }

    /** Only from a node at V0_4. */
    public static RecoveryStatus read(Decoder in) {
        return new RecoveryStatus(
                in.number(),
                in.count(),
                in.list(from -> new Unsent(OperationRef.read(from), from.text(), from.number())),
                in.count(),
                in.remaining() > 0 && in.flag());
    }
}
