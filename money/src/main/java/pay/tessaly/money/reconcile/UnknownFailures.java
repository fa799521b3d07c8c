package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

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
                withdraw(number, nowMs);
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

    /** Answers with the break as it now is. */
    Reply resolveUnknown(ReconcileCommand.ResolveUnknown asked, long nowMs) {
        Break found = state.breaks().find(asked.number());
        if (found == null) {
            return Verdict.NOT_FOUND;
        }
        Difference known = Breaks.asTold(found, asked);
        if (known == null) {
            return Reply.of(found);
        }
        boolean mayBeFailure = state.keepsDeclines() && !known.amounts().isEmpty();
        if (mayBeFailure && isBooked(known)) {
            withdraw(found.number(), nowMs);
        } else {
            Sums cleared = new Sums();
            state.breaks().resolveUnknown(found, known, asked, cleared, nowMs);
            state.countOnBothSides(cleared);
            if (mayBeFailure) {
                await(known.either(), known.owner(), found.number());
            }
        }
        return Reply.of(requireNonNull(state.breaks().find(found.number())));
    }

    /** Whether it is an unknown row's, and has moved money that a failure's booking wouldn't take back. */
    boolean isUnpaired(Break found) {
        Difference row = found.difference();
        return row.cause() == Difference.Cause.UNKNOWN_ROW
                && !row.amounts().isEmpty()
                && !awaits(row.either(), row.owner(), found.number());
    }

    void pairResolved(Break found, long nowMs) {
        if (!isUnpaired(found) || !state.books().ownership().owns(found.subject())) {
            return;
        }
        Difference row = found.difference();
        if (isBooked(row)) {
            withdraw(found.number(), nowMs);
        } else {
            await(row.either(), row.owner(), found.number());
        }
    }

    /** An unknown row has turned out to be a failure that is booked. */
    private void withdraw(int breakNumber, long nowMs) {
        Sums cleared = new Sums();
        state.breaks().withdraw(breakNumber, cleared, nowMs);
        state.countOnBothSides(cleared);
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
