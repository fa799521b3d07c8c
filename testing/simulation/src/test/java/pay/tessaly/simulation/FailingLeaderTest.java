package pay.tessaly.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.InjectedBug;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** What a bug in a leader's own work costs. The suite {@code leader-bugs} checks that it breaks no promise. */
class FailingLeaderTest {
    private static final int SHARD = 1;

    private enum Place {
        NOWHERE,
        ADMIT,
        READ,
        TICK,
        LEAD
    }

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));
    private Place bug = Place.NOWHERE;
    private String buggyNode = "";

    @BeforeEach
    void found() {
        world.found();
        for (Machine machine : world.machines()) {
            machine.wrapStateMachines(factory -> (reactor, shard, history) -> {
                StateMachine real = factory.create(reactor, shard, history);
                return shard.id() == SHARD ? new LedBy(real, new Buggy(machine.name(), real)::lead) : real;
            });
            machine.kill();
            machine.start();
        }
        time.passMs(15_000);
        buggyNode = leader().name();
    }

    @Test
    void aCommandThatThrowsIsRefusedAndSavesNothing() {
        bug = Place.ADMIT;
        Reply refused = once("PUT", "/v1/checkouts/order", Probe.CHECKOUT);
        bug = Place.NOWHERE;

        assertThat(refused.status()).isEqualTo(503);
        assertThat(refused.toString()).contains("met a bug");
        assertThat(read("order").status()).isEqualTo(404);
        assertThat(sell("order").text("status")).isEqualTo("completed");
    }

    @Test
    void aQueryThatThrowsAgainAndAgainCostsFewElections() {
        int termBefore = term();
        long startMs = time.nowMs();
        bug = Place.READ;
        IntStream.range(0, 200).forEach(_ -> {
            assertThat(time.passUntil(() -> world.machines().stream().anyMatch(each -> each.leads(SHARD)), 1000))
                    .isTrue();
            buggyNode = leader().name();
            read("order");
            time.passMs(100);
        });
        bug = Place.NOWHERE;

        // A step down every ten seconds, and a hand-back after each.
        assertThat(term() - termBefore).isBetween(1, 2 + (int) (time.nowMs() - startMs) / 5000);
        assertThat(sell("order").text("status")).isEqualTo("completed");
    }

    @Test
    void aLeaderWhoseTickThrowsStepsDown() {
        bug = Place.TICK;
        time.passMs(700);

        assertThat(leader().name()).isNotEqualTo(buggyNode);
        assertThat(sell("order").text("status")).isEqualTo("completed");
    }

    @Test
    void aReplicaThatCannotStartLeadingHalts() {
        bug = Place.TICK;
        time.passMs(700);
        bug = Place.LEAD;
        time.passMs(15_000);

        ReplicaStatus status = world.machine(buggyNode).node().view().replicas().get(SHARD);
        assertThat(requireNonNull(status).state()).isEqualTo(ReplicaStatus.State.HALTED);
        assertThat(sell("order").text("status")).isEqualTo("completed");
    }

    private Reply sell(String id) {
        return world.client().await("PUT", "/v1/checkouts/" + id + "?wait=9", Probe.CHECKOUT);
    }

    private Reply read(String id) {
        return once("GET", "/v1/checkouts/" + id, "");
    }

    private Reply once(String method, String path, String json) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(method, path, json, replies::add);
        time.passUntil(() -> !replies.isEmpty(), 10_000);
        return replies.getFirst();
    }

    private Machine leader() {
        return world.machines().stream()
                .filter(each -> each.leads(SHARD))
                .findFirst()
                .orElseThrow();
    }

    private int term() {
        return requireNonNull(world.machine("n0").inspect(SHARD)).term();
    }

    private final class Buggy {
        private final String node;
        private final StateMachine real;

        Buggy(String node, StateMachine real) {
            this.node = node;
            this.real = real;
        }

        private void pass(Place place) {
            if (place == bug && node.equals(buggyNode)) {
                throw new InjectedBug();
            }
        }

        LeaderRole lead(Leader leader) {
            LeaderRole role = real.lead(leader);
            pass(Place.LEAD);
            return new LeaderRole() {
                @Override
                public Decision admit(Decoder command) {
                    Decision decision = role.admit(command);
                    pass(Place.ADMIT);
                    return decision;
                }

                @Override
                public void read(Decoder query, Consumer<Answer> reply) {
                    pass(Place.READ);
                    role.read(query, reply);
                }

                @Override
                public void tick() {
                    pass(Place.TICK);
                    role.tick();
                }

                @Override
                public void end() {
                    role.end();
                }
            };
        }
    }
}
