package pay.tessaly.backoffice.events;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;

/** Picks the events of some types from a history, or all if it is given no types. It works an event's type out only if its kind of record leaves a doubt. */
final class EventFilter implements Function<ShardHistory.Item, @Nullable Event> {
    private enum Wanted {
        NONE,
        SOME,
        ALL
    }

    private final List<String> types;
    private final Function<Event, Event.View> views;
    private final Map<Integer, Wanted> byKind = new HashMap<>();

    EventFilter(List<String> types, Function<Event, Event.View> views) {
        this.types = types;
        this.views = views;
    }

    @Override
    public @Nullable Event apply(ShardHistory.Item item) {
        Wanted wanted = byKind.computeIfAbsent(item.kind(), this::wanted);
        Event event = wanted == Wanted.NONE ? null : Event.of(item);
        return event == null
                        || wanted == Wanted.ALL
                        || types.contains(views.apply(event).type())
                ? event
                : null;
    }

    private Wanted wanted(int kind) {
        if (types.isEmpty()) {
            return Wanted.ALL;
        }
        List<String> given = EventTypes.ALL.stream()
                .filter(type -> EventTypes.canGive(kind, type))
                .toList();
        if (given.stream().noneMatch(types::contains)) {
            return Wanted.NONE;
        }
        return types.containsAll(given) ? Wanted.ALL : Wanted.SOME;
    }
}
