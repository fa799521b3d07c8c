package pay.tessaly.engine.leader;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Verdict;

/** Reads that wait for a saga to get somewhere. */
final class Watches {
    private static final int MAX_WATCHES = 50_000;

    private record Watch(String key, Predicate<Saga> until, long deadlineMs, Consumer<Answer> reply) {}

    private final Loop loop;
    private final Map<String, List<Watch>> byKey = new LinkedHashMap<>();
    private final SagaStateMachine sagas;

    private int count;

    Watches(Loop loop, SagaStateMachine sagas) {
        this.sagas = sagas;
        this.loop = loop;
    }

    void answer(Query.Find query, Consumer<Answer> reply) {
        if (query.until() == Query.Until.NOW) {

            reply.accept(Answer.ok(sagas.show(query.key())::writeReply));
            return;
        }
        await(query.key(), query.until(), query.holdMs(), reply);
    }

    void await(String key, Predicate<Saga> until, long holdMs, Consumer<Answer> reply) {
        Saga saga = sagas.find(key);
        if (saga == null || until.test(saga)) {
            reply.accept(Answer.ok((saga == null ? Verdict.NOT_FOUND : saga)::writeReply));
        } else if (count >= MAX_WATCHES) {
            reply.accept(Answer.overloaded("too many requests are waiting"));
        } else {
            count++;
            byKey.computeIfAbsent(key, _ -> new ArrayList<>(1))
                    .add(new Watch(key, until, loop.nowMs() + holdMs, reply));
        }
    }

    void changed(Saga saga) {
        List<Watch> watches = byKey.get(saga.key());
        if (watches != null && release(watches, watch -> watch.until.test(saga))) {
            byKey.remove(saga.key());
        }
    }

    void expire() {
        long nowMs = loop.nowMs();
        byKey.values().removeIf(watches -> release(watches, watch -> nowMs >= watch.deadlineMs));
    }

    /** Returns whether none is left. */
    private boolean release(List<Watch> watches, Predicate<Watch> due) {
        for (Iterator<Watch> each = watches.iterator(); each.hasNext(); ) {
            Watch watch = each.next();
            if (due.test(watch)) {
                each.remove();
                count--;
                watch.reply.accept(Answer.ok(requireNonNull(sagas.find(watch.key))::writeReply));
            }
        }
        return watches.isEmpty();
    }

    void end() {
        byKey.values()
                .forEach(watches ->
                        watches.forEach(watch -> watch.reply.accept(new Answer.NotLeader(Shard.NO_REPLICA_ID))));
        byKey.clear();
    }
}
