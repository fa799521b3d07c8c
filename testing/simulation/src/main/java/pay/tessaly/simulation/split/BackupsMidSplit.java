package pay.tessaly.simulation.split;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * Begins backups all through some splits, on an uneven network. No backup may have a child that has copied more than its
 * parent has, since the restored parent would write other records there. The checkouts are declined, because only those
 * end while a backup holds the outbox.
 */
public final class BackupsMidSplit implements Scenario {
    private static final String DECLINED = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_decline", "legs": [{"seller": "s", "amount": 5}]}""";

    private final World world;
    private final Splitter splitter;
    private final Runnable calm;
    private final List<Manifest> manifests = new ArrayList<>();
    private int checkouts;

    public BackupsMidSplit(World world) {
        this.world = world;
        Timeline time = world.time();
        Set<Machine> all = Set.copyOf(world.machines());
        calm = world.wires().add(new Wires.Trouble(all, all, 0, 100, false));
        splitter = Splitter.onDemand(world);
        splitter.askFor(4);
        time.repeat(
                10,
                world::isFaulty,
                () -> world.client().call("PUT", "/v1/checkouts/d" + checkouts++, DECLINED, _ -> {}));
        time.repeat(
                20,
                world::isFaulty,
                () -> world.client().call("POST", "/v1/backup", "", reply -> {
                    if (reply.isSuccess()) {
                        manifests.add(Manifest.read(
                                new Decoder(reply.body().path("data").binaryValue())));
                    }
                }));
    }

    @Override
    public void heal() {
        calm.run();
    }

    @Override
    public String unfinished() {
        return splitter.unfinished();
    }

    @Override
    public void inspect() {
        Violation.unless(world.time().passUntil(world::isReady, 10_000), "the cluster isn't ready: %s", world);
        for (Manifest manifest : manifests) {
            for (Split split : manifest.placement().splits().all()) {
                if (split.stage() == Split.Stage.FILLING) {
                    world.time().count("backups of a filling child", 1);
                    Set<String> ahead = keys(split.child(), endIn(manifest, split.child()));
                    ahead.retainAll(keys(split.parent(), Long.MAX_VALUE));
                    ahead.removeAll(keys(split.parent(), endIn(manifest, split.parent())));
                    Violation.unless(ahead.isEmpty(), "a backup's child has %s, which its parent lacks", ahead);
                }
            }
        }
    }

    private static long endIn(Manifest manifest, int shard) {
        return manifest.parts().stream()
                .filter(part -> part.shard() == shard)
                .findFirst()
                .orElseThrow()
                .taken()
                .historyEnd();
    }

    private Set<String> keys(int shard, long before) {
        Machine leader = world.machines().stream()
                .filter(machine -> machine.leads(shard))
                .findFirst()
                .orElseThrow();
        Set<String> keys = new HashSet<>();
        requireNonNull(leader.inspect(shard)).history().scan(0, item -> {
            if (item.position() < before && !item.key().isEmpty()) {
                keys.add(item.key());
            }
            return item.position() < before;
        });
        return keys;
    }
}
