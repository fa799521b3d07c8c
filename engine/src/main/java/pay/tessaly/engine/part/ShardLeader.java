package pay.tessaly.engine.part;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.engine.trace.SpanContext;
import pay.tessaly.engine.trace.Traced;
import pay.tessaly.engine.trace.Tracer;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Permit;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.money.saga.Effect;

/**
 * One term as a shard's leader. It raises the shard's level to the cluster's, and hands each command and query to the duty
 * of the part whose tag it bears.
 *
 * <p>The duties run only at the floor or above, so only {@code apply} and the stored forms need to know of earlier levels.
 *
 * <p>A change of the shard's ids looks to them like an election. They end before its entry is proposed, and new ones start
 * when it is applied. So no command that was admitted for the old ids is applied after the entry, no read is answered for
 * them, and no gateway call is started for them. Callers wait for that one commit.
 */
public final class ShardLeader implements LeaderRole {
    private final int shard;
    private final ShardState state;
    private final Leader leader;
    private final Duties.Factory factory;
    private final FeatureLevel floor;
    private final Supplier<FeatureLevel> clusterLevel;
    private final BooleanSupplier isTiered;
    private final Answer sendAgain;
    private OldWork oldWork;
    private FeatureLevel proposed;

    private boolean beganAsStandby;
    private boolean startsAtMark;

    /** The last that began. Null below the floor. */
    private @Nullable Stint stint;

    /** Null unless that stint lasts. */
    private @Nullable Duties duties;

    public ShardLeader(
            int shard,
            ShardState state,
            Leader leader,
            Duties.Factory factory,
            FeatureLevel floor,
            Supplier<FeatureLevel> clusterLevel,
            BooleanSupplier isTiered) {
        this.isTiered = isTiered;
        this.shard = shard;
        this.state = state;
        this.leader = leader;
        this.factory = factory;
        this.floor = floor;
        this.clusterLevel = clusterLevel;
        sendAgain = new Answer.Moved(shard);
        proposed = state.level();
        oldWork = proposed.atLeast(floor) ? OldWork.NONE : factory.finishOldWork(leader);
        state.effects().setWanted(true);
        followCluster();
        startAtFloor();
    }

    /** Old work comes before the entry, since the next leader can tell only by the level that it is done. */
    private void followCluster() {
        state.history().setTiered(isTiered.getAsBoolean());
        if (oldWork.proceed() && !proposed.atLeast(clusterLevel.get())) {
            proposed = clusterLevel.get();
            leader.propose(proposed::writeMark);
        }
    }

    private void startAtFloor() {
        if (stint == null && state.level().atLeast(floor)) {
            oldWork.end();
            oldWork = OldWork.NONE;
            start(new Stint(leader, leader.firstEntry(), this::endDuties));
        }
    }

    private void start(Stint next) {
        beganAsStandby = leader.gate().isStandby();
        startsAtMark = false;
        stint = next;
        duties = factory.start(next);
    }

    /**
     * A promotion may begin a recovery, which duties look for only as they start. So they start again, at an entry that changes
     * nothing, and that follows all that the old ones have proposed.
     */
    private void followPromotion() {
        if (beganAsStandby && stint != null && duties != null && !leader.gate().isStandby()) {
            stint = stint.afterSplit(false);
            startsAtMark = true;
            leader.propose(proposed::writeMark);
        }
    }

    private void onMark() {
        if (startsAtMark && stint != null) {
            start(stint);
        } else {
            startAtFloor();
        }
    }

    private void endDuties() {
        Duties ending = duties;
        duties = null;
        if (ending != null) {
            ending.end();
        }
    }

    void carryOut(Effect effect) {
        switch (effect) {
            case Effect.OnSagas onSagas -> {
                if (duties != null) {
                    duties.sagas().carryOut(onSagas);
                }
            }
            case Effect.Upgraded() -> onMark();
            case Effect.IdsMoved(boolean tookOver) -> {
                if (stint != null) {
                    start(stint.afterSplit(tookOver));
                }
            }
        }
    }

    @Override
    public Decision admit(Decoder command) {
        followPromotion();
        List<SpanContext> parents = Traced.take(command);
        if (parents.isEmpty() || duties == null) {
            return decide(command);
        }
        Tracer tracer = duties.sagas().tracer();
        Decoder plain = command.fork();
        LongConsumer listener = arrivedUs -> tracer.commandCommitted(parents, arrivedUs);
        Decision decision = tracer.admit(parents, () -> decide(command));
        return switch (decision) {
            case Decision.CommitAsSent _ -> new Decision.CommitTimed(plain::copyRest, listener);
            case Decision.CommitInstead other -> new Decision.CommitTimed(other.command(), listener);
            default -> decision;
        };
    }

    private Decision decide(Decoder command) {
        if (Permit.isNext(command) && !exists(PartTag.PERMITS)) {
            return new Decision.AnswerNow(tooNew(PartTag.PERMITS.since()));
        }
        Decoder body = state.history().encloses() ? command.fork() : command;
        PartTag tag = PartTag.take(body);
        if (duties == null
                || duties.keepsCallersOut()
                || state.ownership().isFilling()
                || leader.continuity().isImminent()) {
            return new Decision.AnswerNow(notServing());
        }
        Answer loss = duties.sagas().lossAgainstCommand(tag, body);
        if (loss != null) {
            return new Decision.AnswerNow(loss);
        }
        state.history().startCommand();
        Decision decision = exists(tag) ? duties.of(tag).admit(body) : new Decision.AnswerNow(tooNew(tag.since()));
        return state.history().hasGathered() ? enclosing(decision, command) : decision;
    }

    private Decision enclosing(Decision decision, Decoder sent) {
        return switch (decision) {
            case Decision.CommitAsSent _ ->
                new Decision.CommitInstead(state.history().around(sent::copyRest));
            case Decision.CommitInstead other ->
                new Decision.CommitInstead(state.history().around(other.command()));
            default -> decision;
        };
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        followPromotion();
        boolean takesAnyPast = AnyPast.take(query);
        if (duties == null || duties.keepsCallersOut()) {
            reply.accept(notServing());
        } else if (Coverage.starts(query) && !Coverage.read(query).holdsAt(shard, state.ownership())) {
            reply.accept(Answer.unavailable("a shard is being split"));
        } else {
            PartTag tag = PartTag.take(query);
            // A connector's log is the feed by which doubts are settled, and it says itself how far it is whole.
            boolean isFeed = tag == PartTag.TRANSACTIONS;
            // A child that is filling shows nothing of its own.
            Answer loss = takesAnyPast || isFeed || state.ownership().isFilling()
                    ? null
                    : duties.sagas().lossAgainstQuery(tag, query);
            // Other shards get the feeds through this one, and need them to settle their own doubts.
            if (leader.continuity().isImminent() && tag != PartTag.RECONCILIATION && !isFeed) {
                reply.accept(sendAgain);
            } else if (loss != null) {
                reply.accept(loss);
            } else if (exists(tag)) {
                duties.of(tag).read(query, reply);
            } else {
                reply.accept(tooNew(tag.since()));
            }
        }
    }

    private boolean exists(PartTag tag) {
        return state.level().atLeast(tag.since());
    }

    /** The answer to a command or query that is newer than the shard. */
    public static Answer tooNew(FeatureLevel since) {
        return Answer.unavailable("this needs every node to run release " + since.release() + " or later");
    }

    /** A split takes one commit, and so does a new shard's rise to the floor. Their callers sit that out. */
    private Answer notServing() {
        return proposed.atLeast(floor)
                ? sendAgain
                : Answer.unavailable("the shard is being upgraded, for which the directory and the ledger must be up");
    }

    @Override
    public void committed(long waitedMs, long tookUs) {
        if (duties != null) {
            duties.sagas().committed(waitedMs, tookUs);
        }
    }

    /** What a child has copied is out of date until it takes over, so it has no other duty before that. */
    @Override
    public void tick() {
        followCluster();
        followPromotion();
        if (duties != null && state.ownership().isFilling()) {
            duties.of(PartTag.SPLITS).tick();
        } else if (duties != null) {
            duties.tick(state.level());
        }
    }

    @Override
    public void end() {
        state.effects().setWanted(false);
        oldWork.end();
        if (stint != null) {
            stint.end(leader.lastEntry());
        }
    }
}
