package pay.tessaly.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Objects;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;

/** How full this process's heap is. A simulated node lacks these gauges, since no seed could repeat them. */
final class HeapMeters {
    private final List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();

    void addTo(Readings readings) {
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        readings.add(Metric.HEAP_USED_BYTES, heap.getUsed());
        readings.add(Metric.HEAP_MAX_BYTES, heap.getMax());
        readings.add(
                Metric.HEAP_RETAINED_BYTES,
                pools.stream()
                        .map(MemoryPoolMXBean::getCollectionUsage)
                        .filter(Objects::nonNull)
                        .mapToLong(MemoryUsage::getUsed)
                        .sum());
    }
}
