package pay.tessaly.engine.leader;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.saga.Reply;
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

    private final UnarchivedChanges unarchived;
    private int count;

    Watches(Loop loop, SagaStateMachine sagas, Gate gate) {
        unarchived = new UnarchivedChanges(gate);
        this.sagas = sagas;
        this.loop = loop;
    }

    void answer(Query.Find query, Consumer<Answer> reply) {
        if (query.until() == Query.Until.NOW) {

            show(query.key(), sagas.show(query.key()), reply);
            return;
        }
        await(query.key(), query.until(), query.holdMs(), reply);
    }

    void await(String key, Predicate<Saga> until, long holdMs, Consumer<Answer> reply) {
        Saga saga = sagas.find(key);
        if (saga == null || until.test(saga)) {
            show(key, saga == null ? Verdict.NOT_FOUND : sagas.shown(saga), reply);
        } else if (count >= MAX_WATCHES) {
            reply.accept(Answer.overloaded("too many requests are waiting"));
        } else {
            count++;
            byKey.computeIfAbsent(key, _ -> new ArrayList<>(1))
                    .add(new Watch(key, until, loop.nowMs() + holdMs, reply));
        }
    }

    private void show(String key, Reply saga, Consumer<Answer> reply) {
        Gate.answer(reply, Answer.ok(saga::writeReply), unarchived.lastEntryOf(key));
    }

    void changed(Saga saga) {
        unarchived.add(saga);
        List<Watch> watches = count == 0 ? null : byKey.get(saga.key());
        if (watches != null && release(watches, watch -> watch.until.test(saga))) {
            byKey.remove(saga.key());
        }
    }

    void restated(String key) {
        unarchived.addRestated(key);
    }

    void expire() {
        long nowMs = loop.nowMs();
        byKey.values().removeIf(watches -> release(watches, watch -> nowMs >= watch.deadlineMs));
    }

    /** Returns whether none is left. Thousands may wait for one saga, so it is looked up once for all. */
    private boolean release(List<Watch> watches, Predicate<Watch> due) {
        List<Watch> released = new ArrayList<>();
        watches.removeIf(watch -> due.test(watch) && released.add(watch));
        if (!released.isEmpty()) {
            count -= released.size();
            String key = released.getFirst().key;
            Reply saga = sagas.shown(requireNonNull(sagas.find(key)));
            released.forEach(watch -> show(key, saga, watch.reply));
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
