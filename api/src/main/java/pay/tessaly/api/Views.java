package pay.tessaly.api;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Text;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.HiddenUndoing;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.checkout.Restoration;
import pay.tessaly.money.journal.Adjustment;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.PostedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.FinishTime;
import pay.tessaly.money.saga.Saga;

/** How sagas and entries look in JSON. */
public final class Views {
    private Views() {}

    private static void checkoutWithToken(Checkout checkout, GatewayRoster roster, JsonBuffer json) {
        checkout(checkout, roster, true, json);
        Text token = checkout.order().paymentMethodText();
        if (!token.isEmpty()) {
            json.writeStringProperty("payment_method", token);
        }
        GatewayJson.writeMethods(checkout.order().paymentMethods(), roster, json);
    }

    /** A payment token can be charged again, so a support key isn't shown it. Whoever has a challenge's link can answer it. */
    public static BiConsumer<Checkout, JsonBuffer> checkoutFor(Exchange exchange) {
        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        return switch (exchange.key().scope()) {
            case SUPPORT, METRICS, EXPORT -> (checkout, json) -> checkoutWithoutToken(checkout, roster, json);
            case READ_ONLY, FINANCE, PAYOUTS, ADJUSTMENTS ->
                (checkout, json) -> checkoutWithToken(checkout, roster, json);
            case CHECKOUT, ADMIN -> (checkout, json) -> checkout(checkout, roster, exchange.seal(), json);
        };
    }

    public static void checkout(Checkout checkout, GatewayRoster roster, Seal seal, JsonBuffer json) {
        checkoutWithToken(checkout, roster, json);
        ThreeDSecureJson.writeAction(checkout, seal, json);
    }

    /** A search shows no token to any key. */
    public static BiConsumer<Checkout, JsonBuffer> foundCheckoutFor(Exchange exchange) {
        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        return exchange.key().scope() == Scope.ADMIN
                ? (checkout, json) -> checkoutForWebhook(checkout, roster, exchange.seal(), json)
                : (checkout, json) -> checkoutWithoutToken(checkout, roster, json);
    }

    public static void checkoutForWebhook(Checkout checkout, GatewayRoster roster, Seal seal, JsonBuffer json) {
        checkoutWithoutToken(checkout, roster, json);
        ThreeDSecureJson.writeAction(checkout, seal, json);
    }

    public static void checkoutWithoutToken(Checkout checkout, GatewayRoster roster, JsonBuffer json) {
        checkout(checkout, roster, false, json);
    }

    private static void checkout(Checkout checkout, GatewayRoster roster, boolean showsTokens, JsonBuffer json) {
        Order order = checkout.order();
        String status = switch (HiddenUndoing.shownPhase(checkout)) {
            case AUTHORIZING ->
                checkout.awaitsShopper()
                        ? "requires_action"
                        : checkout.awaitsMethod() ? "requires_payment_method" : "pending";
            case HELD, CAPTURING, POSTING, RELEASING -> "authorized";
            case COMPLETED -> "completed";
            case UNDOING -> "compensating";
            case COMPENSATED -> "compensated";
        };
        state(
                checkout.keyText(),
                checkout,
                status,
                HiddenUndoing.shownReason(checkout) == Checkout.Reason.NONE ? "" : Json.name(checkout.reason()),
                json);
        json.writeStringProperty("shopper", order.shopperText()).writeStringProperty("currency", order.currencyText());
        json.writeNumberProperty("timeout_s", order.timeoutS());
        if (order.needsCard()) {
            GatewayJson.write(checkout.gateway(), checkout.key(), roster, json);
        }
        json.writeConstantProperty("capture", order.manualCapture() ? "manual" : "automatic")
                .writeArrayPropertyStart("legs");
        for (int i = 0; i < order.legCount(); i++) {
            Split split = order.split(i);
            json.writeStartObject();
            split(
                    split,
                    order.hasFunding()
                            ? FundingJson.party(order.seller(i).toString(), json)
                            : json.writeStringProperty("seller", order.seller(i)));
            FundingJson.write(order.funding(i), split.amount(), json);
            payable(order.deferral(i), json);
            NoteViews.leg(checkout, i, json);
            LegView.progress(checkout, i, json);
            json.writeEndObject();
        }
        json.writeEndArray().writeStringProperty("created_at", Json.timeText(checkout.createdAtMs()));
        if (order.hasFunding()) {
            json.writeNumberProperty("card_amount", order.cardTotal());
        }
        if (checkout.perLeg() != null) {
            json.writeBooleanProperty("per_leg", true);
        }
        NoteViews.checkout(checkout, json);
        if (checkout.awaitsCaptureRequest() && !checkout.awaitsMethod()) {
            json.writeStringProperty("hold_expires_at", Json.time(checkout.timesOutAtMs()));
            if (checkout.captureBeforeMs() != 0) {
                json.writeStringProperty("capture_before", Json.time(checkout.captureBeforeMs()));
            }
        }
        if (Restoration.isHoldInDoubt(checkout)) {
            json.writeBooleanProperty("hold_in_doubt", true);
        }
        ThreeDSecureJson.write(checkout, json);
        AttemptsJson.write(checkout, roster, showsTokens, json);
        if (checkout.isFinal()) {
            json.writeStringProperty("finished_at", Json.timeText(checkout.changedAtMs()));
        }
    }

    private static void payable(@Nullable Deferral deferral, JsonBuffer json) {
        if (deferral != null && deferral.hasTime()) {
            json.writeStringProperty("payable_at", Json.timeText(deferral.payableAtMs()));
        } else if (deferral != null) {
            json.writeBooleanProperty("payable_on_release", true);
        }
    }

    public static void refund(Refund refund, JsonBuffer json) {
        boolean failed = refund.isFinal() && refund.phase() != Refund.Phase.SUCCEEDED;
        transfer(refund, refund.phase(), failed, json);
        FundingJson.party(refund.seller(), json.writeStringProperty("checkout", Saga.ownerOf(refund.key())));
        split(refund.split(), json.writeStringProperty("currency", refund.currency()));
        if (refund.shares().platformShare() > 0) {
            json.writeNumberProperty("platform_share", refund.shares().platformShare());
        }
        FundingJson.write(refund.shares().funding(), refund.split().amount(), json);
        json.writeStringProperty("created_at", Json.time(refund.createdAtMs()));
        finishedAt(refund.finishedAtMs(), json);
        NoteViews.declineCode(refund.step(), json);
        NoteViews.refundNote(refund.note(), json);
    }

    public static void payout(Payout payout, GatewayRoster roster, JsonBuffer json) {
        boolean failed = payout.isFinal() && !payout.step().hasSucceeded();
        transfer(payout, payout.phase(), failed, json);
        json.writeStringProperty("seller", Saga.ownerOf(payout.key()))
                .writeStringProperty("currency", payout.currency());
        json.writeNumberProperty("amount", payout.amount())
                .writeStringProperty("created_at", Json.time(payout.createdAtMs()));
        finishedAt(payout.finishedAtMs(), json);
        NoteViews.declineCode(payout.step(), json);
        Requesters.write(payout.requester(), json);
        if (!payout.step().isUnused()) {
            GatewayJson.write(payout.gateway(), Saga.ownerOf(payout.key()), roster, json);
        }
        if (payout.returnedAmount() > 0) {
            json.writeNumberProperty("returned_amount", payout.returnedAmount());
        }
    }

    private static void finishedAt(long atMs, JsonBuffer json) {
        if (atMs != FinishTime.UNKNOWN) {
            json.writeStringProperty("finished_at", Json.time(atMs));
        }
    }

    /** A failed phase is shown as the reason. */
    private static void transfer(Saga saga, Enum<?> phase, boolean failed, JsonBuffer json) {
        state(
                Text.of(Saga.idOf(saga.key())),
                saga,
                failed ? "failed" : Json.name(phase),
                failed ? Json.name(phase) : "",
                json);
    }

    private static void state(Text id, Saga saga, String status, String reason, JsonBuffer json) {
        json.writeStringProperty("id", id)
                .writeConstantProperty("status", status)
                .writeNumberProperty("version", saga.version());
        Json.optional(json, "reason", reason);
    }

    static void split(Split split, JsonBuffer json) {
        json.writeNumberProperty("amount", split.amount())
                .writeNumberProperty("fee", split.fee())
                .writeNumberProperty("tax", split.tax());
    }

    private static String transferField(Entry entry) {
        return switch (entry.kind().cause()) {
            case ADJUSTMENT -> "adjustment";
            case REMITTANCE -> "remittance";
            case RESERVE -> "for_checkout";
            case DEBT -> entry.kind() == EntryKind.DEBT_REPAID ? "repayment" : "write_off";
            case CHECKOUT, REFUND, PAYOUT, LATE_FACT, BREAK, PENDING_FUNDS, ALLOCATION ->
                entry.checkout().isEmpty() ? "payout" : "refund";
        };
    }

    public static String entryId(int ledgerShard, long position) {
        return "e" + ledgerShard + '-' + position;
    }

    public static void entry(
            int ledgerShard, long position, PostedEntry posted, GatewayRoster roster, JsonBuffer json) {
        Entry entry = posted.entry();
        json.writeStringProperty("id", entryId(ledgerShard, position))
                .writeStringProperty("kind", Json.name(entry.kind()));
        json.writeStringProperty("currency", entry.currency())
                .writeStringProperty("posted_at", Json.time(posted.postedAtMs()));
        FundingJson.party(entry.seller(), json);
        Json.optional(json, "checkout", entry.checkout());
        if (entry.kind().isAboutBreak()) {
            String[] label = entry.transfer().split(":");
            json.writeStringProperty("break", label[0]).writeStringProperty("cause", label[1]);
        } else {
            Json.optional(json, transferField(entry), entry.transfer());
        }
        Adjustment adjustment = entry.adjustment();
        if (adjustment != null) {
            json.writeStringProperty("reason", adjustment.reason()).writeStringProperty("key", adjustment.keyName());
        }
        Requesters.write(entry.origin().requester(), json);
        Json.optional(json, "gateway_operation", entry.operation());
        GatewayJson.writeOf(entry, roster, json);
        Json.objects(
                json,
                "postings",
                entry.postings(),
                posting -> json.writeStringProperty("account", posting.accountName())
                        .writeNumberProperty("debit", posting.debit())
                        .writeNumberProperty("credit", posting.credit()));
    }
}
