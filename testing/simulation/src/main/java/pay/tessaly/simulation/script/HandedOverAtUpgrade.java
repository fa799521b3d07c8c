package pay.tessaly.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.part.ShardMachine;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.world.DeclaredReads;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A cluster of 0.3 stops when a parent has given up checkouts whose sales are on their way, and its child hasn't taken them. That
 * release may have shown them as completed. So after the upgrade they must never read as anything else, however long the child can't
 * reach the ledger.
 */
public final class HandedOverAtUpgrade implements Scenario {
    private static final int LEDGER = 2;
    private static final int CHILD = 3;

    private final World world;
    private final Stage stage;
    private final Set<String> posting = new TreeSet<>();
    private int made;

    public HandedOverAtUpgrade(World world) {
        this.world = world;
        stage = new Stage(world);
    }

    @Override
    public void inspect() {
        stopAfterTheParentGave();
        world.machines().forEach(Machine::upgrade);
        world.machines().forEach(Machine::start);
        stage.await(() -> parents().anyMatch(state -> state.level().atLeast(FeatureLevel.FLOOR)), "the parent to rise");
        stage.silence(message -> message.type() == Message.Type.WRITE && message.target() == LEDGER);
        List<Reply> reads = new ArrayList<>();
        for (int second = 0; second < 20; second++) {
            posting.forEach(id -> world.client().call("GET", path(id), "", reads::add));
            world.time().passMs(1000);
        }
        for (Reply read : reads) {
            Violation.unless(
                    read.isRetriable() || read.text("status").equals("completed"), "after the upgrade: %s", read);
        }
        stage.silence(_ -> false);
        for (String id : posting) {
            Violation.unless(
                    world.client().get(path(id)).path("status").asString().equals("completed"), "%s is open", id);
        }
    }

    private void stopAfterTheParentGave() {
        String order = EarlyCaptureCalls.ORDER.formatted("tok", 900);
        world.time().repeat(1, posting::isEmpty, () -> world.client().call("PUT", path("c" + made++), order, _ -> {}));
        Splitter.onDemand(world).askFor(2);
        for (int passedMs = 0; posting.isEmpty(); passedMs++) {
            Violation.unless(passedMs < 10_000, "no checkout was handed over unposted");
            world.time().passMs(1);
            parents().filter(state -> state.ownership().lastHeir() == CHILD).forEach(this::notePosting);
        }
        world.machines().forEach(Machine::kill);
    }

    /** The parent's outbox still has the entries of what it gave up. */
    private void notePosting(ShardState parent) {
        parent.part(Orchestrator.class).outbox().holds(entry -> {
            posting.add(entry.checkout());
            return false;
        });
    }

    private Stream<ShardState> parents() {
        return world.machines().stream()
                .flatMap(machine -> Stream.ofNullable(machine.inspect(Stage.SHARD)))
                .flatMap(replica -> DeclaredReads.unwrap(replica.lagging()) instanceof ShardMachine shard
                        ? Stream.of(shard.state())
                        : Stream.empty());
    }

    private static String path(String id) {
        return "/v1/checkouts/" + id;
    }
}
