package pay.tessaly.cluster.host;

/**
 * How some CPUs have spent their time so far, summed over them.
 *
 * @param stolenUs the time in which a virtual CPU had work, and its host ran something else
 */
public record CpuTimes(long busyUs, long idleUs, long stolenUs) {
    public static final CpuTimes ZERO = new CpuTimes(0, 0, 0);

    public CpuTimes plus(CpuTimes other) {
        return new CpuTimes(busyUs + other.busyUs, idleUs + other.idleUs, stolenUs + other.stolenUs);
    }

    public CpuTimes since(CpuTimes earlier) {
        return new CpuTimes(busyUs - earlier.busyUs, idleUs - earlier.idleUs, stolenUs - earlier.stolenUs);
    }

    public long totalUs() {
        return busyUs + idleUs + stolenUs;
    }
}
