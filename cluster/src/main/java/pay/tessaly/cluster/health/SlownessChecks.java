package pay.tessaly.cluster.health;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;

/**
 * Checks whether this node's disk, CPU or network is much slower than its peers'. Each is judged by a probe that works
 * as well without leaders, so a slow node doesn't get them back. No safety rests on it. It runs on reactor 0.
 */
public final class SlownessChecks {
    static final String CPU = "slow_cpu";
    private static final String DISK = "slow_disk";
    private static final String NETWORK = "slow_network";
    static final List<String> NAMES = List.of(CPU, DISK, NETWORK);

    private static final long DISK_MARGIN_MS = 20;
    private static final long NETWORK_MARGIN_MS = 30;

    /** A peer whose disk is slow must hear in time if this one's follows, so that is then timed this often between two updates. */
    private static final int CLOSE_PROBES = 4;

    private static final long CLOSE_PROBE_MS = 125;

    /** A log that has been written this lately needs no probe. */
    private static final long BUSY_MS = 20;

    /** A peer's last answer to a ping. */
    public record Peer(String address, String zone, long roundTripMs, Delays delays) {}

    private final Loop loop;
    private final String zone;
    private final DiskProbe diskProbe;
    private final CpuProbe cpuProbe;
    private final NetworkProbe networkProbe;
    private final DelayCheck disk;
    private final CpuCheck cpu;
    private final DelayCheck network;
    private boolean isPeersDiskSlow;

    public SlownessChecks(Host host, String zone, NodeHealth health) {
        loop = host.loops().getFirst();
        this.zone = zone;
        diskProbe = new DiskProbe(host.logWriter(), host.disk(), loop);
        cpuProbe = new CpuProbe(host.loops());
        networkProbe = new NetworkProbe(zone);
        disk = new DelayCheck(
                health,
                DISK,
                DISK_MARGIN_MS,
                0,
                "this node's disk is slow: a synced write takes %d ms, and %d on its peers");
        cpu = new CpuCheck(cpuProbe, health);
        network = new DelayCheck(
                health,
                NETWORK,
                NETWORK_MARGIN_MS,
                0,
                "this node's network is slow: it adds %d ms to a round trip, and %d on its peers");
    }

    /** The log must be written through this. */
    public Executor logWriter() {
        return diskProbe;
    }

    public void meterProcessBy(LongSupplier cpuUs) {
        cpuProbe.meterProcessBy(cpuUs);
    }

    public void start() {
        cpuProbe.start();
    }

    public String zone() {
        return zone;
    }

    public Delays delays() {
        return new Delays(
                isPeersDiskSlow ? Math.max(disk.delayMs(), diskProbe.latestMs()) : disk.delayMs(),
                cpu.delayMs(),
                cpu.loadedDelayMs(),
                network.delayMs(),
                cpuProbe.lagMs(),
                cpu.busyPerMille());
    }

    /** That peer gives its leaders up in two seconds, unless others show the same delay by then. So the probes don't wait for an update. */
    public void onHeard(Delays peer) {
        if (!isPeersDiskSlow && peer.diskMs() > DISK_MARGIN_MS && !disk.isWithinLimit(peer.diskMs())) {
            isPeersDiskSlow = true;
            probeClosely();
        }
    }

    private void probeClosely() {
        for (int probe = 0; probe < CLOSE_PROBES; probe++) {
            loop.schedule(probe * CLOSE_PROBE_MS, () -> diskProbe.probeIfIdle(BUSY_MS));
        }
    }

    /** @param peers those of a fair sample that have lately answered */
    public void update(List<Peer> peers) {
        List<Delays> delays = peers.stream().map(Peer::delays).toList();
        long writeMs = diskProbe.takeMs();
        disk.update(writeMs, delays.stream().mapToLong(Delays::diskMs));
        if (!disk.isWithinLimit(writeMs)) {
            // On an idle log one slow write would stand for the next readings too, and cost a sound node its leaders.
            diskProbe.probeIfIdle(BUSY_MS);
        }
        isPeersDiskSlow = delays.stream().anyMatch(peer -> !disk.isWithinLimit(peer.diskMs()));
        if (isPeersDiskSlow) {
            probeClosely();
        }
        cpu.update(delays, loop.nowMs());
        network.update(
                networkProbe.ownDelayMs(peers, cpuProbe.lagMs()),
                delays.stream().mapToLong(Delays::networkMs));
    }
}
