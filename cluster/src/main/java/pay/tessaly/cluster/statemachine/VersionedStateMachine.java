package pay.tessaly.cluster.statemachine;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.route.Answer;

/**
 * Gives a shard a feature level of its own, which follows the cluster's by an entry in its log. So every replica, and
 * every replay, changes its rules between the same two commands. The level is the first thing in the image.
 *
 * <p>A shard below the floor serves nobody, and its own role starts only once it has risen. So only {@code apply} and the
 * stored forms need to know of earlier levels.
 */
public final class VersionedStateMachine implements StateMachine {
    private final StateMachine stateMachine;
    private final Supplier<FeatureLevel> clusterLevel;
    private final FeatureLevel floor;
    private final Answer sendAgain;
    private FeatureLevel level = FeatureLevel.V0_2;
    private @Nullable Upgrading role;

    public VersionedStateMachine(
            StateMachine stateMachine, int shard, FeatureLevel floor, Supplier<FeatureLevel> clusterLevel) {
        this.floor = floor;
        sendAgain = new Answer.Moved(shard);
        this.stateMachine = stateMachine;
        this.clusterLevel = clusterLevel;
    }

    public StateMachine inner() {
        return stateMachine;
    }

    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        FeatureLevel marked = FeatureLevel.readMark(command);
        if (marked == FeatureLevel.V0_2) {
            stateMachine.apply(command, timeMs, result);
        } else {
            upgrade(marked);
            if (role != null) {
                role.startAtFloor();
            }
        }
    }

    @Override
    public void upgrade(FeatureLevel next) {
        if (!level.atLeast(next)) {
            level = next;
            stateMachine.upgrade(next);
        }
    }

    @Override
    public void write(Encoder out) {
        stateMachine.write(level.writeMark(out));
    }

    @Override
    public void load(Decoder image) {
        upgrade(FeatureLevel.readMark(image));
        stateMachine.load(image);
    }

    @Override
    public LeaderRole lead(Leader leader) {
        role = new Upgrading(leader);
        return role;
    }

    private final class Upgrading implements LeaderRole {
        private final Leader leader;
        private OldWork oldWork;
        private @Nullable LeaderRole leaderRole;
        private FeatureLevel proposed = level;

        Upgrading(Leader leader) {
            this.leader = leader;
            oldWork = level.atLeast(floor) ? OldWork.NONE : stateMachine.finishOldWork(leader);
            followCluster();
            startAtFloor();
        }

        /** Old work comes before the entry, since the next leader can tell only by the level that it is done. */
        private void followCluster() {
            if (oldWork.proceed() && !proposed.atLeast(clusterLevel.get())) {
                proposed = clusterLevel.get();
                leader.propose(proposed::writeMark);
            }
        }

        void startAtFloor() {
            if (leaderRole == null && level.atLeast(floor)) {
                oldWork.end();
                oldWork = OldWork.NONE;
                leaderRole = stateMachine.lead(leader);
            }
        }

        /** Every new shard passes here for one commit, which its callers sit out. */
        private Answer belowFloor() {
            return proposed.atLeast(floor)
                    ? sendAgain
                    : Answer.unavailable(
                            "the shard is being upgraded, for which the directory and the ledger must be up");
        }

        @Override
        public @Nullable Answer screen(Decoder command, Encoder logged) {
            if (FeatureLevel.readMark(command) != FeatureLevel.V0_2) {
                throw new MalformedException("only a shard's leader raises its feature level");
            }
            return leaderRole == null ? belowFloor() : leaderRole.screen(command, logged);
        }

        @Override
        public void read(Decoder query, Consumer<Answer> reply) {
            if (leaderRole == null) {
                reply.accept(belowFloor());
            } else {
                leaderRole.read(query, reply);
            }
        }

        @Override
        public void committed(long waitedMs, long tookMs) {
            if (leaderRole != null) {
                leaderRole.committed(waitedMs, tookMs);
            }
        }

        @Override
        public void tick() {
            followCluster();
            if (leaderRole != null) {
                leaderRole.tick();
            }
        }

        @Override
        public void end() {
            role = null;
            oldWork.end();
            if (leaderRole != null) {
                leaderRole.end();
            }
        }
    }
}
