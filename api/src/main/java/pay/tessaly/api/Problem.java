package pay.tessaly.api;

import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.Verdict;

/** An error answer, as RFC 9457 has it. Throwing one ends a request. Its detail never repeats what the client sent as a value. */
public final class Problem extends RuntimeException {
    public static final String ERA_HEADER = "tpay-era";

    private static final String TYPE = "application/problem+json";
    private static final Headers FINAL = Headers.of("content-type", TYPE);
    private static final Headers RETRIABLE = Headers.of("content-type", TYPE, "retry-after", "1");
    private static final Headers CHALLENGE = Headers.of("content-type", TYPE, "www-authenticate", "Bearer");

    private static final int MAX_SHOWN_CHARS = 80;

    private Headers headers;
    private String approval = "";
    private final int status;
    private final String code;

    public Problem(int status, String code, String detail) {
        super(detail, null, false, false);
        this.status = status;
        this.code = code;
        headers = isRetriable() ? RETRIABLE : status == 401 ? CHALLENGE : FINAL;
    }

    public static Problem invalid(String field, String rule) {
        return new Problem(422, "invalid_field", field + ' ' + rule);
    }

    /** @param what a field or a query parameter */
    static Problem unknown(String name, String what) {
        String shown = name.substring(0, Math.min(name.length(), MAX_SHOWN_CHARS));
        return new Problem(422, "unknown_field", shown + " is not a known " + what);
    }

    static Problem methodNotAllowed(String allowed) {
        Problem problem = new Problem(405, "method_not_allowed", "this path takes only " + allowed);
        problem.headers = Headers.of("content-type", TYPE, "allow", allowed);
        return problem;
    }

    public static Problem oldEra(String current) {
        Problem problem = new Problem(
                409,
                "old_era",
                "a restore lost history, and this may repeat a request from before it; if it is new, send it with the header Tpay-Era: "
                        + current);
        problem.headers = Headers.of("content-type", TYPE, ERA_HEADER, current);
        return problem;
    }

    static Problem oldSettings(long version) {
        return offering(version, 412, "old_settings", "this may be older than another change");
    }

    static Problem versionRequired(long version) {
        return offering(
                version, 428, "version_required", "without a version, a late copy of this could undo a later change");
    }

    private static Problem offering(long version, int status, String code, String why) {
        Problem problem = new Problem(
                status,
                code,
                why + "; if it is still wanted, send it with the header Tpay-Settings-Version: " + version);
        problem.headers = Headers.of("content-type", TYPE, SeenVersion.HEADER, Long.toString(version));
        return problem;
    }

    static Problem ofApproval(String id, String code, String detail) {
        Problem problem = conflict(code, detail);
        problem.approval = id;
        return problem;
    }

    public static Problem notFound(String detail) {
        return new Problem(404, "not_found", detail);
    }

    public static Problem unavailable(String detail) {
        return new Problem(503, "unavailable", detail);
    }

    static Problem alreadyPaid(String breakId) {
        return new Problem(
                409,
                "already_paid",
                "this payout was paid before a restore, and break " + breakId
                        + " records it; don't pay it under a new id");
    }

    /** For any answer but {@code Ok}. */
    static Problem of(Answer answer) {
        if (answer instanceof Answer.Refused(boolean overloaded, String detail)) {
            return overloaded ? new Problem(429, "overloaded", detail) : unavailable(detail);
        }
        return new Problem(504, "outcome_unknown", "the request may have been saved; send it again");
    }

    public static Problem conflict(String code, String detail) {
        return new Problem(409, code, detail);
    }

    public static Problem of(Verdict verdict) {
        return switch (verdict) {
            case NOT_FOUND -> notFound("there is no such resource");
            case ID_REUSED -> conflict("id_reused", "this id was used for a different request");
            case ATTEMPT_NOT_DUE ->
                conflict(
                        "attempt_not_due",
                        "an attempt needs the status requires_payment_method, the next number, and a retry_until that hasn't passed; read the checkout");
            case ALREADY_COMPLETED ->
                conflict("already_completed", "the checkout's completion is decided; refund it instead");
            case ALREADY_COMPENSATED -> conflict("already_compensated", "the checkout's compensation is decided");
            case NOT_COMPLETED ->
                conflict("checkout_not_completed", "nothing of this checkout is sold; cancel it, or wait");
            case CAPTURED_PER_LEG ->
                conflict(
                        "captured_per_leg",
                        "one of its legs was captured or canceled alone; end each of the others likewise");
            case CAPTURED_WHOLE ->
                conflict(
                        "captured_whole",
                        "the checkout is automatic, or was captured as a whole; refund a leg instead");
            case LEG_ALREADY_CAPTURED ->
                conflict(
                        "leg_already_captured",
                        "the leg has its one capture, which can't be changed or added to; refund it instead");
            case REPEAT_OR_SECOND_PARCEL ->
                conflict(
                        "leg_already_captured",
                        "the leg has its one capture, for this very amount. If you are repeating that call, it is saved, so read the checkout."
                                + " A second parcel can't be charged. Give each capture an id");
            case LEG_ALREADY_CANCELED ->
                conflict("leg_already_canceled", "the leg was canceled, or its hold has expired");
            case NOT_CHARGEABLE ->
                conflict(
                        "not_chargeable",
                        "the card's part of the legs captured so far, with this one, would be too small for the gateway, or have a fraction that it can't charge."
                                + " Capture a larger leg first, another amount, or the whole checkout");
            case MORE_REMAINS ->
                conflict(
                        "more_remains", "nothing was refunded, since more remains than the request allows; look again");
            case EXCEEDS_LEG ->
                invalid("amount, fee and tax", "must each be at most the leg's, and the amount at least fee plus tax");
            case EXCEEDS_FEE -> new Problem(422, "exceeds_fee", "fee is more than is left of the leg's fee");
            case EXCEEDS_TAX -> new Problem(422, "exceeds_tax", "tax is more than is left of the leg's tax");
            case EXCEEDS_CHARGEBACK ->
                new Problem(
                        422,
                        "exceeds_chargeback",
                        "fee, tax and platform_share add up to more than the seller still bears of this chargeback");
            case SHARES_CHANGED -> conflict("shares_changed", "another request has just moved the shares; read them");
            case SHARES_FIXED ->
                conflict(
                        "shares_fixed",
                        "a chargeback can't be moved once a share is allocated or won, or if its checkout isn't sold");
            case SHARES_DONT_FIT ->
                invalid(
                        "legs",
                        "must add up to the chargeback, and give no leg more than the card has paid for it and not got back");
            case ALREADY_ALLOCATED -> conflict("already_allocated", "the chargeback was allocated with other amounts");
            case SELLER_NOT_IN_CHECKOUT -> invalid("seller or platform", "has no leg in this checkout");
            case BAD_CURSOR -> invalid("after", "is not a cursor that this cluster gave out");
            case OTHER_AWAITS_APPROVAL, TOO_MANY_APPROVALS, OWN_REQUEST, ALREADY_DECIDED, PERMIT_SPENT ->
                Allowance.problemOf(verdict);
            case SETTINGS_CHANGED, TOO_MANY_RESERVES, EXCEEDS_DEBT, DESTINATION_CHANGED, PAYOUT_OPEN ->
                ofSeller(verdict);
            case TOO_MANY_OPEN -> conflict("too_many_open", "too many of these are open; end some first");
            case NEVER_MADE, NOT_SHOWN, PARTS_UNKNOWN, ORDER_UNKNOWN, HOLD_IN_DOUBT, WOULD_FAIL -> ofRestore(verdict);
            case AWAITS_GATEWAY -> unavailable("the checkout's outcome waits for the gateway; send this again");
            case EXCEEDS_HELD ->
                conflict("exceeds_held", "the amount is more than platform:tax holds in this currency");
            case GATEWAY_RETIRED ->
                conflict(
                        "gateway_retired",
                        "the gateway that this needs is retired; an admin must set it to draining first, or to active for a new order");
            case JUST_UPGRADED -> unavailable("this node has yet to hear of the cluster's upgrade; send it again");
            case READ_AGAIN -> unavailable("other adjustments of tax are still being posted; send it again");
            case SPREAD_OVER_GATEWAYS ->
                unavailable(
                        "no single gateway has this amount free now, as far as the ledger shards have answered; send it again, or pay it in smaller parts or by a payout run, which divides it");
            case ALREADY_PAID, BEYOND_ALLOWANCE -> throw new IllegalArgumentException(verdict + " needs its details");
            case OK -> throw new IllegalArgumentException("not a problem");
        };
    }

    private static Problem ofRestore(Verdict verdict) {
        return switch (verdict) {
            case NEVER_MADE ->
                conflict(
                        "never_made",
                        "the gateway didn't make this before the restore, and new ones wait for `tpay recover --resume`");
            case NOT_SHOWN ->
                conflict(
                        "not_shown",
                        "the gateway doesn't show this, but promises no bounds or may have forgotten its keys; have an operator look before it is made anew");
            case PARTS_UNKNOWN ->
                conflict(
                        "parts_unknown",
                        "the restore lost what this full refund took; send each refund of its first answer as a single one, with its id and amount, and then send this again");
            case ORDER_UNKNOWN ->
                conflict(
                        "order_unknown",
                        "the restore lost whether this came before a win of its dispute; give `disputed`, the amount that was still disputed when it was first made");
            case HOLD_IN_DOUBT ->
                conflict(
                        "hold_in_doubt",
                        "a restore may have lost a cancel or timeout of this checkout; cancel what had ended, and then confirm the checkout");
            case WOULD_FAIL ->
                unavailable(
                        "the cluster was restored, and its books don't allow this yet; send it again once the lost sales are back");
            default -> throw new IllegalArgumentException(verdict + " isn't about a restore");
        };
    }

    private static Problem ofSeller(Verdict verdict) {
        return switch (verdict) {
            case DESTINATION_CHANGED -> conflict("destination_changed", "if_version isn't the destination's version");
            case PAYOUT_OPEN -> conflict("payout_open", "the seller has a pending payout, so wait for its end");
            case SETTINGS_CHANGED ->
                conflict("settings_changed", "if_version isn't the settings' version; read them again");
            case TOO_MANY_RESERVES ->
                conflict("too_many_open", "this seller's ledger shard has no room for another reserve");
            case EXCEEDS_DEBT -> conflict("exceeds_debt", "the seller owes less than this in that currency");
            default -> throw new IllegalArgumentException(verdict + " isn't about a seller");
        };
    }

    /** As a cluster that has lost history gives it to a read. It can't say that something never existed. */
    Problem afterLoss() {
        return code.equals("not_found")
                ? new Problem(404, "maybe_lost", getMessage() + " now, but a restore may have lost one")
                : this;
    }

    boolean isOfRetiredGateway() {
        return code.equals("gateway_retired");
    }

    int status() {
        return status;
    }

    boolean isRetriable() {
        return status == 429 || status == 503 || status == 504;
    }

    Response toResponse() {
        boolean retriable = isRetriable();
        return new Response(
                status,
                headers,
                Json.object(json -> Json.optional(
                        json.writeNumberProperty("status", status)
                                .writeStringProperty("code", code)
                                .writeStringProperty("detail", getMessage())
                                .writeBooleanProperty("retriable", retriable),
                        "approval",
                        approval)));
    }
}
