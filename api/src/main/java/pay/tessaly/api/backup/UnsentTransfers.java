package pay.tessaly.api.backup;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Decoder;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryQuery;

/**
 * The refunds and payouts that an operator asks to have failed, by their keys.
 *
 * @param waiting those that the gateway hasn't shown, and that are still open
 * @param failed those that have failed without reaching the gateway
 */
record UnsentTransfers(Set<String> waiting, Set<String> failed) {
    /** @param keys none for all that are unsent. If one is neither unsent nor failed, none is failed */
    static void fail(Exchange exchange, List<String> keys, Consumer<UnsentTransfers> then) {
        ask(exchange, keys, false, _ -> ask(exchange, keys, true, then));
    }

    private static void ask(Exchange exchange, List<String> keys, boolean fails, Consumer<UnsentTransfers> then) {
        var query = new Query.OfRecovery(new RecoveryQuery.FindUnsent(keys, fails));
        new AllShards(exchange).readEach(query, answers -> {
            var found = new UnsentTransfers(new HashSet<>(), new HashSet<>());
            for (Decoder answer : answers) {
                found.waiting.addAll(answer.list(Decoder::text));
                found.failed.addAll(answer.list(Decoder::text));
            }
            keys.forEach(found::require);
            then.accept(found);
        });
    }

    private void require(String key) {
        if (!waiting.contains(key) && !failed.contains(key)) {
            throw new Problem(
                    409,
                    "not_unsent",
                    key + " is no unsent refund or payout: it is unknown, has ended, or has gone to the gateway");
        }
    }
}
