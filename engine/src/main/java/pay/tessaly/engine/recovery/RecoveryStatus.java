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
 * @param examples the first of those
 */
public record RecoveryStatus(long sincePromotionMs, int unsent, List<Unsent> examples) implements Encodable {
    static final RecoveryStatus OVER = new RecoveryStatus(Long.MAX_VALUE, 0, List.of());

    public record Unsent(OperationRef ref, String currency, long amount) {}

    /** Whether a search that starts now shows all that the lost cluster asked for. */
    public boolean absenceIsProof() {
        return sincePromotionMs >= Searches.PROOF_AFTER_MS;
    }

    @Override
    public void write(Encoder out) {
        out.number(sincePromotionMs).number(unsent).list(examples, (each, to) -> {
            each.ref.write(to);
            to.text(each.currency).number(each.amount);
        });
    }

    public static RecoveryStatus read(Decoder in) {
        return new RecoveryStatus(
                in.number(),
                in.count(),
                in.list(from -> new Unsent(OperationRef.read(from), from.text(), from.number())));
    }
}
