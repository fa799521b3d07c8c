package pay.tessaly.cli.adapter;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Movement;

/** Whether a late failure gets its row. No call makes an operation fail, so this looks for one that has. */
final class FailureCheck {
    private static final int RECENT_OPERATIONS = 50;
    private static final long ROW_LAG_MS = 10_000;

    private final ProtocolChecks protocol;
    private final ArrayDeque<String> recent = new ArrayDeque<>();
    private final Set<String> failureRows = new HashSet<>();
    private long seq;

    FailureCheck(ProtocolChecks protocol) {
        this.protocol = protocol;
    }

    Finding run() {
        readOn();
        List<String> ids = List.copyOf(recent);
        List<Boolean> declined = ids.isEmpty()
                ? List.of()
                : Parallel.all(ids.stream()
                        .<Supplier<Boolean>>map(id -> () -> isDeclined(id))
                        .toList());
        for (int each = 0; each < ids.size(); each++) {
            String id = ids.get(each);
            Breach.unless(
                    !declined.get(each) || getsItsRow(id),
                    () -> id + " succeeded and is now declined, but the feed has no row for that: "
                            + "a failure whose callback is lost would never be booked");
        }
        return failureRows.isEmpty()
                ? Finding.untested("the feed has no row for a late failure; have the provider fail a capture or refund "
                        + "that succeeded, and run this again")
                : Finding.passed("a late failure has a row in the feed");
    }

    private boolean isDeclined(String id) {
        return Adapter.statusOf(
                        Adapter.json(protocol.adapter().get(Adapter.pathOf(id)).body()))
                .equals("declined");
    }

    private boolean getsItsRow(String id) {
        return Adapter.within(ROW_LAG_MS, () -> {
                    readOn();
                    return Optional.of(id).filter(failureRows::contains);
                })
                .isPresent();
    }

    private void readOn() {
        seq = protocol.readFeed(seq, this::note);
    }

    private void note(Settlements.Row row) {
        Movement movement = row.movement();
        if (movement.type().isFailure()) {
            failureRows.add(movement.id());
        } else if (movement.type().failure() != null) {
            recent.add(movement.id());
            if (recent.size() > RECENT_OPERATIONS) {
                recent.remove();
            }
        }
    }
}
