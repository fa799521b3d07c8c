package pay.tessaly.engine.gateway;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * How a cluster that has only its gateway's mark on record, as after an upgrade, comes by the first reference. The node that looks
 * first may be the one that was given another account. So each notes what it sees, and the record takes several that agree.
 *
 * @param members the names of those that haven't been removed
 * @param configure sets one of the cluster's settings
 */
record FirstReference(int place, String self, Supplier<List<String>> members, BiConsumer<String, String> configure) {
    /** A small cluster needs only most of its nodes. */
    private static final int WITNESSES = 3;

    String setting() {
        return "gateway-first-reference/" + place;
    }

    /** Notes what this node sees, and returns whether enough others see the same. */
    boolean attest(String seen, Map<String, String> settings) {
        List<String> others = othersWithNotes(settings);
        long agreeing = 1
                + others.stream()
                        .filter(other -> seen.equals(settings.get(noteOf(other))))
                        .count();
        if (!seen.equals(settings.get(noteOf(self)))) {
            configure.accept(noteOf(self), seen);
        }
        return agreeing >= Math.min(WITNESSES, members.get().size() / 2 + 1) && 2 * agreeing > 1 + others.size();
    }

    /** A node that has seen another. */
    Optional<String> dissenter(String seen, Map<String, String> settings) {
        return othersWithNotes(settings).stream()
                .filter(other -> !seen.equals(settings.get(noteOf(other))))
                .findFirst();
    }

    private List<String> othersWithNotes(Map<String, String> settings) {
        return members.get().stream()
                .filter(member -> !member.equals(self) && settings.containsKey(noteOf(member)))
                .toList();
    }

    private String noteOf(String member) {
        return "gateway-seen-reference/" + place + '/' + member;
    }
}
