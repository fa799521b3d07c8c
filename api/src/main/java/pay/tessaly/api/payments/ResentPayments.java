package pay.tessaly.api.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Verdicts;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Fanout;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.EveryGateway;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.FullRefund;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.checkout.RefundTerms;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Transfer;
import pay.tessaly.money.saga.Verdict;

/**
 * Takes the requests for checkouts, refunds and payouts, which a restored cluster's books can't judge. One that they would
 * allow may have failed in the lost history and been made under another id, and one that they would fail may have been made.
 * So an id that they lack is first searched for at the gateway, and nothing is saved unless its terms agree.
 *
 * @param rulesIfUntraced throws the refusal of a request that may be booked again, but not made as a new one
 */
public record ResentPayments(Function<Reactor, Gateways> gateways, Runnable rulesIfUntraced) implements PaymentWrites {
    private static final long SEARCH_AGAIN_MS = 1000;

    /** A new payment gets one, since repeats for each would swamp a slow gateway. */
    private static final int SEARCHES_FOR_RESENT = 4;

    public ResentPayments(Function<Reactor, Gateways> gateways) {
        this(gateways, () -> {});
    }

    /** For one request. It searches until the restore is finished, and refuses what is of no {@link Era} or an old one for good. */
    PaymentWrites ifNeeded(Exchange exchange, Runnable rules) {
        return RecoveryStage.of(exchange.placement()) == RecoveryStage.LIVE && EraRoutes.saysItIsNew(exchange)
                ? direct(rules)
                : new ResentPayments(gateways, rules);
    }

    private static PaymentWrites direct(Runnable rules) {
        rules.run();
        return DIRECT;
    }

    @Override
    public void write(Exchange exchange, Shard shard, CheckoutCommand.Submit submit, Consumer<Decoder> then) {
        Order order = submit.order();
        Runnable asNew = () -> exchange.write(shard, submit, then);
        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        var authorization = PaymentAttempts.authorizationOf(submit.id(), 1);
        Runnable asResent = () -> {
            var resent = new RestorationCommand.Resubmit(submit.id(), order, submit.origin());
            exchange.requireLevel(resent.since());
            exchange.write(shard, resent, then);
        };
        Runnable ifUntraced = hasResumed(exchange)
                ? onceResumed(exchange, asNew)
                : order.needsCard() ? () -> refuseUntracedOrder(exchange) : asResent;
        ifUnknownAndAdmitted(
                exchange,
                shard,
                new Instruction.AdmitAhead(submit.id(), order),
                asNew,
                () -> search(
                        exchange,
                        authorization,
                        hold -> hold.isHoldFor(order)
                                && !(hold.reason().isEmpty() && isOfThisEra(exchange))
                                && order.rankOf(roster.placeOf(hold.gateway(), submit.id()), roster.founded()) >= 0,
                        () -> searchLaterAttempts(exchange, submit, ifUntraced, asResent),
                        _ -> asResent.run()));
    }

    private void searchLaterAttempts(
            Exchange exchange, CheckoutCommand.Submit submit, Runnable ifUntraced, Runnable ifShown) {
        Order order = submit.order();
        List<GatewayOperation> shown = new ArrayList<>();
        Fanout.forEach(
                signsOfLaterAttempts(exchange, submit),
                (ref, done) -> searchAll(exchange, ref, found -> {
                    shown.addAll(found);
                    done.run();
                }),
                () -> {
                    if (shown.isEmpty()) {
                        ifUntraced.run();
                    } else if (shown.stream().anyMatch(each -> each.isFor(order.cardTotal(), order.currency()))) {
                        ifShown.run();
                    } else {
                        throw Problem.of(Verdict.ID_REUSED);
                    }
                });
    }

    /**
     * Without bounds, the search may never show the decline that another card has followed. After the resume nearly every order is new. One
     * that captures by itself is then searched for only by its capture, whose reference all attempts share. That spares it eight searches.
     */
    private List<OperationRef> signsOfLaterAttempts(Exchange exchange, CheckoutCommand.Submit submit) {
        Gateways all = gateways.apply(exchange.reactor());
        Order order = submit.order();
        if (!order.allowsAttempts() || all.weakestProfile().promisesBounds()) {
            return List.of();
        }
        if (hasResumed(exchange)
                && !order.manualCapture()
                && IntStream.range(0, all.roster().count()).allMatch(all::allowsOneCaptureOnly)) {
            return List.of(new OperationRef(OperationRef.Kind.CAPTURE, submit.id(), "", 1));
        }
        return IntStream.rangeClosed(2, PaymentAttempts.MAX)
                .mapToObj(number -> PaymentAttempts.authorizationOf(submit.id(), number))
                .toList();
    }

    @Override
    public void write(
            Exchange exchange, Shard shard, Transfer transfer, Completion completion, Consumer<Decoder> then) {
        OperationRef ref = transfer.firstAttempt();
        Runnable asNew = () -> DIRECT.write(exchange, shard, transfer, completion, then);
        // The books may have the row of a payout that the search misses.
        Runnable ifNew = onceResumed(
                exchange,
                () -> completion.complete(whole -> writeUnlessItFails(
                        exchange, shard, whole.unlessItFails(), then, () -> exchange.write(shard, whole, then))));
        Runnable ifUntraced = transfer instanceof CheckoutCommand.AskRefund refund
                        && !hasResumed(exchange)
                        && exchange.placement().featureLevel().atLeast(FeatureLevel.V0_5)
                ? () -> writeUnlessItFails(exchange, shard, new RestorationCommand.RefundToSources(refund), then, ifNew)
                : ifNew;
        Consumer<GatewayOperation> ifShown =
                shown -> writeUnlessItFails(exchange, shard, booking(exchange, transfer, shown), then, () -> {
                    requireDeclined(shown);
                    if (!RecoveryStage.of(exchange.placement()).hasResumed()) {
                        throw Problem.of(Verdict.NEVER_MADE);
                    }
                    asNew.run();
                });
        ifUnknownAndAdmitted(
                exchange,
                shard,
                new Instruction.AdmitAhead(Saga.key(ref.owner(), ref.part()), null),
                asNew,
                () -> search(exchange, ref, shown -> hasTermsOf(transfer, shown), ifUntraced, ifShown));
    }

    /** What remains may have grown since, so its trace is that of its parts. */
    @Override
    public void write(Exchange exchange, Shard shard, CheckoutCommand.RefundAll all, Consumer<Decoder> then) {
        Runnable asNew = () -> exchange.write(shard, all, then);
        ifUnknown(exchange, shard, find(FullRefund.key(all.checkout(), all.id())), asNew, () -> {
            exchange.read(shard, new Query.Find(all.checkout(), Query.Until.KNOWN, 0), saved -> {
                Order order = Checkout.read(all.checkout(), saved).order();
                List<ShownPart> bookings = new ArrayList<>();
                Fanout.forEach(
                        FullRefund.partIds(all, order).entrySet(),
                        (part, done) -> findPart(exchange, all, part.getKey(), part.getValue(), bookings::add, done),
                        () -> {
                            if (!bookings.isEmpty()) {
                                bookParts(exchange, shard, bookings, asNew);
                            } else if (order.hasFunding() && !hasResumed(exchange)) {
                                var toSources = new RestorationCommand.RefundAllToSources(all);
                                writeUnlessItFails(exchange, shard, toSources, then, onceResumed(exchange, asNew));
                            } else {
                                onceResumed(exchange, asNew).run();
                            }
                        });
            });
        });
    }

    private record ShownPart(GatewayOperation shown, Command booking) {}

    private void findPart(
            Exchange exchange,
            CheckoutCommand.RefundAll all,
            String seller,
            String id,
            Consumer<ShownPart> ifShown,
            Runnable done) {
        searchAll(exchange, new OperationRef(OperationRef.Kind.REFUND, all.checkout(), id, 1), found -> {
            found.stream()
                    .max(GatewayOperation.FURTHEST_LAST)
                    .map(shown -> new ShownPart(
                            shown,
                            booking(
                                    exchange,
                                    new CheckoutCommand.AskRefund(
                                            all.checkout(), id, seller, grossOf(shown), all.note()),
                                    shown)))
                    .ifPresent(ifShown);
            done.run();
        });
    }

    /** Other refunds may have taken the place of a part that was declined. */
    private void bookParts(Exchange exchange, Shard shard, List<ShownPart> bookings, Runnable then) {
        Fanout.forEach(
                bookings,
                (part, done) -> writeUnlessItFails(exchange, shard, part.booking(), _ -> done.run(), () -> {
                    requireDeclined(part.shown());
                    throw Problem.of(Verdict.ID_REUSED);
                }),
                then);
    }

    /** For what the books have no room for. If the gateway took it, they will, as when an earlier refund has failed again. */
    private static void requireDeclined(GatewayOperation shown) {
        if (shown.traceStatus() != Trace.Status.DECLINED) {
            throw Problem.unavailable("the gateway took this before the restore, and the books have yet to catch up;"
                    + " send it again under the same id, a refund after its checkout");
        }
    }

    private static boolean hasTermsOf(Transfer transfer, GatewayOperation shown) {
        return transfer instanceof LedgerCommand.PayOut payout
                ? shown.isFor(payout.amount(), payout.currency())
                : grossOf(shown) == ((CheckoutCommand.AskRefund) transfer).amount();
    }

    private static long grossOf(GatewayOperation refund) {
        return RefundTerms.grossOf(refund.amount(), refund.reason());
    }

    public static Command booking(Exchange exchange, Transfer transfer, GatewayOperation shown) {
        return transfer instanceof CheckoutCommand.AskRefund refund
                ? new RestorationCommand.BookRefund(refund, shown.parent(), shown.id(), shown.traceStatus())
                        .withTerms(shown.reason(), exchange.placement().featureLevel())
                : new LedgerCommand.BookPayOut(
                        ((LedgerCommand.PayOut) transfer).at(shown.gateway()),
                        shown.traceStatus() == Trace.Status.SUCCEEDED ? shown.id() : "");
    }

    /** After the resume, searches for requests that are then refused would use up the gateway's rate limit. */
    private void ifUnknownAndAdmitted(
            Exchange exchange, Shard shard, Instruction.AdmitAhead asked, Runnable ifKnown, Runnable search) {
        if (RecoveryStage.of(exchange.placement()) != RecoveryStage.SEARCHING) {
            ifUnknown(exchange, shard, find(asked.key()), ifKnown, search);
        } else if (new EveryGateway(gateways.apply(exchange.reactor()), true).isBehind()) {
            // Its admission would lapse before its search is answered.
            ifUnknown(exchange, shard, find(asked.key()), ifKnown, () -> {
                throw new Problem(429, "overloaded", "the card gateway is at its rate limit");
            });
        } else {
            ifUnknown(exchange, shard, asked, ifKnown, search);
        }
    }

    private static Query find(String key) {
        return new Query.Find(key, Query.Until.NOW, 0);
    }

    public static void ifUnknown(Exchange exchange, Shard shard, Encodable find, Runnable ifKnown, Runnable ifUnknown) {

        exchange.ask(shard, find, answer -> (Verdicts.of(answer) == Verdict.NOT_FOUND ? ifUnknown : ifKnown).run());
    }

    private static void writeUnlessItFails(
            Exchange exchange, Shard shard, Command command, Consumer<Decoder> then, Runnable ifItFails) {
        exchange.requireLevel(command.since());
        Verdicts.writeUnless(Verdict.WOULD_FAIL, exchange, shard, command, then, ifItFails);
    }

    private void search(
            Exchange exchange,
            OperationRef ref,
            Predicate<GatewayOperation> hasTerms,
            Runnable ifUntraced,
            Consumer<GatewayOperation> ifShown) {
        searchAll(exchange, ref, found -> {
            if (found.isEmpty()) {
                ifUntraced.run();
            } else {
                ifShown.accept(found.stream()
                        .filter(hasTerms)
                        .max(GatewayOperation.FURTHEST_LAST)
                        .orElseThrow(() -> Problem.of(Verdict.ID_REUSED)));
            }
        });
    }

    /** Until the resume, a request with no trace is refused for good, or a client's retries would make it afterwards. */
    private Runnable onceResumed(Exchange exchange, Runnable asNew) {
        return hasResumed(exchange)
                ? () -> {
                    rulesIfUntraced.run();
                    requireEra(exchange);
                    asNew.run();
                }
                : () -> {
                    throw Problem.of(Verdict.ofUntraced(
                            gateways.apply(exchange.reactor()).weakestProfile().promisesBounds()));
                };
    }

    /**
     * An order that is made anew can't be told from any other, so it isn't held as a refund is. If the search has missed it, only its old keys
     * keep it from being charged again.
     */
    private void refuseUntracedOrder(Exchange exchange) {
        Gateways all = gateways.apply(exchange.reactor());
        boolean keysMayBeGone = RecoveryStage.BACKUP_AT_MS
                .findIn(exchange.placement())
                .filter(all::anyMayForgetKeyOf)
                .isPresent();
        throw Problem.of(Verdict.ofUntraced(all.weakestProfile().promisesBounds() && !keysMayBeGone));
    }

    /** A hold from before release 0.5 names no card, and can't be that of an order which says that it is new. */
    private static boolean isOfThisEra(Exchange exchange) {
        return !Era.of(exchange.placement()).isEmpty() && EraRoutes.saysItIsNew(exchange);
    }

    private static void requireEra(Exchange exchange) {
        if (!EraRoutes.saysItIsNew(exchange)) {
            throw Problem.oldEra(Era.of(exchange.placement()));
        }
    }

    private static boolean hasResumed(Exchange exchange) {
        return RecoveryStage.of(exchange.placement()).hasResumed();
    }

    /** @param then gets none only if nothing of the lost cluster's can turn up later */
    private void searchAll(Exchange exchange, OperationRef ref, Consumer<List<GatewayOperation>> then) {
        RecoveryStage stage = RecoveryStage.of(exchange.placement());
        if (stage == RecoveryStage.STANDBY) {
            throw Problem.unavailable("the cluster was restored, and waits for `tpay promote`");
        }
        // The finish voids lost holds, also if it leaves the search on until the payouts are opened.
        if (ref.kind() == OperationRef.Kind.AUTHORIZATION
                ? PayoutGate.isFinishAsked(exchange.placement())
                : stage == RecoveryStage.LIVE) {
            requireEra(exchange);
        }
        boolean isOutwaited = RecoveryStage.isOutwaited(exchange.placement());
        searchUntilAnswered(
                exchange,
                ref,
                EraRoutes.saysItIsNew(exchange) ? 1 : SEARCHES_FOR_RESENT,
                (GatewayResult gatewayResult, List<GatewayOperation> found) -> exchange.run(() -> {
                    if (found.isEmpty() && (!isOutwaited || gatewayResult != GatewayResult.Nothing.NOT_FOUND)) {
                        throw Problem.unavailable(
                                "the cluster was restored, and can't yet tell whether this was made before"
                                        + (LaterGateways.areInDoubt(exchange.placement())
                                                ? "; it waits for `tpay recover --gateways`"
                                                : ""));
                    }
                    then.accept(found);
                }));
    }

    /** A search that is dropped takes longer than a client waits. The first result counts. */
    private void searchUntilAnswered(
            Exchange exchange, OperationRef ref, int most, BiConsumer<GatewayResult, List<GatewayOperation>> then) {
        boolean[] hasResult = {false};
        for (int copy = 0; copy < most; copy++) {
            exchange.reactor().loop().schedule(copy * SEARCH_AGAIN_MS, () -> {
                if (!hasResult[0]) {
                    new EveryGateway(gateways.apply(exchange.reactor()), true).search(ref, (result, found) -> {
                        if (!hasResult[0]) {
                            hasResult[0] = true;
                            then.accept(result, found);
                        }
                    });
                }
            });
        }
    }
}
