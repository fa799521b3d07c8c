package pay.tessaly.simulation.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.check.Footprint;
import pay.tessaly.simulation.scale.Outages;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * One thing is down for long while orders keep coming, and nothing in the nodes' memory may keep growing. Buffers fill and
 * empty, so the least that a field holds late in the outage is compared with the most that it held early, and may have doubled as arrays do. Seeds take the
 * outages in turn.
 */
public final class LongOutage implements Scenario {
    /** Long enough to reach the caps. */
    private static final long EARLY_MS = 150_000;

    private static final long BETWEEN_MS = 300_000;
    private static final long LATE_MS = 120_000;
    private static final long SAMPLE_MS = 15_000;
    private static final long HOUR_MS = 3_600_000;
    private static final long SLACK_BYTES = 64_000;
    private static final long ORDER_GAP_MS = 100;
    private static final int LEGS = 25;
    private static final Response DOWN = new Response(503, Headers.NONE, new byte[0]);

    public enum Part {
        GATEWAY,
        SILENT_GATEWAY,
        FEED,
        RECEIVER,
        SILENT_RECEIVER,
        NODE,
        LINKS,
        LOG_WRITES,
        HISTORY_WRITES,
        LEDGER,
        STORE,

        /** Nothing waits for it yet, so orders go on. */
        STORE_WHILE_COPYING
    }

    private final World world;
    private final Timeline time;
    private int orders;

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(3, 0)
                .withShards(1, 1)
                .withLogSegmentBytes(1 << 16)
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(0);
    }

    public LongOutage(World world) {
        this.world = world;
        time = world.time();
        world.receiveWebhooks((_, respond) -> respond.accept(new Response(204, Headers.NONE, new byte[0])));
        world.client().await("PUT", "/v1/webhooks/shop", "{\"url\": \"http://shop/hooks\"}");
        Part part = Part.values()[Math.floorMod(time.seed(), Part.values().length)];
        fail(part);
        time.repeat(ORDER_GAP_MS, world::isFaulty, this::sendOrder);
        List<Footprint> early = sample(EARLY_MS);
        time.passMs(BETWEEN_MS);
        List<Footprint> late = sample(LATE_MS);
        for (String owner : new TreeSet<>(late.getLast().bytesByOwner().keySet())) {
            long before =
                    early.stream().mapToLong(each -> each.bytesOf(owner)).max().orElseThrow();
            long after =
                    late.stream().mapToLong(each -> each.bytesOf(owner)).min().orElseThrow();
            Violation.unless(
                    after < 2 * before + SLACK_BYTES,
                    "with the outage %s, %s grew from %d to %d bytes",
                    part,
                    owner,
                    before,
                    after);
        }
    }

    private void sendOrder() {
        orders++;
        world.client().call("PUT", "/v1/checkouts/c" + orders, Shop.order(orders % 100, LEGS, ""), _ -> {});
    }

    private List<Footprint> sample(long forMs) {
        List<Footprint> samples = new ArrayList<>();
        for (long ms = 0; ms < forMs; ms += SAMPLE_MS) {
            time.passMs(SAMPLE_MS);
            samples.add(Footprint.of(world.machines().stream()
                    .filter(Machine::isUp)
                    .map(Machine::node)
                    .toList()));
        }
        return samples;
    }

    private void fail(Part part) {
        Machine victim = world.anyMachine();
        switch (part) {
            case GATEWAY -> world.gateway().intercept(_ -> DOWN);
            case SILENT_GATEWAY -> {
                world.gateway().intercept(_ -> DOWN);
                world.gateway().delayIntercepted(HOUR_MS);
            }
            case FEED ->
                world.gateway().intercept(request -> request.target().startsWith("/v1/settlements") ? DOWN : null);
            case RECEIVER -> world.receiveWebhooks((_, respond) -> respond.accept(DOWN));
            case SILENT_RECEIVER -> world.receiveWebhooks((_, _) -> {});
            case NODE -> victim.kill();
            case LINKS -> {
                Set<Machine> all = Set.copyOf(world.machines());
                world.wires().add(new Wires.Trouble(Set.of(victim), all, 1, 0, false));
            }
            case LOG_WRITES -> victim.delayLogWrites(HOUR_MS);
            case HISTORY_WRITES -> victim.hangWorkers();
            case STORE -> {
                Enabling.atOnce(world);
                time.afterMs(5000, () -> world.store().cutOff(_ -> true));
            }
            case STORE_WHILE_COPYING -> {
                world.store().refuseWrites(name -> name.contains("/placement/"));
                world.client().await("PUT", Enabling.PATH, "{\"url\": \"" + MemoryStore.URL + "\"}");
                time.afterMs(5000, () -> world.store().cutOff(_ -> true));
            }
            case LEDGER -> Outages.separateLedger(world).forEach(Machine::kill);
        }
    }
}
