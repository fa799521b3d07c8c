package pay.tessaly.engine.recovery;

import java.util.List;
import java.util.function.BooleanSupplier;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.part.EnclosingHistory;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * Finds out what became of the lost cluster's refunds and payouts. One that failed late reads as declined in a search, and
 * as made in the feed unless the adapter writes failure rows. So each of the two is compared with the other.
 */
final class LostTransfers {
    private static final long LOOK_EVERY_MS = 200;
    private static final long SEARCH_AGAIN_MS = 5000;

    private final Reactor reactor;
    private final Leader leader;
    private final SagaStateMachine sagas;
    private final EnclosingHistory history;
    private final Gateways gateways;
    private final ShardFeed feed;
    private final Searches searches;
    private final SincePromotion sincePromotion;
    private final References references;
    private int readUpTo;
    private boolean hasAllRows;
    private int unanswered;

    LostTransfers(
            Reactor reactor,
            Leader leader,
            SagaStateMachine sagas,
            EnclosingHistory history,
            Gateways gateways,
            ShardFeed feed,
            Searches searches,
            SincePromotion sincePromotion) {
        this.reactor = reactor;
        this.leader = leader;
        this.sagas = sagas;
        this.history = history;
        this.gateways = gateways;
        this.feed = feed;
        this.searches = searches;
        this.sincePromotion = sincePromotion;
        references = new References(reactor.view().placement().clusterName());
    }

    /**
     * Whether the lost cluster may have used this id. A run may be made again at any time.
     * So may a client's payout, whose key protects it only if it goes to the same gateway again.
     */
    boolean mayBeForgotten(OperationRef ref) {
        return stage() != RecoveryStage.LIVE
                || isOfRun(ref)
                || (ref.kind() == Kind.PAYOUT && gateways.roster().count() > 1);
    }

    /**
     * Whether the books may lack a return of this payout, so that a client who sends it again would be told that it was
     * paid. Once the feed is compared, an unknown payout is booked in one step with its returns. A known payout's
     * return may be in the feed and not yet booked.
     */
    boolean mayLackReturn(LedgerCommand.PayOut asked) {
        if (reactor.loop().nowMs() - feed.judgedUpToMs() >= sincePromotion.ms()) {
            return true;
        }
        String reference = references.reference(asked.firstAttempt());
        return sagas.find(HeldCalls.keyOf(asked.firstAttempt())) instanceof Payout known
                && (known.phase() == Payout.Phase.PENDING || known.phase() == Payout.Phase.PAID)
                && feed.rowsOf(asked.seller()).stream()
                        .anyMatch(row -> row.movement().type() == Movement.Type.PAYOUT_RETURN
                                && row.reference().equals(reference));
    }

    /** How many rows the resume must still wait for. It is at least 1 while there may be more. */
    int count() {
        return stage().hasResumed() ? 0 : Math.max(unanswered, hasAllRows ? 0 : 1);
    }

    /** Whether a row that is a break by now has yet to be searched for. */
    boolean isSearching() {
        tick();
        return unanswered > 0 || !hasAllRows;
    }

    /** Searches once for each row that the books lack. A lost gateway may be added, and bring more, until payouts are opened. */
    void tick() {
        if (stage() == RecoveryStage.STANDBY
                || !PayoutGate.isAhead(reactor.view().placement())) {
            return;
        }
        List<Break> page = feed.breaks().list(readUpTo, true, LostRows.BREAKS_A_TURN);
        hasAllRows = page.size() < LostRows.BREAKS_A_TURN;
        for (Break found : page) {
            readUpTo = found.number();
            Movement row = found.difference().either();
            boolean isTransfer = row.type() == Movement.Type.REFUND || row.type() == Movement.Type.PAYOUT;
            OperationRef ref = references.parse(found.difference().reference());
            if (isTransfer && found.difference().isLostRow() && ref != null && HeldCalls.isTransfer(ref)) {
                unanswered++;
                search(new Decline(ref, row.id(), row.currency(), row.amount()));
                findPartAfter(ref, row.currency());
            }
        }
    }

    /** A run that is made again may not divide a balance as the lost one did, so it wouldn't come upon a part that is still pending. */
    private void findPartAfter(OperationRef made, String currency) {
        if (isOfRun(made) && gateways.roster().count() > 1 && sagas.level().atLeast(FeatureLevel.V0_5)) {
            unanswered++;
            findPart(new OperationRef(Kind.PAYOUT, made.owner(), Run.payoutAfter(made.part()), 1), currency);
        }
    }

    private void findPart(OperationRef part, String currency) {
        searches.find(part, () -> true, result -> {
            if (result.operations().isEmpty() && !result.isFinal()) {
                leader.later(SEARCH_AGAIN_MS, () -> findPart(part, currency));
                return;
            }
            unanswered--;
            for (GatewayOperation shown : result.operations()) {
                if (shown.traceStatus() == Trace.Status.PENDING) {
                    var taken = new LedgerCommand.PayOut(part.owner(), part.part(), currency, shown.amount());
                    leader.propose(new LedgerCommand.BookPayOut(taken.at(shown.gateway()), ""));
                }
            }
        });
    }

    private void search(Decline ifFailed) {
        searches.find(ifFailed.ref(), () -> true, result -> {
            boolean isShown =
                    result.operations().stream().anyMatch(each -> each.id().equals(ifFailed.operation()));
            if (!isShown && !result.isFinal()) {
                leader.later(SEARCH_AGAIN_MS, () -> search(ifFailed));
                return;
            }
            unanswered--;
            if (result.showsFailure(ifFailed)) {
                save(ifFailed);
            }
        });
    }

    /**
     * Settles or replaces an open transfer, if the lost cluster did more with it than the search can show.
     *
     * @param shown what the search gave for its reference
     * @param isHeld false once the call has ended in any way
     * @param otherwise runs if the search says all that there is to say, or the shard makes nothing of the rest
     */
    void examine(GatewayCall call, List<GatewayOperation> shown, BooleanSupplier isHeld, Runnable otherwise) {
        OperationRef ref = call.ref();
        GatewayOperation own = shown.stream()
                .filter(each -> each.isFor(call.amount(), call.currency()))
                .max(GatewayOperation.FURTHEST_LAST)
                .orElse(null);
        GatewayOperation other = shown.getFirst();
        findPartAfter(ref, call.currency());
        if (!mayBeForgotten(ref)) {
            otherwise.run();
        } else if (own != null && own.traceStatus() == Trace.Status.DECLINED) {
            var decline = new Decline(ref, own.id(), call.currency(), call.amount());
            save(decline);
            awaitFeed(call, decline, reactor.loop().nowMs(), isHeld, otherwise);
        } else if (own == null && isOfRun(ref) && other.amount() > 0 && other.isFor(other.amount(), call.currency())) {
            book(givingWay(call, other), isHeld, otherwise);
        } else {
            otherwise.run();
        }
    }

    /**
     * The run's first making has used the key for another amount. If that was declined, it moved no money, and reserving it could take the
     * seller's balance below zero. So the new payout fails in its place, and the next run pays the seller.
     */
    private static Command givingWay(GatewayCall call, GatewayOperation first) {
        OperationRef ref = call.ref();
        var taken = new LedgerCommand.PayOut(ref.owner(), ref.part(), call.currency(), first.amount());
        return first.traceStatus() == Trace.Status.DECLINED
                ? Command.settle(new Outcome(ref, Outcome.Result.DECLINED, ""))
                : new LedgerCommand.BookPayOut(taken.at(call.gateway()), "");
    }

    private static boolean isOfRun(OperationRef ref) {
        return ref.kind() == Kind.PAYOUT
                && ref.attempt() == 1
                && !Run.ofPayout(ref.part()).isEmpty();
    }

    /** The row of a success is in the feed before its failure shows in a search. The resume has waited for the feed. */
    private void awaitFeed(
            GatewayCall call, Decline decline, long shownMs, BooleanSupplier isHeld, Runnable otherwise) {
        if (!isHeld.getAsBoolean()) {
            return;
        }
        OperationRef ref = call.ref();
        Declines.Saved saved = declines().find(decline);
        if (saved == null
                || !(stage().hasResumed()
                        || feed.readToEndMs(call.place(gateways.roster().founded())) > shownMs)) {
            leader.later(LOOK_EVERY_MS, () -> awaitFeed(call, decline, shownMs, isHeld, otherwise));
        } else if (saved.row() == Declines.Row.NOT_TAKEN
                && feed.rowsOf(ref.owner()).stream()
                        .noneMatch(row -> row.movement().id().equals(decline.operation())
                                && row.reference().equals(references.reference(ref)))) {
            otherwise.run();
        } else {
            book(asMade(call, decline.operation()), isHeld, otherwise);
        }
    }

    private static Command asMade(GatewayCall call, String operation) {
        OperationRef ref = call.ref();
        return ref.kind() == Kind.REFUND
                ? RestorationCommand.BookRefund.ofRow(ref, call.amount(), call.subject(), operation)
                : new LedgerCommand.BookPayOut(payOutOf(call), operation);
    }

    private static LedgerCommand.PayOut payOutOf(GatewayCall call) {
        return new LedgerCommand.PayOut(call.ref().owner(), call.ref().part(), call.currency(), call.amount())
                .at(call.gateway());
    }

    /** Returns whether the lost cluster asked another gateway than the call would. The payout is then moved there, which opens its call anew. */
    boolean moveIfElsewhere(GatewayCall call, GatewayOperation shown) {
        boolean isElsewhere = call.ref().kind() == Kind.PAYOUT
                && shown.gateway().place(call.ref().owner(), gateways.roster().founded())
                        != call.place(gateways.roster().founded());
        if (isElsewhere && sagas.level().atLeast(FeatureLevel.V0_5)) {
            leader.propose(new LedgerCommand.BookPayOut(payOutOf(call).at(shown.gateway()), ""));
        }
        return isElsewhere;
    }

    /**
     * If the shard ignores the command, the call stays open. It then goes on in the usual way after a while, or it
     * would be held for ever.
     */
    private void book(Command command, BooleanSupplier isHeld, Runnable otherwise) {
        leader.propose(command);
        leader.later(SEARCH_AGAIN_MS, () -> {
            if (isHeld.getAsBoolean()) {
                otherwise.run();
            }
        });
    }

    /** A lost refund's checkout may be evicted, and the resume then waits for it. */
    private void save(Decline decline) {
        Encodable command = PartTag.RECONCILIATION.address(
                new ReconcileCommand.TakeBack(Movement.failureOf(decline), decline.ref()));
        if (Evicted.interrupts(
                () -> leader.propose(history.withCheckout(decline.ref().owner(), command)))) {
            unanswered++;
            leader.later(LOOK_EVERY_MS, () -> {
                unanswered--;
                save(decline);
            });
        }
    }

    private Declines declines() {
        return sagas instanceof Orchestrator shard ? shard.declines() : ((Ledger) sagas).declines();
    }

    private RecoveryStage stage() {
        return RecoveryStage.of(reactor.view().placement());
    }
}
