package pay.tessaly.load.audit;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.Promise;

/** Checks every checkout, payout and refund of a finished history. What is broken goes into the history's findings. */
public final class Audit {
    /** A share of the gateways' record that has all the operations of the checkouts in it. */
    public interface GatewayRecord {
        void read(Consumer<GatewayOperation> reader) throws IOException, InterruptedException;
    }

    private Audit() {}

    /** @throws IOException if a gateway's record can't be read; a ledger that can't is a broken promise */
    public static Outcomes run(History history, List<GatewayRecord> records, Ledger ledger, long skewUs)
            throws IOException, InterruptedException {
        GatewayFacts gateway = new GatewayFacts(history);
        InParallel.run(records, record -> record.read(gateway::add));

        JournalFacts journal = new JournalFacts(history, gateway, skewUs);
        LedgerAudit books = new LedgerAudit(history, journal, ledger);
        try {
            books.run();
        } catch (IOException e) {
            journal.markPartlyRead();
            history.findings()
                    .broken(
                            Promise.TOTALS,
                            "the ledger could not be read in full, so entries, clearing and balance reads were not all checked: "
                                    + e.getMessage());
        }
        if (gateway.strangers() + journal.strangers() > 0) {
            history.findings()
                    .gap(
                            gateway.strangers() + " gateway operations and " + journal.strangers()
                                    + " entries were made during the run for ids that are not its own, so it can't vouch for them; is another client writing?");
        }

        long[] checkoutFinalUs = new long[history.plan().checkouts()];
        Arrays.parallelSetAll(checkoutFinalUs, new CheckoutAudit(history, gateway, journal, skewUs)::check);
        long[] transferFinalUs = new long[history.transferCount()];
        Arrays.parallelSetAll(transferFinalUs, new TransferAudit(history, gateway, journal, skewUs)::check);
        return new Outcomes(history, gateway, checkoutFinalUs, transferFinalUs, books.entries());
    }
}
