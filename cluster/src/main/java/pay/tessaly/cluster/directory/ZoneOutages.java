package pay.tessaly.cluster.directory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import pay.tessaly.cluster.placement.SilentZones;

/** Times the outages of {@link SilentZones whole zones}, for one leader of the directory. */
final class ZoneOutages {
    private record Outage(long firstMs, long lastMs) {}

    private final Map<String, Outage> byZone = new HashMap<>();

    /**
     * Gives the zones that are still waited for. Once a zone's first node is back, the others get as long to follow as any node
     * gets to restart.
     */
    Set<String> update(List<String> silent, long nowMs) {
        silent.forEach(
                zone -> byZone.merge(zone, new Outage(nowMs, nowMs), (old, _) -> new Outage(old.firstMs, nowMs)));
        byZone.values().removeIf(outage -> nowMs - outage.lastMs > Roster.DEAD_MS);
        return byZone.entrySet().stream()
                .filter(zone -> zone.getValue().lastMs - zone.getValue().firstMs < SilentZones.PATIENCE.toMillis())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
