package pay.tessaly.backoffice.reconcile;

import java.util.ArrayDeque;
import java.util.List;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;

/**
 * The failures' rows on one page that have none of the cluster's references. Each gets its operation's from the gateway, and so
 * goes to the shard that hears its callback. Any other shard would count the failure a second time.
 */
final class BareFailures {
    private static final long PAUSE_MS = 2000;

    /** Payments in doubt wait for the feed. So after this many failures in a row, each row gets one try, and else stays as it is. */
    private static final int MAX_FAILURES = 8;

    private final List<Settlements.Row> rows;
    private final References references;
    private final ArrayDeque<Integer> places = new ArrayDeque<>();
    private int failures;

    /** @param rows they are changed in place */
    BareFailures(List<Settlements.Row> rows, References references) {
        this.rows = rows;
        this.references = references;
        for (int place = 0; place < rows.size(); place++) {
            Settlements.Row row = rows.get(place);
            if (row.movement().type().isFailure() && references.parse(row.reference()) == null) {
                places.add(place);
            }
        }
    }

    boolean isEmpty() {
        return places.isEmpty();
    }

    /** Runs on the reactor, with one request at a time. */
    void complete(Settlements gateway, Loop loop, Runnable done) {
        if (places.isEmpty()) {
            done.run();
            return;
        }
        Runnable goOn = () -> complete(gateway, loop, done);
        Settlements.Row row = rows.get(places.element());
        gateway.readReference(
                row.movement().id(),
                reference -> {
                    failures = 0;
                    int place = places.remove();
                    if (references.parse(reference) != null) {
                        rows.set(place, new Settlements.Row(row.seq(), row.movement(), reference));
                    }
                    loop.execute(goOn);
                },
                () -> {
                    if (++failures < MAX_FAILURES) {
                        loop.schedule(PAUSE_MS, goOn);
                    } else {
                        places.remove();
                        loop.execute(goOn);
                    }
                });
    }
}
