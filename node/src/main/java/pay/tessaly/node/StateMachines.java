package pay.tessaly.node;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import pay.tessaly.backoffice.payouts.RunDriver;
import pay.tessaly.backoffice.verify.Verifier;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.extension.ExtendedStateMachine;
import pay.tessaly.engine.extension.StateMachineExtension;
import pay.tessaly.engine.leader.CheckoutLeader;
import pay.tessaly.engine.leader.LedgerDuties;
import pay.tessaly.engine.leader.LedgerLeader;
import pay.tessaly.engine.leader.ReplicatedSagas;
import pay.tessaly.engine.leader.ShardContext;
import pay.tessaly.engine.legacy.InheritedOutbox;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.split.SplittableShard;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.CheckoutBooks;
import pay.tessaly.money.reconcile.PayoutBooks;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;

/** Puts a replica's state machine together. */
final class StateMachines {
    private StateMachines() {}

    /**
     * @param verifying the node's one turn at verifying
     * @param extensions makes the shard's extensions, given its own records
     */
    static StateMachine create(
            ShardContext site, Semaphore verifying, Function<Books, List<StateMachineExtension>> extensions) {
        int ledgerShards =
                site.reactor().view().placement().shards(ShardKinds.LEDGER).size();
        if (site.shard().kind().equals(ShardKinds.LEDGER)) {
            Ledger ledger = new Ledger(site.history(), Balances.IN_MEMORY / ledgerShards);
            LedgerDuties.Factory backOffice = (leader, takeSpare) -> new BackOffice(
                    new RunDriver(site.reactor(), leader, ledger.finance(), takeSpare),
                    new Verifier(site.reactor(), site.shard().id(), verifying));
            var sagas = new ReplicatedSagas(ledger, leader -> new LedgerLeader(site, leader, ledger, backOffice));
            return new ExtendedStateMachine(sagas, extensions.apply(new PayoutBooks(ledger)), sagas::carryOutEffects);
        }
        Split origin =
                site.reactor().view().placement().splits().thatMade(site.shard().id());
        Orchestrator orchestrator = new Orchestrator(
                site.history(), ledgerShards, origin == null ? new Ownership() : new Ownership(origin.slice()));
        var sagas = new ReplicatedSagas(orchestrator, leader -> new CheckoutLeader(site, leader, orchestrator));
        var extended = new ExtendedStateMachine(
                sagas, extensions.apply(new CheckoutBooks(orchestrator, sagas::effects)), sagas::carryOutEffects);
        return new SplittableShard(
                site.reactor(),
                site.shard(),
                site.history(),
                orchestrator,
                extended,
                leader -> new InheritedOutbox(site, leader, orchestrator.outbox()));
    }

    private record BackOffice(RunDriver runs, Verifier verifier) implements LedgerDuties {
        @Override
        public Reply verify(Query.Verify asked) {
            return verifier.ask(asked.id(), asked.earlier());
        }

        @Override
        public void tick() {
            runs.tick();
        }

        @Override
        public void end() {
            runs.end();
            verifier.end();
        }
    }
}
