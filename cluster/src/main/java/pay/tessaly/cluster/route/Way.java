package pay.tessaly.cluster.route;

import java.util.List;

/** How a call travels. Its answer goes back the same way. */
enum Way {
    STRAIGHT,
    /** Through the relay of the caller's cell, and then that of the shard's. */
    THROUGH_BOTH_CELLS,
    /** To a {@link Cells#isHub hub}. Every cell calls that, so a relay near it would only get its packets on top of its own. */
    THROUGH_CALLERS_CELL;

    static final List<Way> ALL = List.of(values());
}
