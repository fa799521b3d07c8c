package pay.tessaly.server.shard;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.money.ledger.Journal;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.server.finance.RunDriver;
import pay.tessaly.server.verify.Verifier;

/** The leader of a ledger shard. It also answers for balances and the journal. */
final class LedgerTenure extends BookTenure {
    private final Ledger ledger;
    private final RunDriver runs;
    private final Verifier verifier;

    LedgerTenure(Site site, Leader leader, Ledger ledger) {
        super(site, leader, ledger);
        this.ledger = ledger;
        runs = new RunDriver(site.lane(), leader, ledger.finance(), this::takeSpareForRun);
        verifier = new Verifier(site.lane(), site.shard().id(), site.verifying());
    }

    private int takeSpareForRun(int wanted) {
        return Intake.PAYOUTS.isPaused(site.lane().view().placement()) ? 0 : admission.takeSpareForRun(wanted);
    }

    @Override
    public void tick() {
        super.tick();
        runs.tick();
    }

    @Override
    public void end() {
        super.end();
        runs.end();
        verifier.end();
    }

    @Override
    public @Nullable Answer screen(Decoder in, Encoder logged) {
        LedgerCommand command = LedgerCommand.read(in);
        if (command instanceof LedgerCommand.Settle(Outcome outcome) && in.remaining() > 0) {
            return calledBack(outcome, in);
        }
        Answer tooNew = refusalByLevel(command);
        return tooNew != null ? tooNew : screen(command);
    }

    private @Nullable Answer screen(LedgerCommand command) {
        return switch (command) {
            case LedgerCommand.PayOut payOut -> refusal(Saga.key(payOut.seller(), payOut.id()));
            case LedgerCommand.TryPayOut(LedgerCommand.PayOut payOut) ->
                isReplaying() ? null : refusal(Saga.key(payOut.seller(), payOut.id()));
            default -> null;
        };
    }

    @Override
    Reply answer(Query query) {
        Journal journal = ledger.journal();
        return switch (query) {
            case Query.SellerTotals(String seller, String currency) -> Reply.of(journal.sellerTotals(seller, currency));
            case Query.OfFinance asked -> ledger.finance().answer(asked.query());
            case Query.Verify asked -> verifier.ask(asked.id(), asked.earlier());
            case Query.OfLedger asked -> asked.query().answer(ledger);
            case Query.ShardTotals() -> Reply.of(out -> Journal.writeTotals(journal.shardTotals(), out));
            case Query.JournalFrom(long position, int limit) -> JournalPage.scan(site.archive(), position, limit);
            case Query.Inspect(InspectionQuery.StuckTransfers asked) ->
                OpenTransfer.answer(
                        asked,
                        ledger.openPayouts().stream().map(each -> OpenTransfer.of(each, driver)),
                        site.lane().loop().wallMs());
            case Query.Find _, Query.Inspect _, Query.Trace _, Query.Cut _, Query.OfRecovery _, Query.Settle _ ->
                Verdict.NOT_FOUND;
        };
    }
}
