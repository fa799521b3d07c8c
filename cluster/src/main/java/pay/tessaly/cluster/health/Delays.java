package pay.tessaly.cluster.health;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What one node's probes have lately measured, for its peers to compare their own with.
 *
 * @param loadedCpuMs the wait in a load test that it ran for the sake of a peer, or 0
 * @param lagMs how long its reactor may have held up a ping
 * @param busyPerMille the share of the time in which its reactors had a CPU and worked
 */
public record Delays(long diskMs, long cpuMs, long loadedCpuMs, long networkMs, long lagMs, long busyPerMille)
        implements Encodable {
    @Override
    public void write(Encoder out) {
        out.number(diskMs)
                .number(cpuMs)
                .number(loadedCpuMs)
                .number(networkMs)
                .number(lagMs)
                .number(busyPerMille);
    }

    public static Delays read(Decoder in) {
        return new Delays(in.number(), in.number(), in.number(), in.number(), in.number(), in.number());
    }
}
