package pay.tessaly.simulation.restore;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.restore.RestoreException;
import pay.tessaly.cluster.route.View;
import pay.tessaly.http.Request;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Replaces the whole cluster from its archive, once or twice, at any moment of its work and faults. The old nodes are lost, or run
 * on. Nobody sends anything again for it: the other scenarios go on as through an outage, and their own checks judge the result.
 */
public final class TotalLoss implements Scenario {
    /** A node's clock may run slow by a thousandth. */
    private static final long FENCED_AFTER_MS = Mark.LEASE_MS + Mark.LEASE_MS / 1000;

    private static final long NOT_YET = Long.MAX_VALUE;

    private final World world;
    private final Timeline time;
    private final MemoryStore store;
    private final ArchiveOperator operator;
    private final Map<Machine, Long> sealedAtMs = new HashMap<>();
    private final List<Machine> replaced = new ArrayList<>();
    private final Set<String> authorized = new TreeSet<>();

    private boolean isStandby;

    /** The archive must be on. */
    public TotalLoss(World world) {
        this.world = world;
        time = world.time();
        store = world.store();
        operator = new ArchiveOperator(world);
        world.gateway().onCall(this::onGatewayCall);
    }

    private void onGatewayCall(Machine caller, Request request) {
        String key = request.headers().get("idempotency-key");
        if (key == null) {
            return;
        }
        String[] parts = key.split(":");
        if (parts[1].equals("a")) {
            authorized.add(parts[2]);
        }
        if (time.nowMs() - FENCED_AFTER_MS > sealedAtMs.getOrDefault(caller, NOT_YET)) {
            time.fail(caller + " sent " + key + " more than 10 s after its archive was sealed", null);
        }
        if (isStandby && !caller.isRetired()) {
            time.fail(caller + " sent " + key + " before it was promoted", null);
        }
    }

    /**
     * Lets time pass until the last promotion.
     *
     * @param onLastStandby makes the checks that remember Raft's terms or entries, which start anew in each cluster
     */
    public void strike(Runnable onLastStandby) {
        for (int losses = time.chance(0.3) ? 2 : 1; losses > 0; losses--) {
            store.delay(1, time.any(List.of(2, 5, 50, 400)));
            store.fail(time.any(List.of(0.0, 0.0, 0.01, 0.1)));
            Faults faults = time.chance(0.6) ? new Faults(world) : null;
            work();
            Runnable reconnect = cutSomeOffFromTheStore();
            time.passMs(time.between(1, 3000));
            ArchiveOperator.Restored restored = time.chance(0.7) ? loseAll() : takeOverFromRunning();
            List<Machine> old = world.machines();
            if (faults != null) {
                faults.end();
            }
            standBy(restored);
            // Those that weren't lost wake up, or are started again, beside their successors.
            reconnect.run();
            replaced.addAll(old);
            if (losses == 1) {
                onLastStandby.run();
            }
            operator.promote();
        }
    }

    private void work() {
        for (int drills = time.any(List.of(0, 0, 1, 2)); drills > 0; drills--) {
            time.passMs(time.between(100, world.shape().faultyMs()));
            try {
                var _ = operator.drill();
                time.count("drills of a running cluster", 1);
            } catch (RestoreException failure) {
                Violation.unless(failure.isIncomplete(), "a drill failed: %s", failure);
                time.count("drills that found no steady moment", 1);
            }
        }
        time.passMs(time.between(100, world.shape().faultyMs()));
        if (time.chance(0.6)) {
            time.passUntil(
                    () -> world.placement().filter(TotalLoss::isSplitting).isPresent(),
                    world.shape().faultyMs());
        }
    }

    public static boolean isSplitting(Placement placement) {
        return placement.splits().all().stream().anyMatch(split -> split.stage() == Split.Stage.FILLING);
    }

    /** Their shards fall behind the others in the archive. */
    private Runnable cutSomeOffFromTheStore() {
        double share = time.any(List.of(0.0, 0.3, 0.6));
        Set<String> names = world.machines().stream()
                .filter(_ -> time.chance(share))
                .map(Machine::name)
                .collect(Collectors.toSet());
        return store.cutOff(names::contains);
    }

    private ArchiveOperator.Restored loseAll() {
        time.trace(() -> "FAULT every node is lost");
        time.count("total losses", 1);
        world.machines().forEach(Machine::destroy);
        return operator.takeOver(() -> {});
    }

    private ArchiveOperator.Restored takeOverFromRunning() {
        time.count("take-overs from a running cluster", 1);
        String seal = new Names(operator.liveClusterId()).sealed();
        return operator.takeOver(() -> watchFor(seal));
    }

    private void watchFor(String seal) {
        if (store.objects().containsKey(seal)) {
            time.trace(() -> "the archive is sealed");
            world.machines().forEach(machine -> sealedAtMs.put(machine, time.nowMs()));
        } else {
            time.afterMs(1, () -> watchFor(seal));
        }
    }

    private void standBy(ArchiveOperator.Restored restored) {
        time.count("restores amid a split", isSplitting(restored.copy().placement()) ? 1 : 0);
        isStandby = true;
        operator.start(restored, time.any(List.of(3, 3, 4)));
        List<String> ids = List.copyOf(authorized);
        int[] left = {ids.size()};
        for (String id : ids) {
            world.client().insist("GET", "/v1/checkouts/" + id, "", reply -> {
                left[0]--;
                Violation.unless(reply.status() != 404, "the restore lost %s, which the gateway had heard of", id);
            });
        }
        Violation.unless(time.passUntil(() -> left[0] == 0, 60_000), "the standby answers no reads: %s", world);
        time.passMs(time.between(1, 5000));
        isStandby = false;
    }

    /** A machine that had yet to join knows of no archive. */
    private static boolean hasArchive(Machine machine) {
        View view = machine.node().view();
        return view.hasPlacement() && ArchiveSetting.of(view.placement()) != null;
    }

    @Override
    public void heal() {
        store.fail(0);
        store.delay(1, 5);
    }

    @Override
    public String unfinished() {
        return replaced.stream()
                .filter(machine -> machine.isUp() && hasArchive(machine))
                .findFirst()
                .map(machine -> machine + " still runs on a sealed archive")
                .orElse("");
    }
}
