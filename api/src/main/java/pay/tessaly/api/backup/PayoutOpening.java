package pay.tessaly.api.backup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.payments.ResentPayments;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.EveryGateway;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Transfer;

/** The calls that open the {@link PayoutGate}. Each can be repeated. */
public record PayoutOpening(GatewayLinks links, Function<Reactor, Gateways> gateways) {
    private static final int MAX_LISTED = 100;

    public List<Route> routes() {
        return List.of(
                new Route("POST", "/v1/restore/pending", Route.Access.ADMIN, this::bookPending).judging("references"),
                new Route("POST", "/v1/restore/payouts", Route.Access.ADMIN, this::open).judging("old_keys"));
    }

    private void bookPending(Exchange exchange) {
        Fields body = exchange.body(Set.of("references"));
        List<String> listed = body.has("references") ? body.texts("references") : List.of();
        if (listed.size() > MAX_LISTED) {
            throw body.invalid("references", "must be at most " + MAX_LISTED);
        }
        var references = new References(exchange.placement().clusterName());
        List<OperationRef> refs = new ArrayList<>();
        for (String reference : listed) {
            OperationRef ref = references.parse(reference);
            if (ref == null || !PayoutGate.LISTED_KINDS.contains(ref.kind())) {
                throw body.invalid(
                        "references[" + refs.size() + ']',
                        "must be that of a payout, refund or capture of this cluster, as in " + references.cluster()
                                + ":p:SELLER:ID:1");
            }
            refs.add(ref);
        }
        boolean isWaiting = isWaiting(exchange);
        RestoreRoutes.requireEverRestored(exchange);
        long wallMs = exchange.reactor().loop().wallMs();
        Set<OperationRef> booked = new HashSet<>();
        Runnable show = () -> exchange.json(200, json -> json.writeNumberProperty("booked", booked.size()));
        Runnable saveListing = () -> new DirectoryWrites(exchange)
                .revise(PayoutGate.PREFIX, _ -> PayoutGate.listed(wallMs), () -> exchange.onceSpread(show));
        Fanout.forEach(
                refs,
                (ref, done) -> search(exchange, ref, shown -> book(exchange, ref, shown, booked, done)),
                isWaiting ? saveListing : show);
    }

    private void search(Exchange exchange, OperationRef ref, Consumer<GatewayOperation> then) {
        new EveryGateway(gateways.apply(exchange.reactor()), true)
                .search(
                        ref,
                        (result, found) -> exchange.run(() -> then.accept(found.stream()
                                .max(GatewayOperation.FURTHEST_LAST)
                                .orElseThrow(() -> result == GatewayResult.Nothing.NOT_FOUND
                                        ? new Problem(409, "not_shown", "no gateway shows the " + nameOf(ref))
                                        : Problem.unavailable("a gateway's search doesn't answer")))));
    }

    private static void book(
            Exchange exchange, OperationRef ref, GatewayOperation shown, Set<OperationRef> booked, Runnable done) {
        Shard owner = exchange.placement().owner(ShardKinds.of(ref), ref.owner());
        if (ref.kind() == OperationRef.Kind.CAPTURE) {
            var again = new RestorationCommand.ReadAgain(ref.owner(), ref.part());
            exchange.requireLevel(again.since());
            exchange.write(owner, again, _ -> done.run());
            return;
        }
        // A reversal's checkout was never sold, and finds it by itself now that the search shows it.
        if (shown.traceStatus() == Trace.Status.DECLINED || ref.kind() == OperationRef.Kind.REVERSAL) {
            done.run();
            return;
        }
        Transfer taken = ref.kind() == OperationRef.Kind.PAYOUT
                ? new LedgerCommand.PayOut(ref.owner(), ref.part(), shown.currency(), shown.amount())
                : new CheckoutCommand.AskRefund(ref.owner(), ref.part(), "", shown.amount());
        Runnable count = () -> {
            booked.add(ref);
            done.run();
        };
        Runnable save = RecoveryStage.of(exchange.placement()) == RecoveryStage.LIVE
                ? () -> requireKnown(exchange, owner, ref, count)
                : () -> exchange.write(owner, ResentPayments.booking(exchange, taken, shown), _ -> count.run());
        if (ref.kind() == OperationRef.Kind.PAYOUT) {
            save.run();
        } else {
            // Without its sale, a refund overstates no balance.
            ResentPayments.ifUnknown(exchange, owner, new Query.Find(ref.owner(), Query.Until.NOW, 0), save, done);
        }
    }

    /** After the finish, a payment that is booked would be sent with no search before it. */
    private static void requireKnown(Exchange exchange, Shard owner, OperationRef ref, Runnable then) {
        var find = new Query.Find(Saga.key(ref.owner(), ref.part()), Query.Until.NOW, 0);
        ResentPayments.ifUnknown(exchange, owner, find, then, () -> {
            throw new Problem(
                    409,
                    "restore_finished",
                    "the restore is finished, so the list's pending " + nameOf(ref)
                            + " can't be booked; hold its seller's payouts until it has opened a break, and resolve that");
        });
    }

    private static String nameOf(OperationRef ref) {
        return Json.name(ref.kind()) + ' ' + Saga.key(ref.owner(), ref.part());
    }

    private void open(Exchange exchange) {
        Fields body = exchange.body(Set.of("old_keys", "old_nodes"));
        if (!OldNodes.isProofIn(body)) {
            throw body.invalid("old_keys", "must list the lost cluster's gateway keys, unless old_nodes is destroyed");
        }
        Runnable show = () -> exchange.json(200, json -> RestoreRoutes.writeStage(exchange, json));
        if (!isWaiting(exchange)) {
            new OldNodes(links).check(exchange, body, show);
            return;
        }
        long listedAtMs = PayoutGate.listedAtMs(exchange.placement())
                .orElseThrow(() -> new Problem(
                        409,
                        "pending_unlisted",
                        "give the provider's list of pending payouts first, even if it is empty"));
        Runnable save = () -> new DirectoryWrites(exchange)
                .revise(PayoutGate.PREFIX, PayoutGate::opening, () -> exchange.onceSpread(show));
        new OldNodes(links).check(exchange, body, () -> requireBooked(exchange, listedAtMs, save));
    }

    private static boolean isWaiting(Exchange exchange) {
        Placement placement = exchange.placement();
        if (!RecoveryStage.of(placement).hasResumed()) {
            throw new Problem(409, "not_reconciled", "run `tpay recover --resume` first");
        }
        if (PayoutGate.isClosed(placement) && !LaterGateways.areNamed(placement)) {
            throw RestoreRoutes.gatewaysUnnamed();
        }
        return PayoutGate.isClosed(placement);
    }

    /** A payout that was paid just before the list was made is only in the feed. */
    private static void requireBooked(Exchange exchange, long listedAtMs, Runnable then) {
        long sinceListedMs = exchange.reactor().loop().wallMs() - listedAtMs;
        RecoveryProgress.read(exchange, "", progress -> {
            if (progress.standing().lagMs() > sinceListedMs) {
                throw Problem.unavailable("the gateways' feeds have yet to be read up to the list of pending payouts");
            }
            bookOnceSearched(exchange, then);
        });
    }

    /** The shards are asked again, since they answered before the feeds were known to be read. */
    private static void bookOnceSearched(Exchange exchange, Runnable then) {
        RecoveryProgress.read(exchange, "", progress -> {
            if (progress.rereading() > 0) {
                throw Problem.unavailable(
                        "old operations are still being read again, to find those that failed after the backup");
            }
            LostPayments.book(exchange, lost -> {
                lost.requirePosted();
                RestoreHolds.place(exchange, lost, then);
            });
        });
    }
}
