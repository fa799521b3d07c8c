package pay.tessaly.api.console;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.LateFailures;
import pay.tessaly.api.NoteViews;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Views;
import pay.tessaly.engine.gateway.CallProgress;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Inspection;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Step;

/** An inspected checkout as JSON. */
record TimelineView(Exchange exchange, Inspection inspection) {
    void summary(JsonBuffer json) {
        Checkout checkout = inspection.checkout();
        Views.checkoutFor(exchange).accept(checkout, json);
        json.writeNumberProperty("total", checkout.order().grossTotal());
        if (!checkout.isFinal()) {
            Cause.of(inspection.calls(), ageMs(checkout.waitingSinceMs()), causeWithoutCalls(checkout))
                    .show(ageMs(checkout.waitingSinceMs()), inspection.calls(), exchange.placement(), json);
        }
    }

    private Cause causeWithoutCalls(Checkout checkout) {
        if (checkout.isIdle()) {
            return checkout.awaitsShopper()
                    ? Cause.SHOPPER
                    : checkout.awaitsMethod() ? Cause.PAYMENT_METHOD : Cause.CAPTURE_REQUEST;
        }
        return isHeldBack(checkout) ? Cause.RESTORE : Cause.LEDGER;
    }

    /** For a checkout whose leader has none of its calls under way. */
    private boolean isHeldBack(Checkout checkout) {
        boolean[] hasOpenCall = {false};
        checkout.forEachOpenCall(_ -> hasOpenCall[0] = true);
        return hasOpenCall[0] && RecoveryStage.of(exchange.placement()) != RecoveryStage.LIVE;
    }

    /**
     * Answers with all of it.
     *
     * @param refundable of each leg, or empty below V0_6
     */
    void answer(List<Long> refundable) {
        Checkout checkout = inspection.checkout();
        Stream<Step> steps = checkout.steps()
                .charges()
                .boxed()
                .flatMap(charge -> Stream.of(
                        checkout.steps().capture(charge), checkout.steps().reversal(charge)));
        LateFailures.read(
                exchange,
                checkout.key(),
                steps,
                failed -> exchange.json(
                        200,
                        json -> whole(
                                failed,
                                refundable.isEmpty() ? json : json.writePOJOProperty("refundable", refundable))));
    }

    private void whole(LateFailures failed, JsonBuffer json) {
        Checkout checkout = inspection.checkout();
        summary(json);
        if (checkout.requester().actor().isEmpty()) {
            Requesters.write(checkout.requester(), json);
        }
        json.writeStringProperty("phase", Json.name(checkout.phase()))
                .writeNumberProperty(
                        "shard",
                        exchange.placement()
                                .owner(ShardKinds.CHECKOUT, checkout.key())
                                .id());
        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        json.writePOJOProperty(
                "abandoned_gateways",
                checkout.abandoned().places().mapToObj(roster::nameAt).toList());
        Challenge challenge = checkout.challenge();
        if (checkout.dueMs() != Long.MAX_VALUE) {
            json.writeStringProperty(
                    "times_out_at", Json.time(challenge == null ? checkout.dueMs() : challenge.expiresAtMs()));
        }
        CheckoutSteps steps = checkout.steps();
        Order order = checkout.order();
        json.writePOJOProperty(
                "failed_legs",
                IntStream.range(0, order.legCount())
                        .filter(leg -> failed.has(steps.capture(leg)))
                        .boxed()
                        .toList());
        json.writeArrayPropertyStart("operations");
        declinedAttempts(json);
        operation(json, failed, Kind.AUTHORIZATION, "", order.cardTotal(), steps.authorization());
        steps.charges().forEach(charge -> operation(json, failed, Kind.CAPTURE, charge, steps.capture(charge)));
        operation(json, failed, Kind.VOID, "", steps.uncaptured(), steps.voiding());
        steps.charges().forEach(charge -> operation(json, failed, Kind.REVERSAL, charge, steps.reversal(charge)));
        json.writeEndArray();
    }

    private void declinedAttempts(JsonBuffer json) {
        Checkout checkout = inspection.checkout();
        int number = 1;
        for (PaymentAttempts.Declined each : checkout.steps().declinedAttempts()) {
            var ref =
                    new OperationRef(Kind.AUTHORIZATION, checkout.key(), PaymentAttempts.partOf(number++), each.keys());
            json.writeStartObject()
                    .writeStringProperty("kind", Json.name(ref.kind()))
                    .writeNumberProperty("amount", checkout.order().cardTotal())
                    .writeNumberProperty("attempt", ref.attempt())
                    .writeStringProperty(
                            "reference", new References(exchange.placement().clusterName()).reference(ref))
                    .writeStringProperty("status", "declined")
                    .writeStringProperty("gateway_operation", each.operation());
            Json.optional(json, "decline_code", each.declineCode());
            json.writeEndObject();
        }
    }

    private void operation(JsonBuffer json, LateFailures failed, Kind kind, int charge, Step step) {
        Checkout checkout = inspection.checkout();
        operation(
                json, failed, kind, checkout.steps().partOf(charge), checkout.soldCard(charge) - step.withheld(), step);
    }

    private void operation(JsonBuffer json, LateFailures failed, Kind kind, String seller, long amount, Step step) {
        if (step.isUnused() || step.isWaived()) {
            return;
        }
        var ref = kind == Kind.AUTHORIZATION
                ? inspection.checkout().steps().authorizationRef()
                : new OperationRef(kind, inspection.checkout().key(), seller, step.attempt());
        json.writeStartObject().writeStringProperty("kind", Json.name(kind));
        FundingJson.party(seller, json);
        json.writeNumberProperty("amount", amount)
                .writeNumberProperty("attempt", step.attempt())
                .writeStringProperty(
                        "reference", new References(exchange.placement().clusterName()).reference(ref));
        if (step.isOpen()) {
            json.writeStringProperty("status", "open").writeNumberProperty("open_for_ms", ageMs(step.sinceMs()));
        } else {
            boolean isAbandoned =
                    kind == Kind.AUTHORIZATION && inspection.checkout().steps().isHoldAbandoned();
            json.writeStringProperty(
                    "status", isAbandoned ? "abandoned" : step.hasSucceeded() ? "succeeded" : "declined");
            Json.optional(json, "gateway_operation", step.operation());
            NoteViews.declineCode(step, json);
            failed.mark(step, json);
        }
        inspection.calls().stream().filter(call -> call.ref().equals(ref)).forEach(call -> progress(call, json));
        json.writeEndObject();
    }

    private static void progress(CallProgress call, JsonBuffer json) {
        json.writeObjectPropertyStart("progress")
                .writeStringProperty("activity", Json.name(call.activity()))
                .writeNumberProperty("requests", call.requests())
                .writeBooleanProperty("outcome_unknown", call.outcomeUnknown());
        Json.optional(json, "last_result", call.lastResult() == null ? "" : Json.name(call.lastResult()));
        if (call.activity() == CallProgress.Activity.PAUSED) {
            json.writeNumberProperty("next_in_ms", call.pauseLeftMs());
        }
        json.writeEndObject();
    }

    private long ageMs(long sinceMs) {
        return Math.max(0, exchange.reactor().loop().wallMs() - sinceMs);
    }
}
