package pay.tessaly.gatewaysimulator.rules;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.rules.Operation.Draft;
import pay.tessaly.gatewaysimulator.rules.Operation.Mark;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** The control calls for what a gateway does by itself, after the operations that it was asked for have settled. */
record LateFacts(Worker worker, Callbacks callbacks) {
    private static final int COUNT_MAX = 10_000;
    private static final int DRAWS_PER_FACT_MAX = 1000;
    private static final long AMOUNT_MAX = 999_999_999_999L;

    /** Names one operation, or asks for a count of random ones. */
    record Choice(@Nullable String operation, @Nullable Long amount, int count) {}

    record Money(@Nullable String currency, long amount) {}

    /** Runs on an operation that has succeeded and isn't reversed, under its lock. Gives what to call back about. */
    private interface Action {
        Operation on(Operation original, @Nullable Long amount);
    }

    Response chargeBack(Request request) {
        return act(request, Set.of(OperationType.CAPTURE), (capture, part) -> {
            long amount = partOf(capture.amount(), part);
            capture.mark(Mark.REVERSED);
            return create(OperationType.CHARGEBACK, amount, "", capture.labels(), capture);
        });
    }

    Response winDispute(Request request) {
        return act(request, Set.of(OperationType.CHARGEBACK), (chargeback, part) -> {
            long amount = partOf(chargeback.amount(), part);
            chargeback.mark(Mark.REVERSED);
            Operation capture = book().log.get(chargeback.parent());
            return create(OperationType.CHARGEBACK_REVERSAL, amount, "", capture.labels(), capture);
        });
    }

    Response returnPayout(Request request) {
        return act(request, Set.of(OperationType.PAYOUT), (payout, part) -> {
            long amount = partOf(payout.uncovered(), part);
            payout.cover(amount);
            if (payout.uncovered() == 0) {
                payout.mark(Mark.REVERSED);
            }
            return create(OperationType.PAYOUT_RETURN, amount, "", payout.labels(), payout);
        });
    }

    /** Its row stays in the feed, and its failure gets one too. */
    Response failLate(Request request) {
        Set<OperationType> types = ControlApi.body(request, Choice.class).operation == null
                ? Set.of(OperationType.CAPTURE, OperationType.REFUND)
                : Set.of(OperationType.CAPTURE, OperationType.REFUND, OperationType.PAYOUT);
        return act(request, types, (operation, part) -> {
            if (part != null) {
                throw Refusal.badRequest("an operation fails whole, so give no amount");
            }
            operation.failLate();
            book().feed.addFailure(operation);
            if (operation.type() == OperationType.REFUND) {
                book().log.get(operation.parent()).cover(-operation.amount());
            }
            return operation;
        });
    }

    /** A row with no parent and no reference. Only the feed tells of it. */
    Response addRow(Request request, OperationType type) {
        Money money = ControlApi.body(request, Money.class);
        long least = type == OperationType.FEE || type == OperationType.FEE_REVERSAL ? 1 : -AMOUNT_MAX;
        if (money.currency == null || !money.currency.matches("[A-Z]{3}")) {
            throw Refusal.badRequest("currency must be a code such as USD");
        }
        if (money.amount == 0 || money.amount < least || money.amount > AMOUNT_MAX) {
            throw Refusal.badRequest("amount must be from " + least + " to " + AMOUNT_MAX + ", and not 0");
        }
        Operation row = create(type, money.amount, money.currency, new Labels("", "", new TreeMap<>()), null);
        return new OperationJson(book()).list(List.of(row));
    }

    private Response act(Request request, Set<OperationType> types, Action action) {
        Choice choice = ControlApi.body(request, Choice.class);
        List<Operation> made = new ArrayList<>();
        if (choice.operation != null) {
            Operation original = book().find(choice.operation);
            if (original == null || !types.contains(original.type())) {
                throw Refusal.notFound("there is no operation " + choice.operation + " of a type that this call takes");
            }
            if (!tryOn(original, choice.amount, action, made)) {
                throw new Refusal(409, "not_reversible", "the operation hasn't succeeded, or is reversed already");
            }
        } else if (choice.count < 1 || choice.count > COUNT_MAX) {
            throw Refusal.badRequest("give an operation's id, or a count from 1 to " + COUNT_MAX);
        }
        long rows = book().feed.size();
        for (int draws = 0;
                choice.operation == null && made.size() < choice.count && draws < choice.count * DRAWS_PER_FACT_MAX;
                draws++) {
            Operation original = book().feed.operationAt(worker.dice().below(rows));
            if (original != null && original.isReal() && types.contains(original.type())) {
                tryOn(original, null, action, made);
            }
        }
        made.forEach(fact -> callbacks.announce(fact, fact.labels().reference(), false));
        return new OperationJson(book()).list(made);
    }

    private boolean tryOn(Operation original, @Nullable Long amount, Action action, List<Operation> made) {
        synchronized (book().lock(original)) {
            return original.status() == OperationStatus.SUCCEEDED
                    && !original.has(Mark.REVERSED)
                    && made.add(action.on(original, amount));
        }
    }

    private static long partOf(long most, @Nullable Long part) {
        long amount = requireNonNullElse(part, most);
        if (amount < 1 || amount > most) {
            throw Refusal.badRequest("amount must be from 1 to " + most);
        }
        return amount;
    }

    private Operation create(
            OperationType type, long amount, String currency, Labels labels, @Nullable Operation parent) {
        var order = new Order(type, amount, currency, "", "", labels);
        Operation made = book().create(new Draft(order, labels.encode(), parent, true, worker.nowUs()), false, false);
        book().endFirstCall(made, false, worker.nowUs());
        return made;
    }

    private Book book() {
        return worker.gateway().book;
    }
}
