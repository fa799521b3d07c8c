package pay.tessaly.engine.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * Answers the queries that look at every open saga. All that wait share one walk, which runs in slices and is followed by a rest. So many
 * readers cost little more than one.
 */
final class SagaSurveys {
    private static final int MAX_WAITING = 64;
    private static final int REST_PER_WALK = 4;
    private static final long MAX_REST_MS = 1000;

    /** One query's. A saga may change between its visit and the result. */
    interface Survey {
        /** Runs in the turn that lists the open sagas. */
        default void begin() {}

        void visit(Saga open);

        /** Takes a step of the survey's own after the visits, or returns false if it has none left. */
        default boolean goOn() {
            return false;
        }

        Reply result();
    }

    private record Asked(Survey survey, Consumer<Answer> reply) {}

    private final SagaStateMachine sagas;
    private final TakeOver takeOver;
    private final Slices slices;
    private final List<Asked> waiting = new ArrayList<>();
    private final List<Asked> walking = new ArrayList<>();
    private long restedMs = Long.MIN_VALUE;

    SagaSurveys(SagaStateMachine sagas, TakeOver takeOver, Slices slices) {
        this.sagas = sagas;
        this.takeOver = takeOver;
        this.slices = slices;
    }

    void add(Survey survey, Consumer<Answer> reply) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(new Asked(survey, reply));
            tick();
        } else {
            reply.accept(Answer.overloaded("too many lists of this shard's open payments are being read"));
        }
    }

    void tick() {
        long startMs = slices.loop().nowMs();
        if (waiting.isEmpty() || !walking.isEmpty() || startMs < restedMs || !takeOver.isDone()) {
            return;
        }
        walking.addAll(waiting);
        waiting.clear();
        walking.forEach(each -> each.survey.begin());
        slices.forEach(sagas.openKeys().iterator(), this::visit, () -> answer(startMs));
    }

    private void visit(String key) {
        Saga saga = sagas.find(key);
        if (saga != null && !saga.isFinal()) {
            walking.forEach(each -> each.survey.visit(saga));
        }
    }

    private void answer(long startMs) {
        slices.repeat(
                () -> !walking.isEmpty(),
                () -> {
                    if (!walking.getFirst().survey.goOn()) {
                        Asked asked = walking.removeFirst();
                        asked.reply.accept(Answer.ok(asked.survey.result()::writeReply));
                    }
                },
                () -> {
                    long nowMs = slices.loop().nowMs();
                    restedMs = nowMs + Math.min(MAX_REST_MS, REST_PER_WALK * (nowMs - startMs));
                });
    }

    void end() {
        waiting.addAll(walking);
        waiting.forEach(each -> each.reply.accept(new Answer.NotLeader(Shard.NO_REPLICA_ID)));
        waiting.clear();
        walking.clear();
    }
}
