package pay.tessaly.api;

import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.money.saga.Verdict;

/** For a route that acts on a shard's verdict itself, where {@link Exchange#write} would answer with an error. */
public final class Verdicts {
    private Verdicts() {}

    public static Verdict of(Answer answer) {
        return Exchange.body(answer).choice(Verdict.ALL);
    }

    /** Like {@link Exchange#read}, but any verdict other than OK leads to {@code otherwise}. */
    public static void find(
            Exchange exchange, Shard shard, Encodable query, Consumer<Decoder> ifFound, Runnable otherwise) {
        exchange.ask(shard, query, answer -> {
            if (of(answer) == Verdict.OK) {
                ifFound.accept(Exchange.open(answer));
            } else {
                otherwise.run();
            }
        });
    }

    /** Like {@link Exchange#write}, but one verdict leads to {@code otherwise}. */
    public static void writeUnless(
            Verdict expected,
            Exchange exchange,
            Shard shard,
            Encodable command,
            Consumer<Decoder> then,
            Runnable otherwise) {
        exchange.commit(shard.id(), command, ok -> of(ok) != Verdict.OK, answer -> {
            if (of(answer) == expected) {
                otherwise.run();
            } else {
                then.accept(Exchange.open(answer));
            }
        });
    }
}
