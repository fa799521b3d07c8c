package pay.tessaly.cluster.health;

import java.util.Optional;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What one node's probes have lately measured, for its peers to compare their own with.
 *
 * @param loadedCpuMs the wait in a load test that it ran for the sake of a peer, or 0
 * @param lagMs how long its reactor may have held up a ping
 * @param busyPerMille the share of the time in which its reactors had a CPU and worked
 * @param machine a node of 0.6 neither sends nor reads it
 */
public record Delays(
        long diskMs,
        long cpuMs,
        long loadedCpuMs,
        long networkMs,
        long lagMs,
        long busyPerMille,
        Optional<Machine> machine)
        implements Encodable {
    /**
     * @param stolenMs how long its host withholds its CPUs for each second of work
     * @param idlePerMille the share of the time in which its CPUs had nothing to do
     */
    public record Machine(long stolenMs, long idlePerMille) {}

    @Override
    public void write(Encoder out) {
        out.number(diskMs)
                .number(cpuMs)
                .number(loadedCpuMs)
                .number(networkMs)
                .number(lagMs)
                .number(busyPerMille);
        machine.ifPresent(known -> out.number(known.stolenMs).number(known.idlePerMille));
    }

    /** It must end its message. */
    public static Delays read(Decoder in) {
        return new Delays(
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.remaining() > 0 ? Optional.of(new Machine(in.number(), in.number())) : Optional.empty());
    }
}
