package pay.tessaly.money.reconcile;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * Pairs unknown rows with the failures that they turn out to be, since V0_4. A failure has no record that a row must match, so
 * nothing else would show that both have counted. A row is the failure if it has its id, and moves the same money the same way.
 * Whichever comes second takes the row's break back.
 *
 * <p>A row that names no owner is on the shard of its id, and has its gateway's name as its parent. That shard is
 * {@link ReconcileCommand.FailedElsewhere told} of each failure. A row that release 0.3 read names no gateway, and pairs with any.
 */
record UnknownFailures(ShardHistory history, Reconciliation state) {
    /** Whether this row, as it is now understood, is a failure that is booked. */
    boolean isBooked(Movement row, String owner) {
        if (owner.isEmpty()) {
            List<String> gateways = gatewaysOf(row);
            return row.parent().isEmpty() ? !gateways.isEmpty() : gateways.contains(row.parent());
        }
        Movement booked =
                LateFact.findMovement(history, row.id(), owner, state.books().level());
        return booked != null && booked.type().isFailure() && termsOf(booked).equals(termsOf(row));
    }

    /** Notes the break of a row whose failure isn't booked, and may yet be. */
    void await(Movement row, String owner, int breakNumber) {
        List<Integer> numbers = new ArrayList<>(breaksOf(row, owner));
        numbers.add(breakNumber);
        history.append(
                Stored.BREAK_INDEX, rowsKey(row, owner), out -> out.list(numbers, (each, to) -> to.number(each)));
    }

    boolean awaits(Movement row, String owner, int breakNumber) {
        return breaksOf(row, owner).contains(breakNumber);
    }

    void bookedHere(Movement failure, String owner, long nowMs) {
        breaksOf(failure, owner).forEach(number -> state.withdraw(number, nowMs));
    }

    void bookedElsewhere(Movement failure, long nowMs) {
        if (!isBooked(failure, "")) {
            List<String> gateways = new ArrayList<>(gatewaysOf(failure));
            gateways.add(failure.parent());
            history.append(
                    Stored.BREAK_INDEX, toldKey(failure), out -> out.list(gateways, (each, to) -> to.text(each)));
            bookedHere(failure, "", nowMs);
            bookedHere(new Movement(failure.id(), failure.type(), failure.currency(), failure.amount(), ""), "", nowMs);
        }
    }

    /** Those at which a failure with these terms is booked. */
    private List<String> gatewaysOf(Movement row) {
        ShardHistory.Item item = history.find(toldKey(row));
        return item == null ? List.of() : item.value().list(Decoder::text);
    }

    private List<Integer> breaksOf(Movement row, String owner) {
        ShardHistory.Item item = history.find(rowsKey(row, owner));
        return item == null ? List.of() : item.value().list(Decoder::count);
    }

    private static String rowsKey(Movement row, String owner) {
        return "!unknown@" + (owner.isEmpty() ? row.parent() : owner) + ':' + termsOf(row);
    }

    private static String toldKey(Movement row) {
        return "!failed:" + termsOf(row);
    }

    private static String termsOf(Movement row) {
        return row.currency() + ':' + row.net() + ':' + row.id();
    }
}
