package pay.tessaly.api;

import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.money.part.Permit;
import pay.tessaly.money.saga.Verdict;

/**
 * Writes a change for which the caller need name no id or version. A copy that was held up on its way would look like a new
 * request, and undo whatever has followed. So all copies with one {@code Tpay-Request-Id} share a {@link Permit}.
 */
public final class SingleChange {
    private SingleChange() {}

    /** @param ifMadeBefore shows how things stand now */
    public static void write(Allowance allowance, Encodable command, Consumer<Decoder> then, Runnable ifMadeBefore) {
        write(allowance.exchange(), allowance.shard(), allowance.subject(), command, then, ifMadeBefore);
    }

    static void write(
            Exchange exchange,
            Shard shard,
            String subject,
            Encodable command,
            Consumer<Decoder> then,
            Runnable ifMadeBefore) {
        if (!RequestId.isGiven(exchange) || !exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8)) {
            exchange.write(shard, command, then);
            return;
        }
        var permit = new Permit(subject, Long.toHexString(RequestId.of(exchange, "permit")));
        Verdicts.writeUnless(Verdict.PERMIT_SPENT, exchange, shard, permit.on(command), then, ifMadeBefore);
    }
}
