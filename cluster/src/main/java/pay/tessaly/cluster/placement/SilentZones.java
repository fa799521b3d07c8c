package pay.tessaly.cluster.placement;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Zones in which no node answers. Nodes that fall silent together have most likely lost their power or their network, and kept
 * their disks. A zone of one node gives no such hint.
 */
public final class SilentZones {
    /** How long such a zone is waited for, before its replicas are rebuilt in the others. */
    public static final Duration PATIENCE = Duration.ofMinutes(30);

    private SilentZones() {}

    public static List<String> of(Collection<Member> members, Predicate<String> isAlive) {
        return members.stream()
                .filter(member -> !member.zone().isEmpty())
                .collect(Collectors.groupingBy(
                        Member::zone, TreeMap::new, Collectors.mapping(Member::name, Collectors.toList())))
                .entrySet()
                .stream()
                .filter(zone ->
                        zone.getValue().size() > 1 && zone.getValue().stream().noneMatch(isAlive))
                .map(Map.Entry::getKey)
                .toList();
    }
}
