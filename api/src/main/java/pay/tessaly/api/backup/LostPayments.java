package pay.tessaly.api.backup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fanout;
import pay.tessaly.api.reconcile.OpenBreaks;
import pay.tessaly.backoffice.reconcile.ReconcileExtension;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryQuery;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Verdict;

/**
 * Books the payouts, refunds and late facts that the gateway's feed has and the backup lacks, and finds the sellers whose
 * balances are too high because one can't be booked. It works from the open breaks, and can be repeated at any point.
 */
final class LostPayments {
    private final Exchange exchange;
    private final References references;

    /** The break of each refund whose checkout the books lack, by that checkout. */
    private final Map<String, String> orphanRefunds = new HashMap<>();

    private final SortedMap<String, String> overstated = new TreeMap<>();
    private int booked;
    private int posting;

    private LostPayments(Exchange exchange) {
        this.exchange = exchange;
        references = new References(exchange.placement().clusterName());
    }

    static void book(Exchange exchange, Consumer<LostPayments> then) {
        LostPayments lost = new LostPayments(exchange);
        Fanout.forEach(
                ShardKinds.shards(exchange.placement()),
                (shard, done) -> OpenBreaks.visit(exchange, shard, lost::book, done),
                () -> lost.findSellersOfOrphans(() -> then.accept(lost)));
    }

    /** How many are in the ledger now, although their breaks have yet to close. */
    int booked() {
        return booked;
    }

    /** How many are on their way there. */
    int posting() {
        return posting;
    }

    /** For each seller who mustn't be paid out, a break that says why. */
    SortedMap<String, String> overstated() {
        return overstated;
    }

    private void book(Break found, Runnable done) {
        Difference difference = found.difference();
        Movement row = difference.atGateway();
        OperationRef ref = references.parse(difference.reference());
        boolean lost = difference.cause() == Difference.Cause.MISSING_IN_LEDGER
                || difference.cause() == Difference.Cause.DUPLICATE;
        if (row == null || ref == null || !lost) {
            done.run();
        } else if (row.type().isLateFact()) {
            bookLateFact(found, row, ref, done);
        } else if (ref.kind() == OperationRef.Kind.PAYOUT) {
            bookPayout(found, row, ref, done);
        } else if (ref.kind() == OperationRef.Kind.REFUND) {
            bookRefund(found, row, ref, done);
        } else {
            // A capture or its reversal credits no seller until its checkout is sent again, and is found then.
            done.run();
        }
    }

    private void bookPayout(Break found, Movement row, OperationRef ref, Runnable done) {
        var asked = new LedgerCommand.PayOut(ref.owner(), ref.part(), row.currency(), row.amount());
        write(ref, asked.unlessItFails(), saved -> {
            Payout payout = saved == null ? null : Payout.read(Saga.key(ref.owner(), ref.part()), saved);
            if (payout == null || !count(payout, payout.step(), row)) {
                overstated.putIfAbsent(ref.owner(), found.id());
            }
            done.run();
        });
    }

    /** The feed doesn't say whose a refund is, so only that of a checkout with one seller can be booked from it. */
    private void bookRefund(Break found, Movement row, OperationRef ref, Runnable done) {
        String key = Saga.key(ref.owner(), ref.part());
        find(ref, ref.owner(), checkout -> {
            if (checkout == null) {
                orphanRefunds.putIfAbsent(ref.owner(), found.id());
                done.run();
                return;
            }
            List<Order.Leg> legs = Checkout.read(ref.owner(), checkout).order().legs();
            Consumer<@Nullable Decoder> judge = saved -> {
                Refund refund = saved == null ? null : Refund.read(key, saved);
                if (refund == null || !count(refund, refund.step(), row)) {
                    legs.forEach(leg -> overstated.putIfAbsent(leg.seller(), found.id()));
                }
                done.run();
            };
            if (legs.size() == 1) {
                var asked = new CheckoutCommand.AskRefund(
                        ref.owner(), ref.part(), legs.getFirst().seller(), row.amount());
                write(ref, asked.unlessItFails(), judge);
            } else {
                find(ref, key, judge);
            }
        });
    }

    /** Returns false if the saga ended without the row's operation. */
    private boolean count(Saga saga, Step step, Movement row) {
        boolean isRow = step.hasSucceeded() && step.operation().equals(row.id());
        posting += saga.isFinal() ? 0 : 1;
        booked += saga.isFinal() && isRow ? 1 : 0;
        return !saga.isFinal() || isRow;
    }

    /** It became a break because its parent was unknown, which may have been booked since. */
    private void bookLateFact(Break found, Movement row, OperationRef parent, Runnable done) {
        Shard shard = shardOf(parent);
        var query = new Query.OfRecovery(new RecoveryQuery.FindLateFact(row.id()));
        exchange.write(
                shard,
                ReconcileExtension.addressed(new ReconcileCommand.TakeBack(row, parent)),
                _ -> exchange.read(shard, query, answer -> {
                    if (answer.flag()) {
                        boolean posted = answer.flag();
                        booked += posted ? 1 : 0;
                        posting += posted ? 0 : 1;
                    } else if (row.net() < 0 && !found.difference().seller().isEmpty()) {
                        overstated.putIfAbsent(found.difference().seller(), found.id());
                    }
                    done.run();
                }));
    }

    /** Such a checkout may be sent again later, without its refund. The breaks of its captures name its sellers. */
    private void findSellersOfOrphans(Runnable then) {
        Fanout.forEach(
                orphanRefunds.isEmpty()
                        ? List.<Shard>of()
                        : exchange.placement().shards(ShardKinds.CHECKOUT),
                (shard, done) -> OpenBreaks.visit(exchange, shard, this::noteIfOrphans, done),
                then);
    }

    private void noteIfOrphans(Break found, Runnable done) {
        String refund = orphanRefunds.get(found.difference().checkout());
        if (refund != null && !found.difference().seller().isEmpty()) {
            overstated.putIfAbsent(found.difference().seller(), refund);
        }
        done.run();
    }

    private void write(OperationRef ref, Encodable command, Consumer<@Nullable Decoder> then) {
        exchange.reactor().router().write(shardOf(ref).id(), command, answer -> open(answer, then));
    }

    private void find(OperationRef ref, String key, Consumer<@Nullable Decoder> then) {
        exchange.reactor()
                .router()
                .read(shardOf(ref).id(), new Query.Find(key, Query.Until.NOW, 0), 0, answer -> open(answer, then));
    }

    /** Gives the saga, or null for any other verdict. */
    private void open(Answer answer, Consumer<@Nullable Decoder> then) {
        exchange.run(() -> {
            Decoder body = Exchange.body(answer);
            then.accept(body.choice(Verdict.ALL) == Verdict.OK ? body : null);
        });
    }

    private Shard shardOf(OperationRef ref) {
        return exchange.placement().owner(ShardKinds.of(ref), ref.owner());
    }
}
