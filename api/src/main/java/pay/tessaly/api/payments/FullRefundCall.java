package pay.tessaly.api.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.NoteViews;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.RulesForNew;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Views;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.FullRefund;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.checkout.RefundNote;
import pay.tessaly.money.journal.Funding;

/** A request about a refund of all that remains. Its wait is for each of the parts in turn. */
public final class FullRefundCall {
    private static final String PATH = "/v1/checkouts/{checkout}/full-refunds/{id}";

    private final Exchange exchange;
    private final String checkout;
    private final String id;
    private final long deadlineMs;
    private final List<Refund> parts = new ArrayList<>();

    private FullRefundCall(Exchange exchange) {
        this.exchange = exchange;
        checkout = exchange.id(3, "checkout");
        id = exchange.id(5, "id");
        deadlineMs = SagaCall.deadlineOf(exchange);
    }

    public static List<Route> routes(ResentPayments resent) {
        return List.of(
                new Route("PUT", PATH, Route.Access.CHECKOUT, exchange -> new FullRefundCall(exchange).write(resent))
                        .judging("checkout", "id", Route.WHOLE_BODY)
                        .alsoFor(Scope.SUPPORT)
                        .that(Trait.CHECKS_AMOUNT),
                new Route("GET", PATH, Route.Access.READ, exchange -> new FullRefundCall(exchange).read())
                        .alsoFor(Scope.CHECKOUT, Scope.SUPPORT));
    }

    private Shard shard() {
        return exchange.placement().owner(ShardKinds.CHECKOUT, checkout);
    }

    private void write(ResentPayments resent) {
        if (id.length() > FullRefund.MAX_ID_CHARS) {
            throw Problem.invalid("id", "must be at most " + FullRefund.MAX_ID_CHARS + " characters");
        }
        Fields body = Fields.parseIfAny(
                exchange, Set.of("seller", FundingJson.PLATFORM, "refund_reason", "metadata", "max_amount"));
        String seller = body.has("seller") || body.has(FundingJson.PLATFORM) ? FundingJson.party(body) : "";
        RefundNote note = Notes.ofRefund(exchange, body);
        var asked = new CheckoutCommand.RefundAll(
                checkout,
                id,
                seller,
                note,
                body.whole("max_amount", 1, Long.MAX_VALUE, CheckoutCommand.RefundAll.ANY_AMOUNT));
        exchange.requireLevel(asked.since());
        CardCheck cards = new CardCheck(exchange);
        new RulesForNew(exchange, shard(), new Query.Find(FullRefund.key(checkout, id), Query.Until.NOW, 0))
                .checkPayment(
                        () -> {
                            cards.text("id", id);
                            Notes.requireNoCardNumber(note, cards);
                        },
                        saved -> Notes.isSaved(
                                note, FullRefund.Shown.read(saved).refund().note()),
                        rulesIfUntraced -> CheckoutLimit.check(
                                exchange,
                                seller,
                                found -> CheckoutLimit.mostOf(found, seller),
                                () -> resent.ifNeeded(exchange, rulesIfUntraced)
                                        .write(exchange, shard(), asked, this::onSaved)));
    }

    private void read() {
        exchange.read(shard(), new Query.Find(FullRefund.key(checkout, id), Query.Until.NOW, 0), this::onSaved);
    }

    /** From here on no failure may become an error: the worst is an early answer. */
    private void onSaved(Decoder answer) {
        FullRefund.Shown shown = FullRefund.Shown.read(answer);
        parts.addAll(shown.parts());
        Runnable show = () -> show(shown.refund());
        exchange.hold(show);
        await(0, show);
    }

    private void await(int part, Runnable show) {
        long leftMs = deadlineMs == SagaCall.NO_WAIT
                ? 0
                : deadlineMs - exchange.reactor().loop().nowMs();
        if (part == parts.size() || leftMs <= 0 || exchange.isAnswered()) {
            show.run();
        } else if (parts.get(part).isFinal()) {
            await(part + 1, show);
        } else {
            String key = parts.get(part).key();
            long holdMs = Math.min(leftMs, SagaCall.MAX_HOLD_MS);
            exchange.reactor()
                    .router()
                    .await(
                            shard().id(),
                            restMs -> new Query.Find(key, Query.Until.FINAL, restMs),
                            holdMs,
                            answer -> exchange.run(() -> {
                                if (answer instanceof Answer.Ok) {
                                    parts.set(part, Refund.read(key, Exchange.open(answer)));
                                    await(part, show);
                                } else {
                                    show.run();
                                }
                            }));
        }
    }

    private void show(FullRefund refund) {
        boolean isFinal = parts.stream().allMatch(Refund::isFinal);
        boolean failed = parts.stream().anyMatch(part -> part.phase() != Refund.Phase.SUCCEEDED);
        long amount = parts.stream().mapToLong(part -> part.split().amount()).sum();
        Funding funding = parts.stream().map(part -> part.shares().funding()).reduce(Funding.NONE, Funding::plus);
        exchange.json(isFinal || exchange.isRead() ? 200 : 202, json -> {
            json.writeStringProperty("id", id)
                    .writeStringProperty("status", !isFinal ? "pending" : failed ? "failed" : "succeeded")
                    .writeStringProperty("checkout", checkout)
                    .writeNumberProperty("amount", amount)
                    .writeStringProperty("created_at", Json.time(refund.createdAtMs()));
            FundingJson.write(funding, amount, FundingJson.party(refund.seller(), json));
            NoteViews.refundNote(refund.note(), json);
            Json.objects(json, "refunds", parts, part -> Views.refund(part, json));
        });
    }
}
