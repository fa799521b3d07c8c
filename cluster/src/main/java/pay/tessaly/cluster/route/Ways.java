package pay.tessaly.cluster.route;

import pay.tessaly.cluster.host.Loop;

/**
 * Chooses the {@link Way} of one reactor's calls. They are relayed once that saves packets at their busier end, and until they are
 * more than a relay can carry for a whole cell. For most calls that end is the caller. For those to a {@link Cells#isHub hub} it is
 * the hub, which can have thousands a second while each caller has a few.
 */
final class Ways {
    private static final double SHORTEST_PACES_PER_S = 1000.0 / Pace.SHORTEST_CALLS_MS;
    private static final double LONGEST_PACES_PER_S = 1000.0 / Pace.LONGEST_CALLS_MS;

    /** With this many calls for each peer in each interval, direct packets are full enough to be worth the hops saved. */
    private static final double DENSE_CALLS = 1.0 / 3;

    private static final double MAX_CALLS_PER_S = 4000;

    /** A busy shard's calls are few, since each is a large batch. Its relay is as busy, and would only queue them. */
    private static final double MAX_BYTES_PER_S = 256 << 10;

    /** How far a rate must leave its range to end relaying, since each switch may reorder messages. */
    private static final double HYSTERESIS = 1.3;

    private final Loop loop;
    private final View view;
    private final Flow all;
    private final Flow toHubs;
    private final Flow toOthers;

    Ways(Loop loop, View view) {
        this.loop = loop;
        this.view = view;
        all = new Flow(loop.nowMs());
        toHubs = new Flow(loop.nowMs());
        toOthers = new Flow(loop.nowMs());
    }

    /** Counts a new call to another node. */
    Way ofCall(int shard, int bytes) {
        if (!Pace.appliesTo(view)) {
            return Way.STRAIGHT;
        }
        Cells cells = view.cells();
        long nowMs = loop.nowMs();
        double mostPerS = Math.min(MAX_CALLS_PER_S, SHORTEST_PACES_PER_S * DENSE_CALLS * view.memberCount());
        all.count(bytes, SHORTEST_PACES_PER_S, mostPerS, nowMs);
        // The least rates give the cell a call for each hub, or for each other cell, in each of the longest paces.
        if (cells.isHub(shard)) {
            toHubs.count(bytes, LONGEST_PACES_PER_S * cells.hubCount() / cells.usualSize, MAX_CALLS_PER_S, nowMs);
        } else {
            toOthers.count(bytes, LONGEST_PACES_PER_S, mostPerS, nowMs);
        }

        if (all.isInRange && toOthers.isInRange) {
            // The relay then fills a packet for every cell, and calls to hubs ride in those.
            return Way.THROUGH_BOTH_CELLS;
        } else if (cells.isHub(shard) && toHubs.isInRange) {
            // It fills one for each hub or for each cell, whichever are fewer.
            return cells.hubCount() <= cells.usualSize ? Way.THROUGH_CALLERS_CELL : Way.THROUGH_BOTH_CELLS;
        }
        return Way.STRAIGHT;
    }

    private static final class Flow {
        private final RateMeter calls;
        private final RateMeter bytes;
        private boolean isInRange;

        Flow(long nowMs) {
            calls = new RateMeter(nowMs);
            bytes = new RateMeter(nowMs);
        }

        void count(int callBytes, double leastPerS, double mostPerS, long nowMs) {
            calls.count();
            bytes.add(callBytes);
            double perS = calls.perS(nowMs);
            double bytesPerS = bytes.perS(nowMs);
            double slack = isInRange ? HYSTERESIS : 1;
            isInRange = perS * slack >= leastPerS && perS <= mostPerS * slack && bytesPerS <= MAX_BYTES_PER_S * slack;
        }
    }
}
