package pay.tessaly.simulation;

import static java.util.stream.Collectors.joining;

import java.util.stream.IntStream;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Three nodes write to one device, which takes their syncs in turn. It is as much slower than a real one as their histories are shorter. */
final class SharedDisk {
    private static final long USUAL_BYTES_PER_MS = 1000;
    private static final int LARGE_ORDERS = 600;
    private static final int LEGS = 50;

    /** No write of the log is so large here. Those wait for their turn before they begin. */
    private static final long BULK_BYTES = 32 << 10;

    private final Timeline time;
    private final World world;
    private final long bytesPerMs;
    private long deviceFreeUs;
    private long lastAcceptedMs;
    private long longestStallMs;
    private int checkouts;

    SharedDisk(long seed) {
        this(seed, USUAL_BYTES_PER_MS);
    }

    SharedDisk(long seed, long bytesPerMs) {
        this.bytesPerMs = bytesPerMs;
        time = new Timeline(seed, null);
        world = new World(
                time, Shape.small(time).withNodes(3, 0).withShards(6, 6).withLogSegmentBytes(1 << 20));
        world.found();
        String order = IntStream.range(0, LEGS)
                .mapToObj("{\"seller\": \"s%060d\", \"amount\": 500}"::formatted)
                .collect(joining(
                        ",",
                        "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", \"legs\": [",
                        "]}"));
        for (int number = 0; number < LARGE_ORDERS; number++) {
            world.client().await("PUT", "/v1/checkouts/large" + number, order);
        }
        time.passMs(10_000);
    }

    /** From the start of a node that was killed long enough before for its shards to have new leaders. */
    long longestStallMs(boolean wiped) {
        Machine victim = world.machine("n2");
        victim.kill();
        if (wiped) {
            victim.wipe();
        }
        world.machines().forEach(machine -> machine.disk().chargeForSyncs(this::queue));
        time.repeat(2, () -> true, this::delayLogsByTheQueue);
        time.repeat(50, () -> true, this::checkOut);
        time.passMs(5000);
        longestStallMs = 0;
        victim.start();
        time.passMs(20_000);
        return Math.max(longestStallMs, time.nowMs() - lastAcceptedMs);
    }

    private long queue(long bytes) {
        deviceFreeUs = Math.max(deviceFreeUs, time.nowUs()) + bytes * 1000 / bytesPerMs;
        return bytes < BULK_BYTES ? 0 : deviceFreeUs - time.nowUs();
    }

    private void delayLogsByTheQueue() {
        long queuedMs = Math.max(0, deviceFreeUs - time.nowUs()) / 1000;
        world.machines().stream().filter(Machine::isUp).forEach(machine -> machine.delayLogWrites(queuedMs));
    }

    private void checkOut() {
        world.client().call(world.machine("n0"), "PUT", "/v1/checkouts/c" + checkouts++, Probe.CHECKOUT, reply -> {
            if (reply.status() == 200 || reply.status() == 202) {
                longestStallMs = Math.max(longestStallMs, time.nowMs() - lastAcceptedMs);
                lastAcceptedMs = time.nowMs();
            }
        });
    }
}
