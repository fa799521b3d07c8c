package pay.tessaly.api;

import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.money.saga.Verdict;

/**
 * Rules that differ from one release, or one year, to the next, such as which currencies are in use. A request that was
 * saved may be repeated for ever, so they refuse only one that wasn't.
 *
 * @param query finds what the request would save
 */
public record RulesForNew(Exchange exchange, Shard shard, Encodable query) {
    /**
     * @param rules throws its refusal
     * @param isSame whether the saved record is this request's
     */
    public void check(Runnable rules, Predicate<Decoder> isSame, Runnable then) {
        try {
            rules.run();
        } catch (Problem refusal) {
            exchange.reactor()
                    .router()
                    .read(
                            shard.id(),
                            query,
                            0,
                            answer -> exchange.run(() -> {
                                Decoder saved = Exchange.body(answer);
                                if (saved.choice(Verdict.ALL) != Verdict.OK || !isSame.test(saved)) {
                                    throw forEveryCopy(refusal);
                                }
                                then.run();
                            }));
            return;
        }
        then.run();
    }

    /** A caller takes a 422 for final, while a node of an earlier release may yet accept another copy. */
    private Problem forEveryCopy(Problem refusal) {
        return exchange.placement().featureLevel().atLeast(FeatureLevel.LATEST)
                ? refusal
                : Problem.unavailable(
                        refusal.getMessage() + ". Until the upgrade is over, an older node may still take it");
    }
}
