package pay.tessaly.money.checkout;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Stored;

/**
 * An operation that the gateway has made for a checkout, and that none of the checkout's records names: a hold that it never
 * used, what undid that, or a declined attempt that another has replaced. It is stored only so that a search finds it. Since V0_6.
 */
public record SpareOperation(String checkout, String operation) implements Encodable {
    /** Whether the checkout or one of its refunds names the outcome's operation. */
    public static boolean isOwn(Outcome told, Checkout checkout, Orchestrator shard) {
        OperationRef ref = told.ref();
        Step step = ref.kind() == OperationRef.Kind.REFUND
                        && shard.find(Saga.key(ref.owner(), ref.part())) instanceof Refund refund
                ? refund.step()
                : checkout.steps().find(ref.kind(), checkout.steps().chargeOf(ref.part()));
        Challenge challenge = checkout.challenge();
        return checkout.steps.declinedAttempts().stream()
                        .anyMatch(each -> each.operation().equals(told.operation()))
                || (step != null && step.operation().equals(told.operation()))
                || (challenge != null && challenge.operation().equals(told.operation()));
    }

    /** A declined void or reversal is made again, and its step then forgets the operation. */
    static void keepIfReplaced(Outcome settled, ShardHistory history, FeatureLevel level) {
        OperationRef.Kind kind = settled.ref().kind();
        if (settled.result() == Outcome.Result.DECLINED
                && (kind == OperationRef.Kind.VOID || kind == OperationRef.Kind.REVERSAL)
                && !settled.operation().isEmpty()
                && level.atLeast(FeatureLevel.V0_7)) {
            new SpareOperation(settled.ref().owner(), settled.operation()).keepIn(history);
        }
    }

    void keepIn(ShardHistory history) {
        if (history.find(key()) == null) {
            history.append(Stored.SPARE_OPERATION, key(), this);
        }
    }

    /** An operation's id may be too long for a key. */
    private String key() {
        return checkout + "#?spare:" + UUID.nameUUIDFromBytes(operation.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void write(Encoder out) {
        out.text(checkout).text(operation);
    }

    public static SpareOperation read(Decoder in) {
        return new SpareOperation(in.text(), in.text());
    }
}
