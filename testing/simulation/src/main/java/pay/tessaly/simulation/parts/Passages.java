package pay.tessaly.simulation.parts;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.ReleaseEvents;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.money.part.SpentPermits;
import pay.tessaly.node.ShardStates;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Which parts have been through what, while they held something. An empty part would pass every comparison. */
final class Passages {
    enum Event {
        RESTART,
        MOVE,
        SPLIT,
        RESTORE,
        UPGRADE
    }

    private record Passage(String kind, PartTag tag, Event event) {}

    private final World world;
    private final Set<Passage> seen = new HashSet<>();

    Passages(World world) {
        this.world = world;
    }

    /** Only the newest forms count, or for an upgrade those before them. */
    void note(Event event, String kind, FeatureLevel level, Contents contents) {
        if (level == (event == Event.UPGRADE ? world.build() : FeatureLevel.LATEST)) {
            Contents empty = Contents.of(emptyState(kind, level));
            contents.sections().keySet().stream()
                    .filter(tag -> !contents.of(tag).equals(empty.of(tag)))
                    .forEach(tag -> seen.add(new Passage(kind, tag, event)));
            world.time().count("states compared: " + nameOf(event), 1);
        }
    }

    /** It has the parts that a node would give the shard, so this suite has no list of its own. */
    private ShardState emptyState(String kind, FeatureLevel level) {
        Placement placement = world.placement().orElseThrow();
        ShardState state = ShardStates.create(placement, placement.shards(kind).getFirst(), new ScratchHistory(null));
        state.apply(new Decoder(level.writeMark(new Encoder()).toBytes()), 0);
        return state;
    }

    /** The parts that have held nothing at any such event. */
    List<String> emptyAt(Event event) {
        return ShardKinds.ALL.stream()
                .flatMap(kind -> tagsOf(kind)
                        .filter(tag -> befalls(event, kind, tag) && !seen.contains(new Passage(kind, tag, event)))
                        .map(tag -> tag + " of the " + kind + " shards"))
                .toList();
    }

    /** {@link ReleaseEvents} has no section below V0_7, and from then on only the last moments' releases. The suites of pending funds check it. {@link SpentPermits} keeps all in the history. */
    private Stream<PartTag> tagsOf(String kind) {
        return emptyState(kind, FeatureLevel.LATEST).parts().stream()
                .filter(part -> !(part instanceof ReleaseEvents || part instanceof SpentPermits))
                .map(Part::tag);
    }

    void requireAll() {
        for (Event event : Event.values()) {
            List<String> empty = emptyAt(event);
            Violation.unless(
                    empty.isEmpty(), "%s was empty at every %s; have the Traffic fill it", empty, nameOf(event));
        }
        Set<PartTag> unused = EnumSet.complementOf(EnumSet.of(PartTag.PERMITS));
        ShardKinds.ALL.stream().flatMap(this::tagsOf).forEach(unused::remove);
        Violation.unless(unused.isEmpty(), "no shard has a part for %s", unused);
    }

    private boolean befalls(Event event, String kind, PartTag tag) {
        return switch (event) {
            case RESTART, MOVE, RESTORE -> true;
            case SPLIT -> kind.equals(ShardKinds.CHECKOUT);
            case UPGRADE -> world.build().atLeast(tag.since());
        };
    }

    private static String nameOf(Event event) {
        return event.name().toLowerCase(Locale.ROOT);
    }
}
