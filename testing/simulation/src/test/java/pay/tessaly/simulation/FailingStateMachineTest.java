package pay.tessaly.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.InjectedBug;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A bug in one shard's rules stops no node, so the other shards go on. */
class FailingStateMachineTest {
    private static final int FAILING_SHARD = 1;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(2, 1).withLogSegmentBytes(1000));

    @BeforeEach
    void found() {
        world.found();
    }

    @Test
    void anExceptionInApplyHaltsItsReplicaAndAgainInTheReplay() {
        acknowledgeWhatWasNeverOwed();
        assertThat(world.machines()).anyMatch(FailingStateMachineTest::hasHalted);
        sellOnTheOtherShard("before", 1);

        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(15_000);
        assertThat(world.machines()).anyMatch(FailingStateMachineTest::hasHalted);
        sellOnTheOtherShard("after", 1);
    }

    @Test
    @ExpectedToFail(value = "bad-command-stops-every-replica", withExceptions = AssertionError.class)
    void theShardGoesOn() {
        acknowledgeWhatWasNeverOwed();

        assertThat(world.machines()).anyMatch(machine -> machine.leads(FAILING_SHARD));
    }

    /** Its replicas see the same exception as in the last test. */
    @Test
    void butNotWithoutACommandThatAnEarlierRunHasConfirmed() {
        String sale = "/v1/checkouts/" + idsOn(0, "sale").findFirst().orElseThrow();
        world.client().await("PUT", sale + "?wait=9&until=authorized", RolledBackTest.HOLD);
        world.machines().forEach(Machine::cutPower);
        for (Machine machine : world.machines()) {
            machine.wrapStateMachines(factory -> (reactor, shard, history) -> {
                StateMachine real = factory.create(reactor, shard, history);
                return shard.id() == FAILING_SHARD ? misreading(real, "sale") : real;
            });
            machine.start();
        }

        assertThat(RolledBackTest.statusesOf(world, "GET", sale, "")).containsExactly(503);
        assertThat(world.machines()).anyMatch(FailingStateMachineTest::hasHalted);
    }

    private static StateMachine misreading(StateMachine real, String text) {
        return (StateMachine) Proxy.newProxyInstance(
                StateMachine.class.getClassLoader(), new Class<?>[] {StateMachine.class}, (_, method, arguments) -> {
                    if (method.getName().equals("apply")) {
                        Encodable command = ((Decoder) arguments[0]).fork()::copyRest;
                        if (new String(command.toBytes(), StandardCharsets.ISO_8859_1).contains(text)) {
                            throw new InjectedBug();
                        }
                    }
                    return method.invoke(real, arguments);
                });
    }

    @Test
    void anExceptionInLoadHaltsItsReplica() {
        Machine hurt = world.machine("n0");
        new ShardFiles(hurt.disk(), FAILING_SHARD).write(Pieces.of(new byte[] {1}), ShardFiles.START, _ -> new byte[0]);
        hurt.kill();
        hurt.start();
        time.passMs(5000);
        assertThat(world.machines())
                .filteredOn(FailingStateMachineTest::hasHalted)
                .containsExactly(hurt);
        sellOnTheOtherShard("sale", 1);
    }

    @Test
    void aHaltedReplicaLetsItsNodeTrimTheLog() {
        acknowledgeWhatWasNeverOwed();
        sellOnTheOtherShard("sale", 300);
        assertThat(world.machines())
                .filteredOn(FailingStateMachineTest::hasHalted)
                .isNotEmpty()
                .allSatisfy(machine -> assertThat(machine.disk().list("log")).hasSizeBetween(1, 40));
    }

    /** The command is well formed, but the outbox has no such entry to drop. */
    private void acknowledgeWhatWasNeverOwed() {
        Reactor reactor = world.machine("n0").node().reactors().getFirst();
        reactor.loop().execute(() -> reactor.router().write(FAILING_SHARD, new CheckoutCommand.Posted(0, 1), _ -> {}));
        time.passMs(10_000);
    }

    private static Stream<String> idsOn(int range, String prefix) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> prefix + number)
                .filter(id -> HashRange.of(id, 2) == range);
    }

    private void sellOnTheOtherShard(String prefix, int checkouts) {
        idsOn(1, prefix)
                .limit(checkouts)
                .forEach(id -> assertThat(world.client()
                                .await("PUT", "/v1/checkouts/" + id + "?wait=9", Probe.CHECKOUT)
                                .text("status"))
                        .isEqualTo("completed"));
    }

    private static boolean hasHalted(Machine machine) {
        return requireNonNull(machine.node().view().replicas().get(FAILING_SHARD))
                        .state()
                == ReplicaStatus.State.HALTED;
    }
}
