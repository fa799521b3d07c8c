package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Outcome.Result;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;

/** A checkout shard and a ledger shard. Both go on from their binary form after every command. */
final class Shop {
    final Desk desk = new Desk();
    private final Desk history = new Desk();
    private Orchestrator orchestrator = ReconciledSagas.ofCheckouts(history).sagas();

    static Order order(boolean manual, Split... splits) {
        List<Order.Leg> legs = IntStream.range(0, splits.length)
                .mapToObj(leg -> new Order.Leg("s" + leg, splits[leg]))
                .toList();
        return new Order("u", "USD", "tok", 900, manual, legs);
    }

    void upgrade(FeatureLevel level) {
        orchestrator.upgrade(level);
        desk.ledger().upgrade(level);
    }

    Reply apply(Encodable command) {
        Reply reply = orchestrator.apply(new Decoder(command.toBytes()), desk.nowMs, new Effects());
        byte[] image = orchestrator.toBytes();
        FeatureLevel level = orchestrator.level();
        orchestrator = ReconciledSagas.ofCheckouts(history).sagas();
        orchestrator.upgrade(level);
        orchestrator.load(new Decoder(image));
        assertThat(orchestrator.toBytes()).isEqualTo(image);
        return reply;
    }

    List<GatewayCall> openCalls() {
        List<GatewayCall> calls = new ArrayList<>();
        orchestrator.forEachOpenSaga(saga -> saga.forEachOpenCall(calls::add));
        return calls;
    }

    void settle(GatewayCall call, Result result) {
        apply(new CheckoutCommand.Settle(new Outcome(call.ref(), result, result == Result.KEY_DEAD ? "" : "op")));
    }

    void post(Entry entry) {
        orchestrator.post(entry);
    }

    LedgerCommand.Post outbox(int maxEntries) {
        return orchestrator.outbox().next(0, 0, 0, 0, maxEntries);
    }

    /** Returns the ledger's acknowledgement. */
    CheckoutCommand.Posted post(LedgerCommand.Post batch) {
        long upTo = Desk.open(desk.apply(batch)).number();
        desk.restart();
        return new CheckoutCommand.Posted(0, upTo);
    }

    void emptyOutbox() {
        apply(post(outbox(Integer.MAX_VALUE)));
    }

    /** Lets every call succeed and every entry be posted. */
    void finish() {
        while (!openCalls().isEmpty()) {
            settle(openCalls().getFirst(), Result.SUCCEEDED);
        }
        emptyOutbox();
    }

    Checkout checkout(String id) {
        return (Checkout) orchestrator.find(id);
    }

    Refund refund(String checkout, String id) {
        return (Refund) orchestrator.find(Saga.key(checkout, id));
    }

    List<Entry> journal() {
        List<Entry> entries = new ArrayList<>();
        desk.scan(
                0,
                item -> !EntryRecord.isEntry(item)
                        || entries.add(PlacedEntry.at(desk, item.position()).entry()));
        return entries;
    }

    long balance(Account account) {
        return desk.ledger()
                .journal()
                .shardTotals()
                .getOrDefault("USD", Totals.ofAllAccounts())
                .balance(account)
                .longValueExact();
    }

    Orchestrator orchestrator() {
        return orchestrator;
    }
}
