package pay.tessaly.engine.gateway;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * One node's part in keeping a promise of the gateway's in the cluster's settings, where each node may have been told another.
 * Any node weakens the cluster's. A node that starts with another than the cluster's also notes its own, under its name, and once
 * every member has done so, the weakest of those holds. So neither a restart nor the loss of one node brings a stronger one back.
 */
final class SharedTerm<T> {
    private static final long TICK_MS = 1000;
    private static final long FOUNDING_POLL_MS = 250;

    private final String setting;
    private final T own;
    private final Function<String, T> parse;
    private final Function<T, String> format;
    private final BinaryOperator<T> weaker;
    private @Nullable Boolean startedWithAnother;

    SharedTerm(String setting, T own, Function<String, T> parse, Function<T, String> format, BinaryOperator<T> weaker) {
        this.setting = setting;
        this.own = own;
        this.parse = parse;
        this.format = format;
        this.weaker = weaker;
    }

    /** Goes on for as long as the node runs, which mends a write that crossed another. */
    void keep(Reactor reactor, String self) {
        View view = reactor.view();
        boolean founded = view.hasPlacement() && view.placement().isFounded();
        if (founded) {
            Placement placement = view.placement();
            changes(self, placement.members(), placement.settings(), GatewayWatch.offers(reactor))
                    .forEach((name, value) -> GatewayWatch.configure(reactor, name, value));
        }
        reactor.loop().schedule(founded ? TICK_MS : FOUNDING_POLL_MS, () -> keep(reactor, self));
    }

    /**
     * The settings that this node should write now.
     *
     * @param offers whether it is this node's turn to write what any node could
     */
    Map<String, String> changes(String self, Collection<Member> members, Map<String, String> settings, boolean offers) {
        String shared = settings.get(setting);
        String ownText = format.apply(own);
        boolean first = startedWithAnother == null;
        if (startedWithAnother == null) {
            startedWithAnother = shared != null && !shared.equals(ownText);
        }
        Map<String, String> changes = new LinkedHashMap<>();
        String noted = settings.get(noteOf(self));
        if (noted == null ? startedWithAnother : !noted.equals(ownText)) {
            changes.put(noteOf(self), ownText);
        }
        if (first || offers) {
            List<Member> present = members.stream()
                    .filter(member -> member.state() != Member.State.REMOVED)
                    .toList();
            List<T> notes = present.stream()
                    .map(member -> settings.get(noteOf(member.name())))
                    .filter(Objects::nonNull)
                    .map(parse)
                    .toList();
            T agreed = notes.stream().reduce(own, weaker);
            if (shared != null && notes.size() < present.size()) {
                agreed = weaker.apply(agreed, parse.apply(shared));
            }
            if (!format.apply(agreed).equals(shared)) {
                changes.put(setting, format.apply(agreed));
            }
        }
        return changes;
    }

    private String noteOf(String member) {
        return setting + '/' + member;
    }
}
