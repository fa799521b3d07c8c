package pay.tessaly.load.audit;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Sink;
import pay.tessaly.load.plan.Part;

/** Checks every checkout, payout and refund of a finished history. What is broken goes into the history's findings. */
public final class Audit {
    /** One gateway's record, which can be read in shares. */
    public interface GatewayRecord {
        void read(Part share, Sink<GatewayOperation> reader) throws IOException, InterruptedException;
    }

    private Audit() {}

    /** @throws IOException if a gateway's record can't be read; a ledger that can't is a broken promise */
    public static Outcomes run(
            History history,
            List<GatewayRecord> records,
            Ledger ledger,
            Peers peers,
            long skewUs,
            EarlierRounds earlier)
            throws IOException, InterruptedException {
        GatewayFacts gateway = new GatewayFacts(history, earlier.aloneSinceUs());
        // The shares make up one record only if all are read after the last part has stopped.
        peers.awaitAll();
        if (history.plan().workload().client().paymentMethods().isEmpty()) {
            read(records, gateway, peers);
        } else {
            for (GatewayRecord record : records.reversed()) {
                gateway.spareHolds.beginGateway(gateway.checkouts);
                read(List.of(record), gateway, peers);
                gateway.spareHolds.endGateway();
            }
        }

        JournalFacts journal = new JournalFacts(history, gateway, skewUs, earlier.aloneSinceUs());
        LedgerAudit books = new LedgerAudit(history, journal, ledger, peers);
        try {
            books.run(earlier);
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

        if (journal.isWhole()) {
            gateway.fees.check();
        }
        earlier.checkSample(history, ledger);
        gateway.market.check(journal.isWhole(), skewUs);
        if (journal.isWhole()) {
            journal.risky.check(history.riskySellers(), history.findings());
        }
        long[] checkoutFinalUs = new long[history.plan().checkouts()];
        Arrays.parallelSetAll(checkoutFinalUs, new CheckoutAudit(history, gateway, journal, skewUs)::check);
        long[] transferFinalUs = new long[history.transferCount()];
        Arrays.parallelSetAll(transferFinalUs, new TransferAudit(history, gateway, journal, skewUs)::check);
        return new Outcomes(history, gateway, checkoutFinalUs, transferFinalUs, books.entries());
    }

    private static void read(List<GatewayRecord> records, GatewayFacts gateway, Peers peers)
            throws IOException, InterruptedException {
        peers.shuffle(
                GatewayOperation.class,
                outlet -> InParallel.run(
                        records,
                        record -> record.read(
                                peers.self(), operation -> outlet.send(gateway.partOf(operation), operation))),
                gateway::add);
    }
}
