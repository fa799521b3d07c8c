package pay.tessaly.node;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import pay.tessaly.api.events.EventViews;
import pay.tessaly.backoffice.audit.ApprovalDuty;
import pay.tessaly.backoffice.audit.AuditDuty;
import pay.tessaly.backoffice.audit.PermitDuty;
import pay.tessaly.backoffice.events.DeliveryPositions;
import pay.tessaly.backoffice.events.EventsDuty;
import pay.tessaly.backoffice.events.Receiver;
import pay.tessaly.backoffice.events.ReleaseCourier;
import pay.tessaly.backoffice.events.ReleaseReceiver;
import pay.tessaly.backoffice.payouts.RunDriver;
import pay.tessaly.backoffice.reconcile.ReconcileContext;
import pay.tessaly.backoffice.reconcile.ReconciliationPart;
import pay.tessaly.backoffice.search.SearchDuty;
import pay.tessaly.backoffice.search.StoredRuns;
import pay.tessaly.backoffice.verify.Verifier;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.connector.LogDuty;
import pay.tessaly.engine.connector.TransactionLog;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.leader.CheckoutLeader;
import pay.tessaly.engine.leader.LedgerDuties;
import pay.tessaly.engine.leader.LedgerLeader;
import pay.tessaly.engine.leader.SagaLeader;
import pay.tessaly.engine.leader.ShardContext;
import pay.tessaly.engine.legacy.InheritedOutbox;
import pay.tessaly.engine.part.Duties;
import pay.tessaly.engine.part.OldWork;
import pay.tessaly.engine.part.Stint;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.split.SplitDuty;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.checkout.LaterSearches;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.part.AuditLog;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.ShardState;

/**
 * What the leader of each kind of shard does for the parts that {@link ShardStates} lists.
 *
 * @param verifying the node's one turn at verifying
 * @param feeds one for each gateway
 * @param feedSorter parses their pages, off the reactor
 */
record ShardDuties(
        ShardContext site,
        ShardState state,
        ServerConfig config,
        Semaphore verifying,
        List<Settlements> feeds,
        Executor feedSorter,
        Receiver.Factory receivers,
        NodeGateways gateways)
        implements Duties.Factory {

    @Override
    public Duties start(Stint stint) {
        return isLedger() ? ofLedger(stint) : ofCheckouts(stint);
    }

    private boolean isLedger() {
        return site.shard().kind().equals(ShardKinds.LEDGER);
    }

    private Duties ofCheckouts(Stint stint) {
        Orchestrator orchestrator = state.part(Orchestrator.class);
        int stretchBytes = config.node().logSegmentBytes();
        var sagas = new CheckoutLeader(site, stint, orchestrator, state.part(LaterSearches.class));
        var splits = new SplitDuty(site.reactor(), site.shard(), stint, state);
        return ofBothKinds(sagas, stint)
                .with(
                        PartTag.RELEASES,
                        new ReleaseReceiver(
                                site.shard().id(), state, sagas, site.reactor().loop()))
                .with(
                        PartTag.SEARCH,
                        new SearchDuty(site, stint, orchestrator, state.part(StoredRuns.class), stretchBytes))
                .with(
                        PartTag.TRANSACTIONS,
                        new LogDuty(
                                site.reactor(),
                                stint,
                                state.part(TransactionLog.class),
                                gateways.lineOn(site.reactor())))
                .with(PartTag.SPLITS, splits)
                .keepingCallersOutWhile(splits::awaitsOldPosts);
    }

    private Duties ofLedger(Stint stint) {
        Ledger ledger = state.part(Ledger.class);
        LedgerDuties.Factory backOffice = (leader, gate) -> new BackOffice(
                new RunDriver(
                        site.reactor(),
                        leader,
                        site.shard().id(),
                        ledger.finance(),
                        feeds,
                        gate,
                        gateways.lineOn(site.reactor())),
                new Verifier(site.reactor(), leader, site.shard().id(), verifying));
        return ofBothKinds(new LedgerLeader(site, stint, ledger, backOffice), stint)
                .with(
                        PartTag.APPROVALS,
                        new ApprovalDuty(site.reactor(), site.shard().id(), stint, state.part(Approvals.class)))
                .with(
                        PartTag.RELEASES,
                        new ReleaseCourier(
                                site.reactor(), stint, ledger.pending().untold()));
    }

    private Duties ofBothKinds(SagaLeader sagas, Stint stint) {
        var reconciling = new ReconcileContext(
                site.reactor(),
                site.shard(),
                site.history(),
                state.part(ReconciliationPart.class).state(),
                site.gateways(),
                feeds,
                site.feed(),
                feedSorter,
                site.meters());
        return new Duties(sagas)
                .with(
                        PartTag.AUDIT,
                        new AuditDuty(site.reactor(), site.shard().id(), stint, state.part(AuditLog.class)))
                .with(
                        PartTag.PERMITS,
                        new PermitDuty(state.ownership(), site.shard().id()))
                .with(PartTag.RECONCILIATION, reconciling.lead(stint, sagas))
                .with(
                        PartTag.WEBHOOKS,
                        new EventsDuty(
                                site,
                                stint,
                                state.part(DeliveryPositions.class),
                                state.ownership(),
                                config.seal(),
                                receivers,
                                event -> EventViews.forWebhook(
                                        event, site.reactor().view().newest(), config.seal())));
    }

    @Override
    public OldWork finishOldWork(Leader leader) {
        return isLedger() || state.level().atLeast(FeatureLevel.V0_4)
                ? OldWork.NONE
                : new InheritedOutbox(site, leader, state.part(Orchestrator.class));
    }

    private record BackOffice(RunDriver runs, Verifier verifier) implements LedgerDuties {
        @Override
        public Answer verify(Instruction.Verify asked) {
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
