package pay.tessaly.client;

import java.util.List;

/**
 * Which events a reader wants. Keep one cursor for each selection.
 *
 * @param types empty for all
 */
public record EventSelection(List<String> types, int part, int parts) {
    public static final EventSelection ALL = ofTypes();

    public static EventSelection ofTypes(String... types) {
        return new EventSelection(List.of(types), 0, 1);
    }

    /** The share of one of several readers, which count from 0. Each event is in one share. */
    public EventSelection part(int reader, int readers) {
        return new EventSelection(types, reader, readers);
    }
}
