package pay.tessaly.api;

import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.recovery.RestoredRelease;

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
        checkPayment(rules, isSame, ifUntraced -> {
            if (RecoveryStage.of(exchange.placement()).hasResumed()) {
                ifUntraced.run();
            }
            then.run();
        });
    }

    /**
     * The same, for a request that the gateway may show, although a restore has lost its record.
     *
     * @param then gets what must run before the request is made as a new one. That throws a refusal which had to wait
     */
    public void checkPayment(Runnable rules, Predicate<Decoder> isSame, Consumer<Runnable> then) {
        try {
            rules.run();
        } catch (Problem refusal) {
            Runnable refuse = () -> {
                throw refusal;
            };
            if (RestoredRelease.isEarlier(exchange.placement())) {
                then.accept(refuse);
                return;
            }
            Verdicts.find(
                    exchange,
                    shard,
                    query,
                    saved -> {
                        if (!isSame.test(saved)) {
                            throw refusal;
                        }
                        then.accept(() -> {});
                    },
                    refuse);
            return;
        }
        then.accept(() -> {});
    }
}
