package pay.tessaly.simulation.script;

import java.util.List;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.script.PeerMessage.Kind;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Two replicas go back to old disks, and move to new nodes before the third, which ran on and lagged, hears of their doubt. The third
 * must take the newcomers' doubt for theirs. Otherwise it would vouch for the shard once it leads, and a completed sale would read 404.
 */
public final class MovedOldDisks implements Scenario {
    private static final String SALE = "/v1/checkouts/sale";
    private static final long STEP_MS = 3000;
    private static final int READS = 100;

    private final World world;
    private final Timeline time;

    public MovedOldDisks(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        Stage stage = new Stage(world);
        stage.settle();
        Machine lagging = stage.leader();
        List<Machine> others =
                world.machines().stream().filter(each -> each != lagging).toList();
        stage.letThrough(message -> !message.involves(lagging));
        time.passMs(STEP_MS);
        List<MemoryDisk> old = others.stream().map(each -> each.disk().copy()).toList();
        world.client().await(others::getFirst, "PUT", SALE + "?wait=9", Probe.CHECKOUT);

        // The feed would show the loss, and so end the doubt.
        world.gateway().intercept(_ -> Response.NO_ANSWER);
        stage.letThrough(message -> !message.involves(lagging) || message.kind() != Kind.CONTINUITY);
        for (int each = 0; each < others.size(); each++) {
            others.get(each).replaceDisk(old.get(each));
        }
        others.forEach(Machine::start);
        time.passMs(STEP_MS);
        others.forEach(_ -> stage.addSpare());
        others.forEach(host -> stage.move(host, replicaIdOf(stage.shard(), host)));
        time.passMs(STEP_MS);

        // It hears both newcomers before either hears its answer.
        stage.letThrough(message -> message.from() != lagging || message.kind() != Kind.CONTINUITY);
        time.passMs(STEP_MS);
        stage.letThrough(_ -> true);
        for (int read = 0; read < READS; read++) {
            world.client()
                    .call(
                            lagging,
                            "GET",
                            SALE,
                            "",
                            reply -> Violation.unless(reply.isRefusal(), "a lost sale: %s", reply));
            time.passMs(200);
        }
    }

    private static int replicaIdOf(Shard shard, Machine host) {
        return shard.assignments().stream().map(each -> each.node()).toList().indexOf(host.name());
    }
}
