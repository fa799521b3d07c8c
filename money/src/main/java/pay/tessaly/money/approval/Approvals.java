package pay.tessaly.money.approval;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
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

    private static final String WITHDRAWN = "withdrawn ";
    private static final String OLD_ERA = "old_era ";

    private final ShardHistory history;
    private final Spending spending;
    private final Map<String, Approval> open = new LinkedHashMap<>();

    /** From V0_8, one for each that is approved. */
    private final Map<String, Making> makings = new TreeMap<>();

    private FeatureLevel level = FeatureLevel.V0_2;

    public Approvals(ShardHistory history) {
        this.history = history;
        spending = new Spending(history);
    }

    @Override
    public void upgrade(FeatureLevel next) {
        level = next;
        if (hasPermits()) {
            open.forEach((id, each) -> {
                if (each.status() == Approval.Status.APPROVED) {
                    makings.putIfAbsent(id, Making.UNTRACED);
                }
            });
        }
    }

    public FeatureLevel level() {
        return level;
    }

    private boolean hasPermits() {
        return level.atLeast(FeatureLevel.V0_8);
    }

    @Override
    public Reply apply(Decoder in, long nowMs, Effects effects) {
        overdue(nowMs).toList().forEach(each -> expire(each, nowMs));
        return switch (ApprovalCommand.read(in)) {
            case ApprovalCommand.Claim claim -> claim(claim, nowMs, effects);
            case ApprovalCommand.Spend(ApprovalCommand.Claim claim) ->
                causeOf(claim, nowMs) == null ? Verdict.OK : Verdict.BEYOND_ALLOWANCE;
            case ApprovalCommand.Unclaim(SavedRequest request, String key, long attempt) -> {
                spending.uncount(request, key, attempt);
                yield Verdict.OK;
            }
            case ApprovalCommand.InRound(long round, ApprovalCommand.Step step) ->
                take(step, found -> found.round() == round || isReopened(step, found), nowMs, effects);
            case ApprovalCommand.Step step -> take(step, _ -> true, nowMs, effects);
            case ApprovalCommand.ExpireOverdue() -> Verdict.OK;
        };
    }

    /** The second copy of a reopening finds the next round, and has nothing left to do. */
    private static boolean isReopened(ApprovalCommand.Step step, Approval found) {
        return step instanceof ApprovalCommand.Reopen && found.status() == Approval.Status.AWAITING_APPROVAL;
    }

    private void expire(Approval overdue, long nowMs) {
        if (overdue.status() == Approval.Status.APPROVED) {
            giveUp(overdue, "expired it wasn't made within seven days of the request", Requester.UNKNOWN);
        } else {
            save(overdue.become(Approval.Status.EXPIRED, Requester.UNKNOWN, "", nowMs));
        }
    }

    private Reply take(ApprovalCommand.Step step, Predicate<Approval> isAsSeen, long nowMs, Effects effects) {
        Approval found = find(step.id());
        if (found == null) {
            return Verdict.NOT_FOUND;
        }
        Verdict verdict = isAsSeen.test(found) ? take(step, found, nowMs, effects) : Verdict.ALREADY_DECIDED;
        if (verdict == Verdict.OK || verdict == Verdict.ALREADY_DECIDED) {
            // Its caller has had their say on this round, even if that changed nothing.
            effects.carriedOut();
        }
        if (verdict != Verdict.OK) {
            return verdict;
        }
        Approval now = requireNonNull(find(step.id()));
        Making making = makings.get(step.id());
        return Reply.of(out -> {
            now.write(out);
            if (making != null) {
                making.write(out);
            }
        });
    }

    private Verdict take(ApprovalCommand.Step step, Approval found, long nowMs, Effects effects) {
        return switch (step) {
            case ApprovalCommand.Approve(String _, Requester by) -> approve(found, by, nowMs, effects);
            case ApprovalCommand.Reject(String _, Requester by) -> reject(found, by, nowMs, effects);
            case ApprovalCommand.Reopen(String _, Requester by) -> reopen(found, by, nowMs, effects);
            case ApprovalCommand.Aim(String id, Making.Target target) -> aim(id, target);
            case ApprovalCommand.GiveUp(String _, String error) -> giveUp(found, error, Requester.UNKNOWN);
            case ApprovalCommand.Finish(String _, String error) ->
                hasPermits() ? finish(found, error.isEmpty(), nowMs, effects) : finishAsIn07(found, error, nowMs);
        };
    }

    private Reply claim(ApprovalCommand.Claim claim, long nowMs, Effects effects) {
        SavedRequest request = claim.request();
        Approval other = openAt(request);
        // What it replaces may have changed since it was first asked for. Its approval then fails, and it can be asked
        // for anew.
        String id = hasPermits() && other != null && other.request().hasTextOf(request)
                ? other.request().id()
                : request.id();
        Approval found = find(id);
        if (found != null && other == null && failedInAnotherEra(found, request)) {
            Verdict saved = askAgain(found, request, claim.requester(), nowMs, effects);
            if (saved != Verdict.OK) {
                return saved;
            }
        } else if (found == null) {
            if (other != null) {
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
        Approval needed = requireNonNull(find(id));
        return Reply.of(out -> needed.write(out.flag(true)));
    }

    /** Reopened as it was saved, it would fail for its era in every round. */
    private boolean failedInAnotherEra(Approval found, SavedRequest request) {
        return hasPermits()
                && found.error().startsWith(OLD_ERA)
                && !found.request().era().equals(request.era());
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
        return spending.count(request, claim.requester().key(), claim.attempt(), claim.dailyAmount(), nowMs)
                ? null
                : Approval.Cause.DAILY_AMOUNT;
    }

    private @Nullable Approval openAt(SavedRequest request) {
        return open.values().stream()
                .filter(each -> each.request().path().equals(request.path()))
                .findFirst()
                .orElse(null);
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
            case APPROVED ->
                hasPermits()
                        ? giveUp(found, WITHDRAWN + "the key " + by.key() + " withdrew it", by)
                        : Verdict.ALREADY_DECIDED;
            case FAILED -> found.error().startsWith(WITHDRAWN) ? Verdict.OK : Verdict.ALREADY_DECIDED;
            case COMPLETED -> Verdict.ALREADY_DECIDED;
        };
    }

    private Verdict reopen(Approval found, Requester by, long nowMs, Effects effects) {
        return switch (found.status()) {
            case AWAITING_APPROVAL -> Verdict.OK;
            case APPROVED, COMPLETED -> Verdict.ALREADY_DECIDED;
            case FAILED, REJECTED, EXPIRED ->
                openAt(found.request()) != null
                        ? Verdict.OTHER_AWAITS_APPROVAL
                        : askAgain(found, found.request(), by, nowMs, effects);
        };
    }

    private Verdict askAgain(Approval ended, SavedRequest request, Requester by, long nowMs, Effects effects) {
        return ask(Approval.asked(request, ended.cause(), by, Math.max(nowMs, ended.changedAtMs() + 1)), effects);
    }

    private Verdict aim(String id, Making.Target target) {
        Making making = makings.get(id);
        if (making == null || making.isGivenUp()) {
            return Verdict.ALREADY_DECIDED;
        }
        makings.put(id, making.aimedAt(target));
        return Verdict.OK;
    }

    private Verdict giveUp(Approval found, String error, Requester by) {
        makings.computeIfPresent(found.request().id(), (_, making) -> making.givenUp(error, by));
        return Verdict.OK;
    }

    private Verdict finish(Approval found, boolean wasMade, long nowMs, Effects effects) {
        Making making = makings.get(found.request().id());
        if (making != null && wasMade) {
            save(found.become(Approval.Status.COMPLETED, found.decider(), "", nowMs));
        } else if (making != null && making.isGivenUp()) {
            Approval failed = found.become(Approval.Status.FAILED, found.decider(), making.error(), nowMs);
            if (making.withdrawer().equals(Requester.UNKNOWN)) {
                save(failed);
            } else {
                record(failed, "approval.rejected", making.withdrawer(), effects);
            }
        }
        return Verdict.OK;
    }

    /** It had no permits, so a success could follow a failure. */
    private Verdict finishAsIn07(Approval found, String error, long nowMs) {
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
        if (hasPermits() && changed.status() == Approval.Status.APPROVED) {
            makings.put(id, Making.UNSENT);
        } else {
            makings.remove(id);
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

    /** Those that the next command expires, or gives up. */
    public Stream<Approval> overdue(long nowMs) {
        return open.values().stream().filter(each -> {
            Making making = makings.get(each.request().id());
            return each.isOverdue(nowMs)
                    && (each.status() == Approval.Status.AWAITING_APPROVAL || (making != null && !making.isGivenUp()));
        });
    }

    /** Those that wait only for their permits to be closed. */
    public void forEachGivenUp(BiConsumer<Approval, Making> action) {
        makings.forEach((id, making) -> {
            if (making.isTraced() && making.isGivenUp()) {
                action.accept(requireNonNull(open.get(id)), making);
            }
        });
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
        makings.forEach((id, making) -> making.write(out.text(id)));
    }

    @Override
    public void load(Decoder in) {
        in.list(Approval::read).forEach(each -> open.put(each.request().id(), each));
        spending.load(in);
        while (in.remaining() > 0) {
            makings.put(in.text(), Making.read(in));
        }
    }
}
