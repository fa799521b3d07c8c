package pay.tessaly.api;

import java.util.Objects;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.approval.ApprovalCommand;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.approval.Making;
import pay.tessaly.money.approval.SavedRequest;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Permit;
import pay.tessaly.money.saga.Verdict;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Holds a valid request against its key's daily amount and threshold, just before it is made. One beyond them is saved, and is answered
 * with an error: a program that knows nothing of approvals can then never take it for done. When it is approved, it comes here
 * again, and gets its {@link Permit} if it would still make the change that was asked for.
 *
 * <p>Each request either spends an id or names the version that it replaces. So no repeat of it can make a second change.
 *
 * @param shard where the request's command goes
 * @param subject see {@link Permit#subject}
 */
public record Allowance(Exchange exchange, Shard shard, String subject) {
    private static final long DAY_MS = 24 * 3_600_000L;
    private static final JsonMapper SORTING = JsonMapper.builder()
            .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    /** For a ledger shard, which never splits. */
    public Allowance(Exchange exchange, Shard shard) {
        this(exchange, shard, "");
    }

    /** If not, every check goes on at once. */
    public static boolean applies(Exchange exchange) {
        return exchange.key().limits().hasAllowance() || exchange.approval() != null;
    }

    /**
     * For a request that creates something under an id. The repeat of one that exists moves nothing, and costs nothing.
     *
     * @param find asks the shard for it
     * @param amount 0 if it can let any amount be paid
     */
    public void checkIfNew(Encodable find, String currency, long amount, Runnable then) {
        if (!applies(exchange)) {
            then.run();
            return;
        }
        Verdicts.find(exchange, shard, find, _ -> then.run(), () -> check(currency, amount, 0, then));
    }

    /**
     * For a request whose command names the version that was just read, and that would change it.
     *
     * @param version from 1
     * @param amount 0 if it can let any amount be paid
     */
    public void checkReplacing(long version, String currency, long amount, Runnable then) {
        if (applies(exchange)) {
            exchange.requireLevel(FeatureLevel.V0_8);
            check(currency, amount, version, then);
        } else {
            then.run();
        }
    }

    private void check(String currency, long amount, long version, Runnable then) {
        Approval approval = exchange.approval();
        if (approval == null && exchange.key().scope() == Scope.CHECKOUT) {
            spend(currency, amount, then);
        } else if (approval == null) {
            claim(saved(currency, amount, version), then);
        } else if (approval.request().covers(currency, amount, version)) {
            var aim = new ApprovalCommand.Aim(approval.request().id(), new Making.Target(shard.id(), subject));
            exchange.write(home(exchange), PartTag.APPROVALS.address(ApprovalCommand.InRound.of(approval, aim)), _ -> {
                exchange.carry(approval.permitFor(subject));
                then.run();
            });
        } else {
            throw Problem.conflict("request_outdated", "what it would change has changed since; send the request anew");
        }
    }

    private void claim(SavedRequest request, Runnable then) {
        ApprovalCommand.Claim claim = claimFor(request, mayHaveLostCounts() ? 0 : dailyAmountIn(request.currency()));
        exchange.write(home(exchange), PartTag.APPROVALS.address(claim), answer -> {
            if (answer.flag()) {
                requireCompleted(Approval.read(answer));
            } else if (claim.attempt() != 0) {
                unclaimIfTurnedAway(claim);
            }
            then.run();
        });
    }

    /** A shopper can't wait for an approval. A restore doesn't take a shop's day away, since its lost requests count as it sends them again. */
    private void spend(String currency, long amount, Runnable then) {
        var request =
                SavedRequest.toCount(exchange.route().name(), exchange.target().repeatable(), currency, amount);
        ApprovalCommand.Claim claim = claimFor(request, dailyAmountIn(currency));
        Approval.Cause cause =
                amount > claim.approvalAbove() ? Approval.Cause.APPROVAL_ABOVE : Approval.Cause.DAILY_AMOUNT;
        Verdicts.writeUnless(
                Verdict.BEYOND_ALLOWANCE,
                exchange,
                home(exchange),
                PartTag.APPROVALS.address(new ApprovalCommand.Spend(claim)),
                _ -> {
                    unclaimIfTurnedAway(claim);
                    then.run();
                },
                () -> {
                    throw new Problem(
                            403,
                            "exceeds_daily_amount",
                            "the platform would pay " + amount + ", and " + why(cause, false));
                });
    }

    private long dailyAmountIn(String currency) {
        return exchange.key().limits().dailyAmounts().getOrDefault(currency, 0L);
    }

    private ApprovalCommand.Claim claimFor(SavedRequest request, long dailyAmount) {
        long attempt = exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8)
                ? exchange.reactor().loop().random().nextLong() | 1
                : 0;
        long threshold = exchange.key().limits().thresholds().getOrDefault(request.currency(), Long.MAX_VALUE);
        return new ApprovalCommand.Claim(request, Requesters.of(exchange), threshold, dailyAmount, attempt);
    }

    private void unclaimIfTurnedAway(ApprovalCommand.Claim claim) {
        var unclaim = new ApprovalCommand.Unclaim(claim.request(), exchange.keyName(), claim.attempt());
        exchange.undoIfTurnedAway(home(exchange), PartTag.APPROVALS.address(unclaim));
    }

    /** A key may have used up its day in the history that a restore lost, and would then get that day again. */
    private boolean mayHaveLostCounts() {
        return Era.mayHaveLostSince(
                exchange.placement(), exchange.reactor().loop().wallMs() - DAY_MS);
    }

    private SavedRequest saved(String currency, long amount, long version) {
        byte[] body = exchange.request().body();
        String era = Objects.requireNonNullElse(exchange.request().headers().get(Problem.ERA_HEADER), "");
        return new SavedRequest(
                exchange.route().name(),
                exchange.target().repeatable(),
                body.length == 0 ? "" : SORTING.writeValueAsString(SORTING.readTree(body)),
                era.equals(Era.of(exchange.placement())) ? era : "",
                currency,
                amount,
                version);
    }

    private void requireCompleted(Approval needed) {
        String id = needed.request().id();
        String again = "; `tpay approvals reopen " + id + "` asks again";
        String detail = switch (needed.status()) {
            case COMPLETED -> "";
            case AWAITING_APPROVAL ->
                why(needed.cause(), mayHaveLostCounts()) + ", so it is saved as " + id
                        + ", and does nothing until another key approves it";
            case APPROVED ->
                "it is approved as " + id
                        + ", but may not be made yet; its approver must send the approval again, or reject it";
            case FAILED -> "it was approved, and then failed with " + needed.error() + again;
            case REJECTED -> "the key " + needed.decider().key() + " rejected it" + again;
            case EXPIRED -> "nobody approved it in time" + again;
        };
        if (!detail.isEmpty()) {
            throw Problem.ofApproval(id, needed.status().isOpen() ? "awaiting_approval" : "not_approved", detail);
        }
    }

    private static String why(Approval.Cause cause, boolean hasLostCounts) {
        return switch (cause) {
            case APPROVAL_ABOVE -> "this is above the key's approval_above";
            case DAILY_AMOUNT ->
                hasLostCounts
                        ? "a restore has lost the count of this key's daily_amount"
                        : "this would exceed the key's daily_amount";
            case UNBOUNDED -> "this can let any amount be paid";
        };
    }

    static Problem problemOf(Verdict verdict) {
        return switch (verdict) {
            case OWN_REQUEST -> new Problem(403, "own_request", "another key, and another actor, must approve this");
            case OTHER_AWAITS_APPROVAL ->
                Problem.conflict(
                        "other_awaits_approval",
                        "a different request to this path awaits approval; have that decided, or reject it");
            case TOO_MANY_APPROVALS ->
                Problem.conflict(
                        "too_many_open",
                        "at most %d requests of a key, and %d in all, can await approval"
                                .formatted(Approvals.MAX_OPEN_OF_A_KEY, Approvals.MAX_OPEN));
            default -> Problem.conflict("already_decided", "this approval has gone the other way; read it");
        };
    }

    public static Shard home(Exchange exchange) {
        return exchange.placement().shards(ShardKinds.LEDGER).get(Finance.HOME);
    }
}
