package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.OperationName;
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
    boolean isBooked(Difference found) {
        Movement row = found.either();
        if (found.owner().isEmpty()) {
            return isBookedElsewhere(row);
        }
        Movement booked = LateFact.findMovement(
                history, state.books().nameOf(found), state.books().shard());
        return booked != null && booked.type().isFailure() && termsOf(booked).equals(termsOf(row));
    }

    private boolean isBookedElsewhere(Movement row) {
        List<String> gateways = gatewaysOf(row);
        return row.parent().isEmpty() ? !gateways.isEmpty() : gateways.contains(row.parent());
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

    /** The rows that await a seller's failure may be of other payouts, at other gateways. */
    void bookedHere(Movement failure, OperationName name, long nowMs) {
        Books books = state.books();
        for (int number : breaksOf(failure, name.owner())) {
            if (name.storedAt(books.level()).payout().isEmpty()
                    || books.nameOf(requireNonNull(state.breaks().find(number)).difference())
                            .equals(name)) {
                state.withdraw(number, nowMs);
            }
        }
    }

    void bookedElsewhere(Movement failure, long nowMs) {
        if (!isBookedElsewhere(failure)) {
            var name = new OperationName("", "", failure.id());
            List<String> gateways = new ArrayList<>(gatewaysOf(failure));
            gateways.add(failure.parent());
            history.append(
                    Stored.BREAK_INDEX, toldKey(failure), out -> out.list(gateways, (each, to) -> to.text(each)));
            bookedHere(failure, name, nowMs);
            bookedHere(
                    new Movement(failure.id(), failure.type(), failure.currency(), failure.amount(), ""), name, nowMs);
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
