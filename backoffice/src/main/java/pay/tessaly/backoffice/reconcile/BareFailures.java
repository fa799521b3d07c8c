package pay.tessaly.backoffice.reconcile;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;

/**
 * The failures' rows on one page that have none of the cluster's references. Each gets its operation's from the gateway, and so
 * goes to the shard that books it. Another reading of the page may find no reference, so the shard of its id gets it in either case.
 */
final class BareFailures {
    private static final long PAUSE_MS = 2000;

    /** Payments in doubt wait for the feed. So after this many failures in a row, each row of a lane gets one try, and else stays as it is. */
    private static final int MAX_FAILURES = 8;

    private static final int MAX_LANES = 32;

    private final List<Settlements.Row> rows;
    private final References references;
    private final ArrayDeque<Integer> places = new ArrayDeque<>();
    private final Set<Long> completed = new HashSet<>();
    private int lanes;

    /** @param rows they are changed in place */
    BareFailures(List<Settlements.Row> rows, References references) {
        this.rows = rows;
        this.references = references;
        for (int place = 0; place < rows.size(); place++) {
            Settlements.Row row = rows.get(place);
            if (row.type().isFailure() && references.parse(row.reference()) == null) {
                places.add(place);
            }
        }
    }

    boolean isEmpty() {
        return places.isEmpty();
    }

    boolean hasCompleted(Settlements.Row row) {
        return !completed.isEmpty() && completed.contains(row.seq());
    }

    /** Runs on the reactor. Each lane has one request at a time. */
    void complete(Settlements gateway, Loop loop, Runnable done) {
        lanes = Math.min(MAX_LANES, places.size());
        for (int left = lanes; left > 0; left--) {
            readNext(gateway, loop, 0, done);
        }
    }

    private void readNext(Settlements gateway, Loop loop, int failures, Runnable done) {
        Integer place = places.poll();
        if (place == null) {
            if (--lanes == 0) {
                done.run();
            }
            return;
        }
        Settlements.Row row = rows.get(place);
        gateway.readReference(
                row.movement().id(),
                reference -> {
                    if (references.parse(reference) != null) {
                        rows.set(place, new Settlements.Row(row.seq(), row.movement(), reference));
                        completed.add(row.seq());
                    }
                    loop.execute(() -> readNext(gateway, loop, 0, done));
                },
                () -> {
                    if (failures + 1 < MAX_FAILURES) {
                        loop.schedule(PAUSE_MS, () -> {
                            places.addFirst(place);
                            readNext(gateway, loop, failures + 1, done);
                        });
                    } else {
                        loop.execute(() -> readNext(gateway, loop, failures, done));
                    }
                });
    }
}
