package pay.tessaly.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.function.Consumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.approval.ApprovalCommand;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.approval.SavedRequest;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Verdict;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Holds a valid request against its key's daily amount and threshold, just before it is made. One beyond them is saved, and is answered
 * with an error: a program that knows nothing of approvals can then never take it for done.
 */
public record Allowance(Exchange exchange) {
    private static final long DAY_MS = 24 * 3_600_000L;
    private static final JsonMapper SORTING = JsonMapper.builder()
            .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    /**
     * For a request that creates something under an id. The repeat of one that exists moves nothing, and costs nothing.
     *
     * @param find asks the shard for it
     * @param amount 0 if it can let any amount be paid
     */
    public void checkIfNew(Shard shard, Encodable find, String currency, long amount, Runnable then) {
        if (!exchange.key().limits().hasAllowance()) {
            then.run();
            return;
        }
        exchange.reactor()
                .router()
                .read(
                        shard.id(),
                        find,
                        0,
                        answer -> exchange.run(() -> {
                            if (Exchange.body(answer).choice(Verdict.ALL) == Verdict.OK) {
                                then.run();
                            } else {
                                check(currency, amount, then);
                            }
                        }));
    }

    /** For a request that always needs approval. Its repeat must change nothing. */
    public void requireApproval(Runnable then) {
        check("", 0, then);
    }

    public void check(String currency, long amount, Runnable then) {
        KeyLimits limits = exchange.key().limits();
        if (!limits.hasAllowance()) {
            then.run();
            return;
        }
        long daily = mayHaveLostCounts() ? 0 : limits.dailyAmounts().getOrDefault(currency, 0L);
        var claim = new ApprovalCommand.Claim(
                saved(currency, amount),
                Requesters.of(exchange),
                limits.thresholds().getOrDefault(currency, Long.MAX_VALUE),
                daily);
        exchange.write(home(exchange), PartTag.APPROVALS.address(claim), answer -> {
            if (answer.flag()) {
                requireCompleted(Approval.read(answer));
            }
            then.run();
        });
    }

    /** A key may have used up its day in the history that a restore lost, and would then get that day again. */
    private boolean mayHaveLostCounts() {
        return Era.mayHaveLostSince(
                exchange.placement(), exchange.reactor().loop().wallMs() - DAY_MS);
    }

    private SavedRequest saved(String currency, long amount) {
        byte[] body = exchange.request().body();
        String era = Objects.requireNonNullElse(exchange.request().headers().get(Problem.ERA_HEADER), "");
        return new SavedRequest(
                exchange.route().name(),
                exchange.target().repeatable(),
                body.length == 0 ? "" : SORTING.writeValueAsString(SORTING.readTree(body)),
                era.equals(Era.of(exchange.placement())) ? era : "",
                currency,
                amount);
    }

    private void requireCompleted(Approval needed) {
        String id = needed.request().id();
        String again = "; `tpay approvals reopen " + id + "` asks again";
        String detail = switch (needed.status()) {
            case COMPLETED -> "";
            case AWAITING_APPROVAL ->
                why(needed.cause()) + ", so it is saved as " + id + ", and does nothing until another key approves it";
            case APPROVED ->
                "it is approved as " + id + ", but may not be made yet; its approver must send the approval again";
            case FAILED -> "it was approved, and then refused with " + needed.error() + again;
            case REJECTED -> "the key " + needed.decider().key() + " rejected it" + again;
            case EXPIRED -> "nobody approved it in time" + again;
        };
        if (!detail.isEmpty()) {
            throw Problem.ofApproval(id, needed.status().isOpen() ? "awaiting_approval" : "not_approved", detail);
        }
    }

    private String why(Approval.Cause cause) {
        return switch (cause) {
            case APPROVAL_ABOVE -> "this is above the key's approval_above";
            case DAILY_AMOUNT ->
                mayHaveLostCounts()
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

    /** Makes an approved request through its own handler, so that it meets every rule as that stands now. */
    public void carryOut(Approval approved, Route route, Consumer<Response> then) {
        SavedRequest saved = approved.request();
        Headers headers = Headers.of(
                Problem.ERA_HEADER,
                saved.era(),
                SeenVersion.HEADER,
                Long.toString(exchange.placement().version()));
        Exchange inner = exchange.onBehalfOf(
                approved.requester().approvedBy(approved.decider().key()),
                new Request(saved.method(), saved.path(), headers, saved.body().getBytes(UTF_8)),
                then);
        inner.serve(() -> route.handler().accept(inner));
    }
}
