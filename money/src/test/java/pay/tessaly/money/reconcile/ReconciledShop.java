package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.SellerTerms;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.legacy.ConversionCheck;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;

/** One checkout with the legs a and b, on a shard that is reconciled. It goes on from its image after every command. */
final class ReconciledShop {
    static final Split LEG = new Split(1000, 100, 80);

    private final Desk ledger = new Desk();
    private final Desk history = new Desk();
    private FeatureLevel level;
    private Orchestrator shard;
    private Reconciliation reconciliation;

    ReconciledShop(FeatureLevel level) {
        this(level, false);
    }

    ReconciledShop(FeatureLevel level, boolean manual) {
        this(level, manual, LEG, Split.whole(5));
        settle(OperationRef.Kind.AUTHORIZATION, "", Outcome.Result.SUCCEEDED);
    }

    /** Its authorization is open. */
    ReconciledShop(FeatureLevel level, boolean manual, Split leg, Split other) {
        this(level, manual, List.of(new Order.Leg("a", leg), new Order.Leg("b", other)));
    }

    ReconciledShop(FeatureLevel level, boolean manual, List<Order.Leg> legs) {
        this(level, new CheckoutCommand.Submit("c", new Order("u", "USD", "tok", 900, manual, legs)));
    }

    ReconciledShop(FeatureLevel level, CheckoutCommand.Submit submit) {
        this.level = level;
        start();
        apply(submit);
    }

    private void start() {
        var checkouts = ReconciledSagas.ofCheckouts(history);
        shard = checkouts.sagas();
        reconciliation = checkouts.reconciliation();
        upgrade(level);
    }

    void upgrade(FeatureLevel next) {
        level = next;
        shard.upgrade(next);
        reconciliation.upgrade(next);
    }

    private void restart() {
        byte[] book = shard.toBytes();
        byte[] annex = reconciliation.toBytes();
        start();
        shard.load(new Decoder(book));
        reconciliation.load(new Decoder(annex));
    }

    Reply apply(Encodable command) {
        Reply reply = shard.apply(new Decoder(command.toBytes()), ledger.nowMs, Effects.NONE);
        restart();
        return reply;
    }

    void reconcile(ReconcileCommand command) {
        reconciliation.apply(ReconcileCommand.read(new Decoder(command.toBytes())), ledger.nowMs);
        restart();
    }

    static String idOf(OperationRef.Kind kind, String part) {
        return kind + "-" + part;
    }

    List<GatewayCall> openCalls() {
        List<GatewayCall> calls = new ArrayList<>();
        shard.forEachOpenSaga(saga -> saga.forEachOpenCall(calls::add));
        return calls;
    }

    /** Returns the call's amount. */
    long settle(OperationRef.Kind kind, String part, Outcome.Result result) {
        GatewayCall call = openCalls().stream()
                .filter(each -> each.ref().kind() == kind && each.ref().part().equals(part))
                .findFirst()
                .orElseThrow();
        apply(new CheckoutCommand.Settle(new Outcome(call.ref(), result, idOf(kind, part))));
        return call.amount();
    }

    Books books() {
        return reconciliation.books();
    }

    /** A fact about leg a's capture. */
    void tell(Movement.Type type, String id, long amount) {
        OperationRef capture = new OperationRef(OperationRef.Kind.CAPTURE, "c", "a", 1);
        reconcile(new ReconcileCommand.TakeBack(
                new Movement(id, type, "USD", amount, idOf(capture.kind(), "a")), capture));
    }

    void failLate(OperationRef.Kind kind, String part, long amount) {
        String id = idOf(kind, part);
        Movement.Type type =
                kind == OperationRef.Kind.CAPTURE ? Movement.Type.CAPTURE_FAILURE : Movement.Type.REFUND_FAILURE;
        reconcile(new ReconcileCommand.TakeBack(
                new Movement(id, type, "USD", amount, id), new OperationRef(kind, "c", part, 1)));
    }

    void holdAFifthOf(String seller) {
        ledger.ledger().upgrade(level);
        var terms = new SellerTerms(2000, 86_400_000, new TreeMap<>(), "", false);
        ledger.apply(new FinanceCommand.SetSettings(seller, terms, 0, Requester.UNKNOWN));
    }

    void release(String seller) {
        ledger.apply(new LedgerCommand.Release("c", seller, checkout().createdAtMs()));
    }

    void emptyOutbox() {
        long upTo = Desk.open(ledger.apply(shard.outbox().next(0, 0, 0, 0, Integer.MAX_VALUE)))
                .number();
        apply(new CheckoutCommand.Posted(0, upTo));
    }

    Checkout checkout() {
        emptyOutbox();
        return (Checkout) requireNonNull(shard.find("c"));
    }

    long payable() {
        emptyOutbox();
        return ledger.ledger()
                .journal()
                .sellerTotals("a", "USD")
                .balance(Account.PAYABLE)
                .longValueExact();
    }

    /** Those that aren't 0, by name, as the entries add up. */
    Map<String, Long> balances() {
        emptyOutbox();
        Map<String, Long> all = new TreeMap<>();
        ledger.scan(0, item -> {
            if (EntryRecord.isEntry(item)) {
                PlacedEntry.at(ledger, item.position())
                        .entry()
                        .postings()
                        .forEach(each -> all.merge(each.accountName(), each.credit() - each.debit(), Long::sum));
            }
            return true;
        });
        all.values().removeIf(balance -> balance == 0);
        return all;
    }

    long balance(Account account) {
        emptyOutbox();
        return ledger.ledger()
                .journal()
                .shardTotals()
                .getOrDefault("USD", Totals.ofAllAccounts())
                .balance(account)
                .longValueExact();
    }

    /** As the leader does after the upgrade to V0_4. Each correction comes twice, as it may from two leaders. */
    void mend() {
        mend(() -> {});
    }

    /** @param meanwhile comes before each correction */
    void mend(Runnable meanwhile) {
        ConversionCheck check = new ConversionCheck(history, shard);
        boolean done = false;
        while (!done) {
            done = check.read(3);
        }
        for (Correction correction : check.corrections()) {
            meanwhile.run();
            reconcile(new ReconcileCommand.Correct(correction));
            reconcile(new ReconcileCommand.Correct(correction));
        }
    }

    Orchestrator shard() {
        return shard;
    }

    Reconciliation reconciliation() {
        return reconciliation;
    }

    ShardHistory history() {
        return history;
    }

    List<String> breaks() {
        return reconciliation.breaks().list(0, false, 100).stream()
                .map(each -> each.difference().cause() + " "
                        + each.difference().either().amount() + ' ' + each.resolution())
                .toList();
    }
}
