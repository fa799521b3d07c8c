package pay.tessaly.engine.gateway;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.Comparator;
import java.util.regex.Pattern;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.json.JsonValue;
import pay.tessaly.money.checkout.HoldTerms;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/**
 * The fields of a gateway's operation that matter here.
 *
 * @param reason the {@link GatewayCall#reason} in its metadata, or empty
 * @param gateway where a search of {@link EveryGateway} found it
 */
public record GatewayOperation(
        String id,
        String type,
        String reference,
        String status,
        String currency,
        long amount,
        String parent,
        String declineCode,
        String actionUrl,
        long passedAtMs,
        String reason,
        GatewayNumber gateway) {
    /** Of several under one reference, a success counts before a pending one, and that before a decline. */
    public static final Comparator<GatewayOperation> FURTHEST_LAST =
            Comparator.comparing(GatewayOperation::traceStatus);

    /** What real providers reserve. */
    public static final int MAX_ID_CHARS = 255;

    /** A code is stored for ever and shown to clients, so anything else that a gateway puts there is dropped. */
    private static final Pattern DECLINE_CODE = Pattern.compile("[ -~]{1,64}");

    /** A shop sends its shopper there, so no other scheme is passed on. */
    private static final Pattern ACTION_URL = Pattern.compile("(?=.{1,2048}$)(?i:https?)://[!-~]+");

    /** The operation may well be the call's own, but can't be recorded. */
    static final class IdTooLong extends MalformedException {
        private static final long serialVersionUID = 1;

        IdTooLong(int chars) {
            super("an operation's id is too long: it has %d characters, and may have at most %d"
                    .formatted(chars, MAX_ID_CHARS));
        }
    }

    /** The operation in a callback. */
    public static GatewayOperation ofCallback(byte[] body) {
        return read(HttpAnswers.field(body, "operation", JsonValue.Kind.OBJECT));
    }

    static GatewayOperation read(JsonValue operation) {
        String id = "";
        String type = "";
        String reference = "";
        String status = "";
        String currency = "";
        long amount = -1;
        String parent = "";
        String declineCode = "";
        String actionUrl = "";
        long passedAtMs = GatewayResult.Decided.UNTOLD;
        String reason = "";
        for (JsonValue field = operation.first(); field != null; field = field.next()) {
            switch (field.name()) {
                case "id" -> id = field.text();
                case "type" -> type = field.text();
                case "reference" -> reference = field.text();
                case "status" -> status = field.text();
                case "currency" -> currency = field.text();
                case "amount" -> amount = field.whole(-1);
                case "parent" -> parent = field.text();
                case "decline_code" -> declineCode = declineCode(field.text());
                case "action_url" -> actionUrl = field.text();
                case "passed_at" -> passedAtMs = passedAtMs(field.text());
                case "metadata" -> reason = reason(field);
                default -> {}
            }
        }
        return new GatewayOperation(
                checkedId(id),
                type,
                reference,
                status,
                currency,
                amount,
                parent,
                declineCode,
                actionUrl,
                passedAtMs,
                reason,
                GatewayNumber.BY_HASH);
    }

    GatewayOperation at(GatewayNumber where) {
        return new GatewayOperation(
                id,
                type,
                reference,
                status,
                currency,
                amount,
                parent,
                declineCode,
                actionUrl,
                passedAtMs,
                reason,
                where);
    }

    private static String reason(JsonValue metadata) {
        String reason = "";
        for (JsonValue label = metadata.first(); label != null; label = label.next()) {
            reason = label.name().equals("reason") || label.name().equals("terms") ? label.text() : reason;
        }
        return reason;
    }

    /** The operation counts without it. */
    private static long passedAtMs(String time) {
        try {
            return Instant.parse(time).toEpochMilli();
        } catch (DateTimeException | ArithmeticException _) {
            return GatewayResult.Decided.UNTOLD;
        }
    }

    private static String declineCode(String code) {
        return DECLINE_CODE.matcher(code).matches() ? code : "";
    }

    private static String checkedId(String id) {
        if (id.isEmpty()) {
            throw new MalformedException("an operation has no id");
        }
        if (id.length() > MAX_ID_CHARS) {
            throw new IdTooLong(id.length());
        }
        return id;
    }

    /** The gateway's name for the type of a call's operation. */
    static String typeOf(OperationRef.Kind kind) {
        return switch (kind) {
            case AUTHORIZATION -> "authorization";
            case CAPTURE -> "capture";
            case VOID -> "void";
            case REVERSAL, REFUND -> "refund";
            case PAYOUT -> "payout";
        };
    }

    /** Whether it is of a type that a call makes. */
    boolean wasAskedFor() {
        return OperationRef.Kind.ALL.stream().anyMatch(kind -> typeOf(kind).equals(type));
    }

    /** What a callback's node tells the leader: {@link Fingerprint#SHARED}, and a hold's terms. */
    public long fingerprint() {
        return Fingerprint.withHoldTerms(Fingerprint.SHARED.of(this), holdTerms());
    }

    private String holdTerms() {
        return type.equals(typeOf(OperationRef.Kind.AUTHORIZATION)) ? reason : "";
    }

    /** Whether it is a hold on another card than these terms stand for. */
    boolean isOnAnotherCard(String askedTerms) {
        return !HoldTerms.agree(holdTerms(), askedTerms);
    }

    /** For an authorization that a search of {@link EveryGateway} has found. */
    public boolean isHoldFor(Order order) {
        return isFor(order.cardTotal(), order.currency()) && !isOnAnotherCard(HoldTerms.of(order, gateway));
    }

    public boolean isFor(long askedAmount, String askedCurrency) {
        return amount == askedAmount && currency.equalsIgnoreCase(askedCurrency);
    }

    public Trace.Status traceStatus() {
        return gatewayResult() instanceof GatewayResult.Decided decided
                ? (decided.succeeded() ? Trace.Status.SUCCEEDED : Trace.Status.DECLINED)
                : Trace.Status.PENDING;
    }

    public Trace trace(OperationRef ref) {
        return new Trace(ref, id, traceStatus(), amount, reason, declineCode);
    }

    /** Whether the gateway started it by itself. Such an operation carries its parent's reference. */
    public boolean isLateFact() {
        return type.equals("chargeback") || type.equals("chargeback_reversal") || type.equals("payout_return");
    }

    /** What it shows of the operation that has its reference. A late fact proves that its parent succeeded. */
    public GatewayResult gatewayResult() {
        if (isLateFact()) {
            return new GatewayResult.Decided(true, checkedId(parent));
        }
        return switch (status) {
            case "succeeded" -> new GatewayResult.Decided(true, id, "", passedAtMs);
            case "declined" -> new GatewayResult.Decided(false, id, declineCode, GatewayResult.Decided.UNTOLD);
            case "requires_action" ->
                new GatewayResult.Pending(id, ACTION_URL.matcher(actionUrl).matches() ? actionUrl : "");
            default -> new GatewayResult.Pending(id);
        };
    }
}
