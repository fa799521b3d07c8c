package pay.tessaly.api.payments;

import java.util.function.Predicate;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.saga.Verdict;

/**
 * Rules that differ from one release, or one year, to the next, such as which currencies are in use. A request that was
 * saved may be repeated for ever, so they refuse only one that wasn't.
 *
 * @param key of what the request would save
 */
record RulesForNew(Exchange exchange, Shard shard, String key) {
    /**
     * @param rules throws its refusal
     * @param isSame whether the saved record is this request's
     */
    void check(Runnable rules, Predicate<Decoder> isSame, Runnable then) {
        try {
            rules.run();
        } catch (Problem refusal) {
            exchange.reactor()
                    .router()
                    .read(
                            shard.id(),
                            new Query.Find(key, Query.Until.NOW, 0),
                            0,
                            answer -> exchange.run(() -> {
                                Decoder saved = Exchange.body(answer);
                                if (saved.choice(Verdict.ALL) != Verdict.OK || !isSame.test(saved)) {
                                    throw refusal;
                                }
                                then.run();
                            }));
            return;
        }
        then.run();
    }
}
