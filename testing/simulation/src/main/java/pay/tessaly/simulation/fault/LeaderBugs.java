package pay.tessaly.simulation.fault;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.simulation.world.InjectedBug;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/**
 * Leaders throw in the middle of their work: around a request or a tick, and wherever they turn to their replica, which they
 * also do in timers and on answers. No node may stop for it, and a leader whose tick has thrown must get no more work.
 */
public final class LeaderBugs implements Scenario {
    private final World world;
    private final Timeline time;
    private final double share;

    public LeaderBugs(World world) {
        this.world = world;
        time = world.time();
        share = time.chance(0.5) ? 0.002 : 0.02;
        for (Machine machine : world.machines()) {
            machine.wrapStateMachines(
                    factory -> (reactor, shard, history) -> new Buggy(factory.create(reactor, shard, history)));
            machine.kill();
            machine.start();
        }
    }

    private final class Buggy implements StateMachine {
        private final StateMachine real;

        /** A failure in {@code apply} or {@code lead} halts the replica, which has tests of its own. */
        private boolean isSpared;

        Buggy(StateMachine real) {
            this.real = real;
        }

        private void maybeThrow(String where) {
            if (!isSpared && world.isFaulty() && time.chance(share)) {
                time.count("bugs in " + where, 1);
                throw new InjectedBug();
            }
        }

        @Override
        public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
            isSpared = true;
            real.apply(command, timeMs, result);
            isSpared = false;
        }

        @Override
        public void write(Encoder out) {
            real.write(out);
        }

        @Override
        public void load(Decoder image) {
            real.load(image);
        }

        @Override
        public LeaderRole lead(Leader leader) {
            isSpared = true;
            LeaderRole role = real.lead(throwing(leader));
            isSpared = false;
            return new Role(role, leader);
        }

        private Leader throwing(Leader leader) {
            return (Leader) Proxy.newProxyInstance(
                    Leader.class.getClassLoader(), new Class<?>[] {Leader.class}, (_, method, arguments) -> {
                        maybeThrow(method.getName());
                        try {
                            return method.invoke(leader, arguments);
                        } catch (InvocationTargetException thrown) {
                            throw thrown.getTargetException();
                        }
                    });
        }

        private final class Role implements LeaderRole {
            private final LeaderRole role;
            private final Leader leader;

            /** It stays set if the tick throws. */
            private boolean isTicking;

            Role(LeaderRole role, Leader leader) {
                this.role = role;
                this.leader = leader;
            }

            private void requireSound() {
                if (isTicking) {
                    time.fail("a leader went on after its tick had thrown", null);
                }
            }

            @Override
            public Decision admit(Decoder command) {
                requireSound();
                Decision decision = role.admit(command);
                maybeThrow("admit");
                return decision;
            }

            @Override
            public void read(Decoder query, Consumer<Answer> reply) {
                requireSound();
                maybeThrow("read");
                role.read(query, reply);
            }

            @Override
            public void tick() {
                requireSound();
                isTicking = true;
                maybeThrow("tick");
                role.tick();
                isTicking = false;
            }

            @Override
            public void end() {
                if (leader.lastEntry() != Leader.NO_ENTRY) {
                    requireSound();
                }
                role.end();
            }
        }
    }
}
