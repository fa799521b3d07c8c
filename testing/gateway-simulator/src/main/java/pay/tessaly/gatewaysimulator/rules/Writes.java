package pay.tessaly.gatewaysimulator.rules;

import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.gatewaysimulator.rules.Operation.Draft;
import pay.tessaly.gatewaysimulator.rules.Operation.Mark;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** Runs the calls that make operations: the key check, the effect, and what follows from it. */
final class Writes {
    private static final int KEY_CHARS_MAX = 128;
    private static final Response KEY_REUSED =
            new Refusal(422, "key_reused", "the idempotency key was used with another request").response();
    private static final Response RUNNING =
            new Refusal(409, "key_in_use", "the first request with this key is still running").response();
    private static final Response CANNOT_TELL =
            new Refusal(422, "outcome_unknown", "the request that stored an error may yet be completed").response();

    private final Worker worker;
    private final Book book;
    private final Callbacks callbacks;
    private final OperationJson json;
    /** Whether the key check just made an operation. It can only return the handle. */
    private boolean created;

    Writes(Worker worker, Callbacks callbacks) {
        this.worker = worker;
        this.book = worker.gateway().book;
        this.callbacks = callbacks;
        this.json = new OperationJson(book);
    }

    Work begin(OperationType type, Request request, Weather weather, Fault fault, long latencyUs) {
        String key = request.headers().get("idempotency-key");
        if (key == null || key.isEmpty() || key.length() > KEY_CHARS_MAX) {
            throw Refusal.badRequest("Idempotency-Key must have 1 to " + KEY_CHARS_MAX + " characters");
        }
        Order order = Order.parse(type, request.body(), book.oneCapture);
        var draft =
                new Draft(order, order.labels().encode(), parent(order), fault != Fault.ERROR_BEFORE, worker.nowUs());
        created = false;
        Operation operation = book.log.get(worker.gateway()
                .keys
                .update(key, known -> remembers(known, draft.createdUs()) ? known : create(key, draft, weather)));
        String reference = order.labels().reference();
        if (created) {
            return firstCall(operation, reference, weather, fault, latencyUs);
        } else if (!operation.matches(draft)) {
            return new Work.Answer(reference, () -> KEY_REUSED);
        } else if (!book.has(operation, Mark.ANSWERED)) {
            return new Work.Answer(reference, () -> RUNNING);
        }
        // A 500 belongs to the key, so a replay gets one only if the first call did.
        return new Work.Answer(
                reference, () -> book.has(operation, Mark.FAILED) ? Work.FAILURE : json.answer(operation));
    }

    /** It takes effect as it finishes. A copy that has passed the key check by then holds the key's lock until it can be found. */
    Work close(Request request) {
        JsonNode body = Order.tree(request.body());
        String key = Order.text(body.path("key"), "key", KEY_CHARS_MAX);
        String reference = Order.reference(body);
        return new Work.Answer(reference, () -> {
            worker.gateway().closedKeys.update(key, _ -> 1);
            worker.gateway().keys.get(key);
            return worker.gateway().uncompleted.containsKey(reference)
                    ? CANNOT_TELL
                    : json.closed(key, book.withReference(reference));
        });
    }

    private boolean remembers(int known, long nowUs) {
        return known != 0
                && worker.gateway().checksKeys()
                && nowUs - book.log.get(known).createdUs() < worker.gateway().keyTtlUs();
    }

    private @Nullable Operation parent(Order order) {
        if (order.parentId().isEmpty()) {
            return null;
        }
        boolean ofCapture = order.type() == OperationType.REFUND;
        return book.require(order.parentId(), ofCapture ? OperationType.CAPTURE : OperationType.AUTHORIZATION);
    }

    private int create(String key, Draft draft, Weather weather) {
        created = true;
        if (worker.gateway().closedKeys.get(key) != 0) {
            return storeError(new Draft(draft.order(), draft.labels(), draft.parent(), false, draft.createdUs()));
        }
        if (!draft.real()) {
            Long completesMs = worker.gateway().breaches().errorCompletesMs();
            if (completesMs != null) {
                worker.gateway().uncompleted.merge(draft.order().labels().reference(), 1, Integer::sum);
                worker.surroundings().schedule(completesMs * 1000, () -> complete(draft));
            }
            return storeError(draft);
        }
        OperationType type = draft.order().type();
        boolean pending = type != OperationType.AUTHORIZATION
                && (worker.dice().chance(weather.async()) || (draft.parent() != null && isSlow(type, draft.parent())));
        return book.create(draft, worker.dice().issuerDeclines(type, weather), pending)
                .handle();
    }

    private int storeError(Draft unreal) {
        return book.log.append(unreal, Decline.NONE, OperationStatus.DECLINED).handle();
    }

    private void complete(Draft failed) {
        var draft = new Draft(failed.order(), failed.labels(), failed.parent(), true, worker.nowUs());
        book.endFirstCall(book.create(draft, false, false), false, worker.nowUs());
        worker.gateway()
                .uncompleted
                .computeIfPresent(failed.order().labels().reference(), (_, count) -> count == 1 ? null : count - 1);
    }

    private Work firstCall(Operation operation, String reference, Weather weather, Fault fault, long latencyUs) {
        Magic magic = operation.type() == OperationType.AUTHORIZATION ? operation.magic() : Magic.NONE;
        boolean failed = fault.answers500() || !operation.isReal() || magic == Magic.ERROR;
        boolean pending = book.status(operation) == OperationStatus.PENDING;
        if (magic == Magic.ERROR || magic == Magic.TIMEOUT) {
            book.noteFault(reference);
        }
        if (operation.isReal()
                && !pending
                && magic != Magic.TIMEOUT
                && (magic != Magic.CHALLENGE || book.status(operation) != OperationStatus.REQUIRES_ACTION)
                && (failed || fault != Fault.NONE || worker.dice().chance(weather.echoCallback()))) {
            // Half of these overtake the answer.
            worker.surroundings()
                    .schedule(
                            worker.dice().below(2 * latencyUs), () -> callbacks.announce(operation, reference, false));
        }
        return new FirstCall(operation.handle(), failed, pending, magic == Magic.TIMEOUT);
    }

    /** Nearly every call waits as one of these, so it holds no other object for the collector to copy. */
    private final class FirstCall implements Work {
        private final int handle;
        private final boolean failed;
        private final boolean pending;
        private final boolean unanswered;

        FirstCall(int handle, boolean failed, boolean pending, boolean unanswered) {
            this.handle = handle;
            this.failed = failed;
            this.pending = pending;
            this.unanswered = unanswered;
        }

        @Override
        public String reference() {
            return book.log.get(handle).labels().reference();
        }

        @Override
        public @Nullable Response finish() {
            Operation operation = book.log.get(handle);
            book.endFirstCall(operation, failed, worker.nowUs());
            if (pending && operation.magic() != Magic.STUCK_CAPTURE) {
                decideLater(operation, reference());
            }
            if (unanswered) {
                return null;
            }
            return failed ? FAILURE : json.answer(operation);
        }
    }

    private void decideLater(Operation pending, String reference) {
        Counters counters = worker.gateway().counters;
        counters.begun.increment();
        long delayUs = isSlow(pending.type(), pending)
                ? Magic.SLOW_CAPTURE_US
                : worker.dice().latencyUs(worker.weather());
        worker.surroundings().schedule(delayUs, () -> {
            book.decide(pending, worker.nowUs());
            counters.ended.increment();
            callbacks.announce(pending, reference, true);
        });
    }

    private static boolean isSlow(OperationType type, Operation ofFamily) {
        return type == OperationType.CAPTURE
                && (ofFamily.magic() == Magic.SLOW_CAPTURE || ofFamily.magic() == Magic.STUCK_CAPTURE);
    }
}
