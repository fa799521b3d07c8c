package pay.tessaly.engine.gateway;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.Comparator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonFields;
import pay.tessaly.engine.json.JsonValue;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.HoldTerms;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.RefundTerms;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/**
 * The fields of a gateway's operation that matter here. Each is read from the answer only when it is asked for.
 *
 * @param gateway where a search of {@link EveryGateway} found it
 */
public record GatewayOperation(String id, JsonFields fields, GatewayNumber gateway) {
    /** Of several under one reference, a success counts before a pending one, and that before a decline. */
    public static final Comparator<GatewayOperation> FURTHEST_LAST =
            Comparator.comparing(GatewayOperation::traceStatus);

    /** What real providers reserve. */
    public static final int MAX_ID_CHARS = 255;

    /** A code is stored for ever and shown to clients, so anything else that a gateway puts there is dropped. */
    private static final Pattern DECLINE_CODE = Pattern.compile("[ -~]{1,64}");

    /** A shop sends its shopper there, so no other scheme is passed on. */
    private static final Pattern ACTION_URL = Pattern.compile("(?=.{1,2048}$)(?i:https?)://[!-~]+");

    enum Field {
        ID,
        TYPE,
        REFERENCE,
        STATUS,
        AMOUNT,
        CURRENCY,
        PARENT,
        METADATA,
        DECLINE_CODE,
        ACTION_URL,
        PASSED_AT,
        CAPTURE_BEFORE,
        CREATED_AT
    }

    private static final JsonFields.Names NAMES =
            new JsonFields.Names(Stream.of(Field.values()).map(Json::name).toList());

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

    static GatewayOperation parse(byte[] body) {
        return of(JsonFields.parse(body, NAMES));
    }

    static GatewayOperation read(JsonValue operation) {
        return of(JsonFields.of(operation, NAMES));
    }

    private static GatewayOperation of(JsonFields fields) {
        return new GatewayOperation(checkedId(fields.text(Field.ID.ordinal())), fields, GatewayNumber.BY_HASH);
    }

    GatewayOperation at(GatewayNumber where) {
        return new GatewayOperation(id, fields, where);
    }

    String text(Field field) {
        return fields.text(field.ordinal());
    }

    private boolean has(Field field, String text) {
        return fields.textIs(field.ordinal(), text);
    }

    public String type() {
        return text(Field.TYPE);
    }

    public String reference() {
        return text(Field.REFERENCE);
    }

    public String status() {
        return text(Field.STATUS);
    }

    public String currency() {
        return text(Field.CURRENCY);
    }

    /** -1 unless it is whole. */
    public long amount() {
        return fields.value(Field.AMOUNT.ordinal()).whole(-1);
    }

    public String parent() {
        return text(Field.PARENT);
    }

    public String declineCode() {
        String code = text(Field.DECLINE_CODE);
        return DECLINE_CODE.matcher(code).matches() ? code : "";
    }

    /** The {@link GatewayCall#reason} in its metadata, or empty. */
    public String reason() {
        String reason = label(nameOfReason(0));
        if (reason.isEmpty()) {
            return label("terms");
        }
        StringBuilder whole = new StringBuilder();
        for (int piece = 1; !reason.isEmpty(); piece++) {
            whole.append(reason);
            reason = label(nameOfReason(piece));
        }
        return whole.toString();
    }

    /** @param piece counts from 0 */
    public static String nameOfReason(int piece) {
        return piece == 0 ? "reason" : "reason_" + (piece + 1);
    }

    private String label(String name) {
        for (JsonValue label = fields.value(Field.METADATA.ordinal()).first(); label != null; label = label.next()) {
            if (label.name().equals(name)) {
                return label.text();
            }
        }
        return "";
    }

    /** The operation counts without it. */
    private long timeMs(Field field, long ifUntold) {
        String time = text(field);
        try {
            return time.isEmpty() ? ifUntold : Instant.parse(time).toEpochMilli();
        } catch (DateTimeException | ArithmeticException _) {
            return ifUntold;
        }
    }

    /** When it was asked for, or {@link Long#MAX_VALUE} if that isn't known. A refund's own terms say so at any gateway. */
    public long createdAtMs() {
        return RefundTerms.createdAtMs(label("terms")).orElseGet(() -> timeMs(Field.CREATED_AT, Long.MAX_VALUE));
    }

    private long captureBeforeMs() {
        return Math.max(0, timeMs(Field.CAPTURE_BEFORE, 0));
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
        return OperationRef.Kind.ALL.stream().anyMatch(kind -> has(Field.TYPE, typeOf(kind)));
    }

    /** What a callback's node tells the leader: {@link Fingerprint#SHARED}, and a hold's terms. */
    public long fingerprint() {
        return Fingerprint.withHoldTerms(Fingerprint.SHARED.of(this), holdTerms());
    }

    private String holdTerms() {
        return has(Field.TYPE, typeOf(OperationRef.Kind.AUTHORIZATION)) ? reason() : "";
    }

    /** Whether it is a hold on another card than these terms stand for. */
    boolean isOnAnotherCard(String askedTerms) {
        return !HoldTerms.agree(holdTerms(), askedTerms);
    }

    /** For an authorization that a search of {@link EveryGateway} has found. */
    public boolean isHoldFor(Order order) {
        return isFor(order.cardTotal(), order.currency()) && !isOnAnotherCard(HoldTerms.of(order, gateway));
    }

    /** The same, for the checkout's latest payment attempt. A restore may have lost its cards. */
    public boolean isHoldFor(Checkout checkout) {
        return checkout.steps().tender().isLost()
                ? isFor(checkout.order().cardTotal(), checkout.order().currency())
                : isHoldFor(checkout.steps().attempted());
    }

    public boolean isFor(long askedAmount, String askedCurrency) {
        return amount() == askedAmount && currency().equalsIgnoreCase(askedCurrency);
    }

    public Trace.Status traceStatus() {
        return gatewayResult() instanceof GatewayResult.Decided decided
                ? (decided.succeeded() ? Trace.Status.SUCCEEDED : Trace.Status.DECLINED)
                : Trace.Status.PENDING;
    }

    public Trace trace(OperationRef ref) {
        return new Trace(ref, id, traceStatus(), amount(), reason(), declineCode(), captureBeforeMs());
    }

    /** Whether the gateway started it by itself. Such an operation carries its parent's reference. */
    public boolean isLateFact() {
        return has(Field.TYPE, "chargeback")
                || has(Field.TYPE, "chargeback_reversal")
                || has(Field.TYPE, "payout_return");
    }

    /** What it shows of the operation that has its reference. A late fact proves that its parent succeeded. */
    public GatewayResult gatewayResult() {
        if (isLateFact()) {
            return new GatewayResult.Decided(true, checkedId(parent()));
        }
        if (has(Field.STATUS, "succeeded")) {
            return new GatewayResult.Decided(
                    true, id, "", timeMs(Field.PASSED_AT, GatewayResult.Decided.UNTOLD), captureBeforeMs());
        }
        if (has(Field.STATUS, "declined")) {
            return new GatewayResult.Decided(false, id, declineCode(), GatewayResult.Decided.UNTOLD, 0);
        }
        String url = has(Field.STATUS, "requires_action") ? text(Field.ACTION_URL) : "";
        return new GatewayResult.Pending(id, ACTION_URL.matcher(url).matches() ? url : "");
    }
}
