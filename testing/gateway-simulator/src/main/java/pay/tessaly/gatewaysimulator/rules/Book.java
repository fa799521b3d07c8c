package pay.tessaly.gatewaysimulator.rules;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.rules.Operation.Draft;
import pay.tessaly.gatewaysimulator.rules.Operation.Mark;

/**
 * The operations, and the rules for what may be captured, voided and refunded. An authorization or payout and all that
 * descends from it is a family, and has one lock. Locks are taken in this order: key, family, feed, log. That of the
 * reference index is never held while taking another.
 */
final class Book {
    private static final int CAPTURES_MAX = 50;
    private static final long SEARCH_LAG_US_MAX = 2_000_000;

    final OperationLog log = new OperationLog();
    final OperationIds ids;
    final SettlementFeed feed;

    /** Where shoppers reach the gateway. */
    volatile String address = "http://gateway.invalid";

    volatile boolean voidSparesChallenge;
    volatile boolean declinesDisputedRefunds;
    volatile boolean oneCapture;

    /** 0 if holds never expire. */
    volatile long holdUs;

    private final Object[] familyLocks;
    private final TextIndex byReference;
    private final TextIndex faultedReferences;

    Book(long salt, int stripes) {
        ids = new OperationIds(HashCommon.murmurHash3(salt + 1), log);
        feed = new SettlementFeed(log, ids);
        byReference = new TextIndex(stripes);
        faultedReferences = new TextIndex(stripes);
        familyLocks = new Object[stripes];
        Arrays.setAll(familyLocks, _ -> new Object());
    }

    @Nullable
    Operation find(String id) {
        int handle = ids.handle(id);
        return handle != 0 && log.keeps(handle) && log.get(handle).isReal() ? log.get(handle) : null;
    }

    Operation require(String id, OperationType type) {
        Operation operation = find(id);
        if (operation == null || operation.type() != type) {
            throw Refusal.notFound("there is no " + type.label() + " " + id);
        }
        return operation;
    }

    /** Makes the operation. A pending one's outcome is fixed now, so a capture can succeed after a later void. */
    Operation create(Draft draft, boolean issuerDeclines, boolean pending) {
        Operation parent = draft.parent();
        Operation operation;
        if (parent == null) {
            operation = appendRoot(draft, issuerDeclines, pending);
        } else {
            synchronized (lock(parent)) {
                operation = append(draft, decline(draft, parent, issuerDeclines), pending);
                if (operation.type() == OperationType.CAPTURE) {
                    parent.addCapture(operation);
                }
                boolean covers = operation.type() == OperationType.CAPTURE || operation.type() == OperationType.REFUND;
                if (covers && operation.decline() == Decline.NONE) {
                    parent.cover(operation.amount());
                }
            }
        }
        byReference.update(draft.order().labels().reference(), earlier -> {
            operation.follow(earlier);
            return operation.handle();
        });
        return operation;
    }

    private Operation appendRoot(Draft draft, boolean issuerDeclines, boolean pending) {
        Magic magic = Magic.of(draft.order().paymentMethod());
        if (issuerDeclines || magic == Magic.DECLINE) {
            return append(draft, Decline.ISSUER_DECLINED, pending);
        } else if (magic != Magic.CHALLENGE) {
            return append(draft, Decline.NONE, pending);
        }
        return draft.order().labels().destination().isEmpty()
                ? append(draft, Decline.AUTHENTICATION_REQUIRED, false)
                : log.append(draft, Decline.NONE, OperationStatus.REQUIRES_ACTION);
    }

    /** Returns false, and changes nothing, unless the authorization waits for its shopper. */
    boolean endChallenge(Operation authorization, Decline decline, long nowUs) {
        synchronized (lock(authorization)) {
            boolean waits = authorization.status() == OperationStatus.REQUIRES_ACTION;
            if (waits) {
                authorization.endChallenge(decline, nowUs);
            }
            return waits;
        }
    }

    private Decline decline(Draft draft, Operation parent, boolean issuerDeclines) {
        Order order = draft.order();
        Magic magic = parent.magic();
        if (order.type() == OperationType.CAPTURE) {
            if (parent.status() != OperationStatus.SUCCEEDED) {
                return Decline.AUTHORIZATION_DECLINED;
            } else if (parent.has(Mark.VOIDED)) {
                return Decline.AUTHORIZATION_VOIDED;
            } else if (holdUs > 0 && draft.createdUs() >= parent.createdUs() + holdUs) {
                return Decline.AUTHORIZATION_EXPIRED;
            } else if (order.amount() > parent.uncovered()) {
                return Decline.EXCEEDS_AUTHORIZATION;
            } else if (parent.captures() >= (oneCapture ? 1 : CAPTURES_MAX)) {
                return Decline.TOO_MANY_CAPTURES;
            }
            issuerDeclines |=
                    magic == Magic.DECLINE_CAPTURE || (magic == Magic.DECLINE_SECOND_CAPTURE && parent.captures() > 0);
        } else if (order.type() == OperationType.REFUND) {
            if (parent.status() != OperationStatus.SUCCEEDED) {
                return Decline.CAPTURE_NOT_SUCCEEDED;
            } else if (order.amount() > parent.uncovered() - (declinesDisputedRefunds ? disputed(parent) : 0)) {
                return Decline.EXCEEDS_CAPTURE;
            }
            issuerDeclines |=
                    magic == Magic.DECLINE_REFUND && order.labels().metadata().containsKey("refund");
        }
        return issuerDeclines ? Decline.ISSUER_DECLINED : Decline.NONE;
    }

    /** What chargebacks have taken of a capture, and no won dispute has given back. */
    private long disputed(Operation capture) {
        return withReference(capture.labels().reference()).stream()
                .filter(each -> each.parent() == capture.handle())
                .mapToLong(each -> switch (each.type()) {
                    case CHARGEBACK -> each.amount();
                    case CHARGEBACK_REVERSAL -> -each.amount();
                    default -> 0;
                })
                .sum();
    }

    private Operation append(Draft draft, Decline decline, boolean pending) {
        Operation operation = log.append(draft, decline, pending ? OperationStatus.PENDING : decline.outcome());
        if (!pending) {
            takeEffect(operation);
        }
        return operation;
    }

    void decide(Operation pending, long nowUs) {
        synchronized (lock(pending)) {
            pending.decide(nowUs);
            takeEffect(pending);
        }
    }

    private void takeEffect(Operation decided) {
        if (decided.type() == OperationType.VOID) {
            Operation authorization = log.get(decided.parent());
            authorization.mark(Mark.VOIDED);
            if (!voidSparesChallenge) {
                endChallenge(authorization, Decline.AUTHORIZATION_VOIDED, decided.decidedUs());
            }
        } else if (decided.type() != OperationType.AUTHORIZATION && decided.decline() == Decline.NONE) {
            feed.add(decided);
        }
    }

    void endFirstCall(Operation operation, boolean failed, long nowUs) {
        synchronized (lock(operation)) {
            operation.mark(Mark.ANSWERED);
            if (failed) {
                operation.mark(Mark.FAILED);
            }
            operation.workUntil(nowUs);
        }
    }

    boolean has(Operation operation, Mark mark) {
        synchronized (lock(operation)) {
            return operation.has(mark);
        }
    }

    OperationStatus status(Operation operation) {
        synchronized (lock(operation)) {
            return operation.status();
        }
    }

    /** Whether it is an authorization that reserves money, or may yet. */
    boolean isOpenHold(Operation operation) {
        synchronized (lock(operation)) {
            return operation.isReal()
                    && operation.type() == OperationType.AUTHORIZATION
                    && operation.status() != OperationStatus.DECLINED
                    && !operation.has(Mark.VOIDED)
                    && operation.uncovered() > 0
                    && !(oneCapture && operation.captures() > 0);
        }
    }

    List<Operation> captures(Operation authorization) {
        List<Operation> captures = new ArrayList<>();
        synchronized (lock(authorization)) {
            for (int next = authorization.lastCapture();
                    next != 0;
                    next = captures.getLast().earlierCapture()) {
                captures.add(log.get(next));
            }
        }
        return captures.reversed();
    }

    /** Oldest first, with no lag. */
    List<Operation> withReference(String reference) {
        List<Operation> found = new ArrayList<>();
        for (int next = byReference.get(reference);
                next != 0 && log.keeps(next);
                next = log.get(next).earlierWithReference()) {
            found.add(log.get(next));
        }
        return found.reversed();
    }

    /** Each operation shows in the search after a lag of its own. */
    List<Operation> search(String reference, long nowUs, long leastLagUs) {
        return withReference(reference).stream()
                .filter(each -> {
                    long lagUs = Math.floorMod(HashCommon.murmurHash3(ids.salt() + each.handle()), SEARCH_LAG_US_MAX);
                    return each.createdUs() + Math.max(lagUs, leastLagUs) <= nowUs;
                })
                .toList();
    }

    /** Faults are noted by reference, because a dropped request has no operation yet. */
    void noteFault(String reference) {
        faultedReferences.update(reference, _ -> 1);
    }

    OperationRecord describe(Operation operation) {
        Labels labels = operation.labels();
        Labels family = operation.parent() == 0 ? labels : root(operation).labels();
        Labels leg = operation.type() == OperationType.REFUND
                ? log.get(operation.parent()).labels()
                : labels;
        boolean faulted = faultedReferences.get(labels.reference()) != 0;
        synchronized (lock(operation)) {
            return new OperationRecord(
                    ids.id(operation.handle()),
                    operation.type(),
                    operation.status(),
                    operation.status() == OperationStatus.DECLINED && operation.decline() == Decline.ISSUER_DECLINED,
                    operation.amount(),
                    operation.currency(),
                    operation.parent() == 0 ? null : ids.id(operation.parent()),
                    family.metadata().get("checkout"),
                    root(operation).type() == OperationType.PAYOUT
                            ? family.destination()
                            : leg.metadata().get("seller"),
                    family.metadata().get("payout"),
                    labels.metadata().get("refund"),
                    operation.createdUs(),
                    operation.decidedUs(),
                    operation.workEndUs(),
                    faulted);
        }
    }

    private Operation root(Operation operation) {
        return operation.parent() == 0 ? operation : root(log.get(operation.parent()));
    }

    Object lock(Operation operation) {
        return familyLocks[Math.floorMod(HashCommon.mix(root(operation).handle()), familyLocks.length)];
    }

    /**
     * Forgets the oldest pages, up to the first with an operation that is open, was made at this time or later, or has a row that
     * nobody has read. Returns whether it forgot any.
     */
    boolean forgetBefore(long timeUs) {
        int end = log.firstPage();
        int limit = Math.min(feed.firstUnreadPage(), log.pages() - 1);
        while (end < limit && log.page(end).stream().allMatch(each -> each.createdUs() < timeUs && isSettled(each))) {
            end++;
        }
        // Another dialect keeps records of its own, which name the operations.
        if (!log.canStartAt(end) || ids.isRenamed()) {
            return false;
        }
        feed.forgetBefore(end);
        log.forgetBefore(end);
        byReference.retain(log::keeps);
        return true;
    }

    private boolean isSettled(Operation operation) {
        return (!operation.isReal() || has(operation, Mark.ANSWERED))
                && status(operation) != OperationStatus.PENDING
                && !isOpenHold(operation);
    }

    void save(DataOutput out) throws IOException {
        log.save(out);
        feed.save(out);
        byReference.save(out);
        faultedReferences.save(out);
    }

    /** Calls and decisions that were under way end now, since their timers are gone. */
    void load(DataInput in, long nowUs) throws IOException {
        log.load(in);
        feed.load(in);
        byReference.load(in);
        faultedReferences.load(in);
        for (int page = log.firstPage(); page < log.pages(); page++) {
            for (Operation operation : log.page(page)) {
                if (!operation.has(Mark.ANSWERED)) {
                    endFirstCall(operation, !operation.isReal(), nowUs);
                }
                if (operation.status() == OperationStatus.PENDING) {
                    decide(operation, nowUs);
                }
            }
        }
    }
}
