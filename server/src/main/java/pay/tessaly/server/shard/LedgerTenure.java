package pay.tessaly.server.shard;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.money.ledger.Journal;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** The leader of a ledger shard. It also answers for balances and the journal. */
final class LedgerTenure extends BookTenure {
    private final Ledger ledger;

    LedgerTenure(Site site, Leader leader, Ledger ledger) {
        super(site, leader, ledger);
        this.ledger = ledger;
    }

    @Override
    @Nullable
    String sagaStartedBy(Decoder command) {
        return LedgerCommand.read(command) instanceof LedgerCommand.PayOut payOut
                ? Saga.key(payOut.seller(), payOut.id())
                : null;
    }

    @Override
    Reply answer(Query query) {
        Journal journal = ledger.journal();
        return switch (query) {
            case Query.SellerTotals(String seller, String currency) -> Reply.of(journal.sellerTotals(seller, currency));
            case Query.OfLedger asked -> asked.query().answer(ledger);
            case Query.ShardTotals() -> Reply.of(out -> Journal.writeTotals(journal.shardTotals(), out));
            case Query.JournalFrom(long position, int limit) -> JournalPage.scan(site.archive(), position, limit);
            case Query.Find _, Query.Trace _ -> Verdict.NOT_FOUND;
        };
    }
}
