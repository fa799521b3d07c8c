package pay.tessaly.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Objects;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;

/** How full this process's heap is. A simulated node lacks these gauges, since no seed could repeat them. */
public final class HeapMeters {
    private HeapMeters() {}

    static void addTo(Readings readings) {
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        readings.add(Metric.HEAP_USED_BYTES, heap.getUsed());
        readings.add(Metric.HEAP_MAX_BYTES, heap.getMax());
        readings.add(Metric.HEAP_RETAINED_BYTES, retainedBytes());
    }

    public static long retainedBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }
}
