package pay.tessaly.engine.leader;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.LeaderTime;
import pay.tessaly.money.saga.Reply;

/**
 * A ledger leader's part in keeping two payouts off the same money. It admits a payout only while that has its place in the
 * {@link PayoutQueue}, and tells the shard's funds only once all that it had admitted is applied. So whoever asks the queue and then
 * the shards sees each earlier payout in one or the other.
 */
final class FundsDesk {
    private static final long POLL_MS = 2;
    private static final Answer BUSY = Answer.unavailable("a ledger shard has yet to commit its payouts");

    private final Loop loop;
    private final Leader leader;
    private final Function<FinanceQuery, Reply> finance;
    private final PayoutQueue queue;

    FundsDesk(Loop loop, Leader leader, Function<FinanceQuery, Reply> finance) {
        this.loop = loop;
        this.leader = leader;
        this.finance = finance;
        queue = new PayoutQueue(loop.nowMs());
    }

    Reply answer(FinanceQuery asked) {
        if (asked.subject() == FinanceQuery.Subject.QUEUE) {
            return queue.answer(asked, loop.nowMs());
        }
        return asked.subject() == FinanceQuery.Subject.LEADER_TIME ? Reply.of(now()) : finance.apply(asked);
    }

    @Nullable
    Answer refusalIfPast(@Nullable LeaderTime staleAt) {
        return staleAt == null || now().isBefore(staleAt)
                ? null
                : Answer.unavailable("this payout was held up after it had read what each gateway has");
    }

    private LeaderTime now() {
        return new LeaderTime(leader.firstEntry(), loop.nowMs());
    }

    /** Any other read may overtake a command that is still being committed. */
    void readOnceApplied(Runnable read, Consumer<Answer> reply) {
        long askedMs = loop.nowMs();
        leader.later(1, () -> poll(askedMs, read, reply));
    }

    private void poll(long askedMs, Runnable read, Consumer<Answer> reply) {
        long waitedMs = loop.nowMs() - askedMs;
        if (leader.backlogMs() < waitedMs) {
            try {
                read.run();
            } catch (Evicted _) {
                reply.accept(BUSY);
            }
        } else if (waitedMs < FinanceQuery.PLACE_KEPT_MS) {
            leader.later(POLL_MS + waitedMs / 4, () -> poll(askedMs, read, reply));
        } else {
            reply.accept(BUSY);
        }
    }
}
