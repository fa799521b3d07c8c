package pay.tessaly.simulation.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * A partition leaves the directory on a side of any size, which may then grow. A key is revoked there. Either it then
 * works nowhere, or the answer is 504 and names every node at which it still watches the cluster. After the heal the revocation succeeds.
 */
public final class DividedDecisions implements Scenario {

    private final World world;
    private final Timeline time;
    private final List<ScopedKey> leaked;

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(time.random().nextInt(5, 13), 0)
                .withShards(2, 1)
                .withFaultyMs(1000);
    }

    public DividedDecisions(World world) {
        this.world = world;
        time = world.time();
        leaked = ScopedKey.create(world, "leaked");
        time.passMs(2000);
        Shard directory = world.placement().orElseThrow().shard(Shard.DIRECTORY_ID);
        Machine office = world.machine(directory.node(0));
        List<Machine> far = new ArrayList<>(world.machines());
        far.removeAll(List.of(office, world.machine(directory.node(1))));
        double nearShare = time.any(List.of(0.0, 0.2, 0.5));
        far.removeIf(_ -> time.chance(nearShare));
        for (int added = time.any(List.of(0, 0, 1, 6)); added > 0; added--) {
            world.addMachine();
        }
        List<Machine> near = new ArrayList<>(world.machines());
        near.removeAll(far);
        time.trace(() -> "FAULT " + far + " are cut off");
        List<Runnable> cures = List.of(cut(near, far), cut(far, near));
        time.passMs(6000);
        near.forEach(Machine::start);
        time.passMs(6000);

        leaked.forEach(key -> revoke(key, office));
        cures.forEach(Runnable::run);
    }

    private void revoke(ScopedKey key, Machine office) {
        Reply revoked = await(then -> world.client().call(office, "DELETE", key.path(), "", then));
        time.count("revocations that got " + revoked.status(), 1);
        if (!revoked.isSuccess()) {
            Violation.unless(revoked.status() == 504, "the revocation got %s", revoked);
            time.passMs(4000);
        }
        List<String> named = List.of(revoked.body().path("detail").asString("").split(",? "));
        for (Machine machine : world.machines()) {
            Violation.unless(
                    !accepts(machine, key) || (!key.needsDirectory() && named.contains(machine.name())),
                    "the key works at %s after %s",
                    machine,
                    revoked);
        }
    }

    private Runnable cut(List<Machine> from, List<Machine> to) {
        return world.wires().add(new Wires.Trouble(Set.copyOf(from), Set.copyOf(to), 1, 0, false));
    }

    private boolean accepts(Machine machine, ScopedKey key) {
        return await(then -> key.tryAt(world, machine, then)).isSuccess();
    }

    private Reply await(Consumer<Consumer<Reply>> call) {
        List<Reply> replies = new ArrayList<>();
        call.accept(replies::add);
        time.passUntil(() -> !replies.isEmpty(), 20_000);
        return replies.getFirst();
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "some node is unready";
    }

    @Override
    public void inspect() {
        for (ScopedKey key : leaked) {
            Violation.unless(world.client().await("DELETE", key.path(), "").isSuccess(), "the key wasn't revoked");
            world.machines()
                    .forEach(machine -> Violation.unless(!accepts(machine, key), "the key works at %s", machine));
        }
    }
}
