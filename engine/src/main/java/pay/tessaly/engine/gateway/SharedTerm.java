package pay.tessaly.engine.gateway;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * One node's part in keeping a promise of the gateway's in the cluster's settings, where each node may have been told another.
 * Any node weakens the cluster's. A node that starts with another than the cluster's also notes its own, under its name, and once
 * every member has done so, the weakest of those holds. A weakening voids the notes from before it, and so does the removal of a
 * node that had noted a weaker one. So only a restart of every node since then brings a stronger one back.
 */
final class SharedTerm<T> {
    private static final long TICK_MS = 1000;
    private static final long FOUNDING_POLL_MS = 250;
    private static final String REMOVED = "";

    private final Setting<T> setting;
    private final T own;

    private final BinaryOperator<T> weaker;
    private @Nullable Boolean owesNote;

    SharedTerm(Setting<T> setting, T own, BinaryOperator<T> weaker) {
        this.setting = setting;
        this.own = own;
        this.weaker = weaker;
    }

    /** Goes on for as long as the node runs, which mends a write by an older node. */
    void keep(Reactor reactor, String self) {
        View view = reactor.view();
        boolean founded = view.hasPlacement() && view.placement().isFounded();
        if (founded) {
            offer(reactor, self, view.placement());
        }
        reactor.loop().schedule(founded ? TICK_MS : FOUNDING_POLL_MS, () -> keep(reactor, self));
    }

    /** Writes what is due now. */
    void offer(Reactor reactor, String self, Placement placement) {
        Map<String, String> changes = changes(
                self, placement.members(), placement.settingsUnder(setting.name()), GatewayWatch.offers(reactor));
        if (changes.keySet().equals(Set.of(noteOf(self))) && !changes.containsValue(REMOVED)) {
            changes.forEach((name, value) -> GatewayWatch.configure(reactor, name, value));
        } else if (!changes.isEmpty()) {
            GatewayWatch.revise(reactor, placement, setting.name(), changes);
        }
    }

    /**
     * The settings that this node should write now.
     *
     * @param offers whether it is this node's turn to write what any node could
     */
    Map<String, String> changes(String self, Collection<Member> members, Map<String, String> settings, boolean offers) {
        String sharedText = settings.get(setting.name());
        String ownText = setting.textOf(own);
        String noted = settings.get(noteOf(self));
        if (owesNote == null) {
            owesNote = sharedText != null && !sharedText.equals(ownText);
        }
        owesNote &= !ownText.equals(noted);
        Map<String, String> changes = new LinkedHashMap<>();
        if (sharedText == null) {
            changes.put(setting.name(), ownText);
        } else if (offers || weakens(own, setting.parse(sharedText))) {
            changes.putAll(review(setting.parse(sharedText), members, settings));
        }
        if (owesNote || (noted != null && !noted.equals(ownText))) {
            changes.put(noteOf(self), ownText);
        }
        return changes;
    }

    private Map<String, String> review(T shared, Collection<Member> members, Map<String, String> settings) {
        Map<String, T> notes = new TreeMap<>();
        settings.forEach((name, value) -> {
            if (name.startsWith(noteOf(""))) {
                notes.put(name, setting.parse(value));
            }
        });
        Set<String> present = members.stream()
                .filter(member -> member.state() != Member.State.REMOVED)
                .map(member -> noteOf(member.name()))
                .collect(Collectors.toSet());
        List<T> left = notes.keySet().stream()
                .filter(name -> !present.contains(name))
                .map(notes::get)
                .toList();
        T weakest = notes.values().stream().reduce(own, weaker);
        Map<String, String> changes = new LinkedHashMap<>();
        if (weakens(weakest, shared)) {
            changes.put(setting.name(), setting.textOf(weaker.apply(weakest, shared)));
            notes.forEach((name, note) -> {
                if (!weakens(note, shared)) {
                    changes.put(name, REMOVED);
                }
            });
        } else if (!left.isEmpty()) {
            notes.forEach((name, note) -> {
                if (!present.contains(name) || left.stream().anyMatch(term -> weakens(term, note))) {
                    changes.put(name, REMOVED);
                }
            });
        } else if (notes.size() == present.size() && !weakest.equals(shared)) {
            changes.put(setting.name(), setting.textOf(weakest));
        }
        return changes;
    }

    private boolean weakens(T term, T other) {
        return !weaker.apply(term, other).equals(other);
    }

    private String noteOf(String member) {
        return setting.name() + '/' + member;
    }
}
