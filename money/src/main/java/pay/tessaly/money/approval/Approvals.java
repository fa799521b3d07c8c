package pay.tessaly.money.approval;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * Decides, on the home ledger shard alone, whether a limited key's request may be made. One shard takes all of a key's claims in
 * one order, so its limit holds whichever shards its requests go to. A claim commits before its request is sent, so a crash between
 * the two can use up allowance but never exceed it. Keys with no allowance never come here.
 */
public final class Approvals implements Part {
    public static final int MAX_OPEN = 1000;

    /** One key can't fill the list for all others. */
    public static final int MAX_OPEN_OF_A_KEY = 100;

    private final ShardHistory history;
    private final Spending spending;
    private final Map<String, Approval> open = new LinkedHashMap<>();

    public Approvals(ShardHistory history) {
        this.history = history;
        spending = new Spending(history);
    }

    @Override
    public Reply apply(Decoder in, long nowMs, Effects effects) {
        overdue(nowMs)
                .toList()
                .forEach(each -> save(each.become(Approval.Status.EXPIRED, Requester.UNKNOWN, "", nowMs)));
        return switch (ApprovalCommand.read(in)) {
            case ApprovalCommand.Claim claim -> claim(claim, nowMs, effects);
            case ApprovalCommand.Approve(String id, Requester by) ->
                change(id, found -> approve(found, by, nowMs, effects));
            case ApprovalCommand.Reject(String id, Requester by) ->
                change(id, found -> reject(found, by, nowMs, effects));
            case ApprovalCommand.Reopen(String id, Requester by) ->
                change(id, found -> reopen(found, by, nowMs, effects));
            case ApprovalCommand.Finish(String id, String error) -> change(id, found -> finish(found, error, nowMs));
            case ApprovalCommand.ExpireOverdue() -> Verdict.OK;
        };
    }

    private Reply change(String id, Function<Approval, Verdict> step) {
        Approval found = find(id);
        Verdict verdict = found == null ? Verdict.NOT_FOUND : step.apply(found);
        return verdict == Verdict.OK ? show(id) : verdict;
    }

    private Reply claim(ApprovalCommand.Claim claim, long nowMs, Effects effects) {
        SavedRequest request = claim.request();
        if (find(request.id()) == null) {
            if (hasOtherAt(request)) {
                return Verdict.OTHER_AWAITS_APPROVAL;
            }
            Approval.Cause cause = causeOf(claim, nowMs);
            if (cause == null) {
                return Reply.of(out -> out.flag(false));
            }
            Verdict saved = ask(Approval.asked(request, cause, claim.requester(), nowMs), effects);
            if (saved != Verdict.OK) {
                return saved;
            }
        }
        Approval needed = requireNonNull(find(request.id()));
        return Reply.of(out -> needed.write(out.flag(true)));
    }

    /** Null if the request is within the allowance, and has been counted. */
    private Approval.@Nullable Cause causeOf(ApprovalCommand.Claim claim, long nowMs) {
        SavedRequest request = claim.request();
        if (request.amount() == 0) {
            return Approval.Cause.UNBOUNDED;
        }
        if (request.amount() > claim.approvalAbove()) {
            return Approval.Cause.APPROVAL_ABOVE;
        }
        return spending.count(request, claim.requester().key(), claim.dailyAmount(), nowMs)
                ? null
                : Approval.Cause.DAILY_AMOUNT;
    }

    private boolean hasOtherAt(SavedRequest request) {
        return open.values().stream().anyMatch(each -> each.request().path().equals(request.path()));
    }

    private Verdict ask(Approval asked, Effects effects) {
        long ofKey = open.values().stream()
                .filter(each -> each.requester().key().equals(asked.requester().key()))
                .count();
        if (open.size() >= MAX_OPEN || ofKey >= MAX_OPEN_OF_A_KEY) {
            return Verdict.TOO_MANY_APPROVALS;
        }
        return record(asked, "approval.requested", asked.requester(), effects);
    }

    private Verdict approve(Approval found, Requester by, long nowMs, Effects effects) {
        if (found.wasAskedBy(by)) {
            return Verdict.OWN_REQUEST;
        }
        return switch (found.status()) {
            case AWAITING_APPROVAL ->
                record(found.become(Approval.Status.APPROVED, by, "", nowMs), "approval.approved", by, effects);
            case APPROVED, COMPLETED, FAILED -> Verdict.OK;
            case REJECTED, EXPIRED -> Verdict.ALREADY_DECIDED;
        };
    }

    private Verdict reject(Approval found, Requester by, long nowMs, Effects effects) {
        return switch (found.status()) {
            case AWAITING_APPROVAL ->
                record(found.become(Approval.Status.REJECTED, by, "", nowMs), "approval.rejected", by, effects);
            case REJECTED, EXPIRED -> Verdict.OK;
            case APPROVED, COMPLETED, FAILED -> Verdict.ALREADY_DECIDED;
        };
    }

    private Verdict reopen(Approval found, Requester by, long nowMs, Effects effects) {
        return switch (found.status()) {
            case AWAITING_APPROVAL -> Verdict.OK;
            case APPROVED, COMPLETED -> Verdict.ALREADY_DECIDED;
            case FAILED, REJECTED, EXPIRED ->
                hasOtherAt(found.request())
                        ? Verdict.OTHER_AWAITS_APPROVAL
                        : ask(
                                Approval.asked(
                                        found.request(), found.cause(), by, Math.max(nowMs, found.changedAtMs() + 1)),
                                effects);
        };
    }

    /** Two approvers may make the request at once, and one be refused before the other succeeds. So a success always counts. */
    private Verdict finish(Approval found, String error, long nowMs) {
        if (error.isEmpty()
                ? found.status() != Approval.Status.COMPLETED
                : found.status() == Approval.Status.APPROVED) {
            save(found.become(
                    error.isEmpty() ? Approval.Status.COMPLETED : Approval.Status.FAILED,
                    found.decider(),
                    error,
                    nowMs));
        }
        return Verdict.OK;
    }

    private Verdict record(Approval changed, String type, Requester by, Effects effects) {
        save(changed);
        SavedRequest request = changed.request();
        effects.accepted(Act.of(type, request.id())
                .worth(request.currency(), request.amount())
                .by(by));
        return Verdict.OK;
    }

    /** Each record is also an event. */
    private void save(Approval changed) {
        String id = changed.request().id();
        history.append(Stored.APPROVAL, keyOf(id), changed);
        if (changed.status().isOpen()) {
            open.put(id, changed);
        } else {
            open.remove(id);
        }
    }

    private static String keyOf(String id) {
        return "^approval:" + id;
    }

    private @Nullable Approval find(String id) {
        ShardHistory.Item item = history.find(keyOf(id));
        return item == null ? null : Approval.read(item.value());
    }

    /** @param id empty for the list of those that are open, oldest first */
    public static Encodable query(String id) {
        return PartTag.APPROVALS.address(out -> out.text(id));
    }

    /** Answers a {@link #query}. */
    public Reply show(String id) {
        if (id.isEmpty()) {
            return Reply.of(out -> out.list(open.values(), Approval::write));
        }
        Approval found = find(id);
        return found == null ? Verdict.NOT_FOUND : Reply.of(found);
    }

    public Stream<Approval> overdue(long nowMs) {
        return open.values().stream().filter(each -> each.isOverdue(nowMs));
    }

    @Override
    public PartTag tag() {
        return PartTag.APPROVALS;
    }

    @Override
    public Splitting splitting() {
        return Splitting.STAYS_WITH_PARENT;
    }

    @Override
    public void write(Encoder out) {
        spending.write(out.list(open.values(), Approval::write));
    }

    @Override
    public void load(Decoder in) {
        in.list(Approval::read).forEach(each -> open.put(each.request().id(), each));
        spending.load(in);
    }
}
