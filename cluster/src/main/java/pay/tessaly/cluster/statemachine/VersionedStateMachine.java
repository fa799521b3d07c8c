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
 */
public final class VersionedStateMachine implements StateMachine {
    private final StateMachine stateMachine;
    private final Supplier<FeatureLevel> clusterLevel;
    private FeatureLevel level = FeatureLevel.V0_2;

    public VersionedStateMachine(StateMachine stateMachine, Supplier<FeatureLevel> clusterLevel) {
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
        return new Upgrading(leader);
    }

    private final class Upgrading implements LeaderRole {
        private final Leader leader;
        private final LeaderRole leaderRole;
        private FeatureLevel proposed = level;

        Upgrading(Leader leader) {
            this.leader = leader;
            followCluster();
            leaderRole = stateMachine.lead(leader);
        }

        private void followCluster() {
            if (!proposed.atLeast(clusterLevel.get())) {
                proposed = clusterLevel.get();
                leader.propose(proposed::writeMark);
            }
        }

        @Override
        public @Nullable Answer screen(Decoder command, Encoder logged) {
            if (FeatureLevel.readMark(command) != FeatureLevel.V0_2) {
                throw new MalformedException("only a shard's leader raises its feature level");
            }
            return leaderRole.screen(command, logged);
        }

        @Override
        public void read(Decoder query, Consumer<Answer> reply) {
            leaderRole.read(query, reply);
        }

        @Override
        public void committed(long waitedMs, long tookMs) {
            leaderRole.committed(waitedMs, tookMs);
        }

        @Override
        public void tick() {
            followCluster();
            leaderRole.tick();
        }

        @Override
        public void end() {
            leaderRole.end();
        }
    }
}
