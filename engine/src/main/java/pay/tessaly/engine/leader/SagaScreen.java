package pay.tessaly.engine.leader;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.View;
import pay.tessaly.engine.gateway.Calls;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.part.ShardLeader;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Verdict;

/**
 * Says whether the shard's state and the cluster's settings allow a caller's command. It changes nothing. Whether there is
 * room for the command's work is for the leader's admission, which comes next.
 */
abstract class SagaScreen<C extends Command> {
    static final Answer RETIRED = Answer.ok(Verdict.GATEWAY_RETIRED::writeReply);

    final View view;
    final Calls calls;
    private final ShardContext context;
    private final SagaStateMachine sagas;

    SagaScreen(ShardContext context, SagaStateMachine sagas, Calls calls) {
        view = context.reactor().view();
        this.context = context;
        this.sagas = sagas;
        this.calls = calls;
    }

    /** The answer to a command that may not be committed now, or null. */
    final @Nullable Answer refusal(C command) {
        return sagas.level().atLeast(command.since()) ? refusalByRules(command) : ShardLeader.tooNew(command.since());
    }

    abstract @Nullable Answer refusalByRules(C command);

    final boolean isRetired(GatewayNumber gateway, String owner) {
        GatewayRoster roster = GatewayRoster.of(view.newest());
        return roster.isRetired(roster.placeOf(gateway, owner));
    }

    /** A restore that had the payment and not its gateway could never finish it. */
    final @Nullable Answer refusalIfUnarchived(int place) {
        boolean isKept = place < GatewayRoster.of(view.newest()).founded()
                || view.archivedSettings()
                        .keeps(
                                view.newest(),
                                stored -> place < GatewayRoster.of(stored).count());
        return isKept ? null : Answer.unavailable("the archive's store has yet to record this gateway");
    }

    /** A repeat always gets through. */
    final @Nullable Answer refusalIfPaused(String key) {
        Answer paused = pauseOf(key);
        return paused != null && sagas.find(key) == null ? paused : null;
    }

    final @Nullable Answer pauseOf(String key) {
        Intake kind = Intake.of(context.shard(), key);
        if (kind.awaitsStore(view.newest())) {
            return Answer.unavailable("new " + Json.name(kind) + " wait until the archive's store is back");
        }
        if (kind.awaitsOperator(view.newest())) {
            return Answer.unavailable("the cluster was restored, and new payouts wait for `tpay open-payouts`");
        }
        if (view.settings().isLeftBehind(context.reactor().loop().recentMs())) {
            return Answer.unavailable(
                    "this shard is cut off from most of the cluster, which may have paused new " + Json.name(kind));
        }
        return kind.isPaused(view.newest()) ? Answer.unavailable("new " + Json.name(kind) + " are paused") : null;
    }

    /** Whether payments that the gateway has shown get past the pause, and need no room. None can be sent meanwhile. */
    final boolean isReplaying() {
        return calls.isReplaying();
    }
}
