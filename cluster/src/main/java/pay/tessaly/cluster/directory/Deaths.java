package pay.tessaly.cluster.directory;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Times how long each member has been dead, for one leader of the directory. */
final class Deaths {
    /** Of silence. It is longer than most machines take to boot. */
    static final long REBOOT_MS = 300_000;

    private final Map<String, Long> silentSinceMs = new HashMap<>();

    /** Gives those of the dead that may only be rebooting. */
    Set<String> update(Set<String> dead, long nowMs) {
        silentSinceMs.keySet().retainAll(dead);
        dead.forEach(node -> silentSinceMs.putIfAbsent(node, nowMs - Roster.DEAD_MS));
        return silentSinceMs.entrySet().stream()
                .filter(node -> nowMs - node.getValue() < REBOOT_MS)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
