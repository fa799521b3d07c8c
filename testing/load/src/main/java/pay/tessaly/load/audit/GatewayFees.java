package pay.tessaly.load.audit;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Promise;

/** The gateway's own charges, each of which must be booked once and in its amount. All are added before any entry. */
final class GatewayFees {
    private record Fee(String currency, long amount, boolean isOfThisRun) {}

    private final Map<String, Fee> unbooked = new ConcurrentHashMap<>();
    private final Findings findings;
    private final long aloneSinceUs;

    GatewayFees(Findings findings, long aloneSinceUs) {
        this.findings = findings;
        this.aloneSinceUs = aloneSinceUs;
    }

    static boolean isFee(GatewayOperation operation) {
        return operation.type() == OperationType.FEE;
    }

    static boolean isFee(JournalEntry entry) {
        return EntryKind.named(entry.kind()) == EntryKind.GATEWAY_FEE;
    }

    void add(GatewayOperation fee) {
        unbooked.put(fee.id(), new Fee(fee.currency(), fee.amount(), fee.createdUs() > aloneSinceUs));
    }

    void add(JournalEntry entry) {
        Fee fee = unbooked.remove(entry.gatewayOperation());
        if (fee == null) {
            if (entry.postedUs() > aloneSinceUs) {
                findings.broken(Promise.CLEARING, "the gateway has no such fee, or it is booked twice: " + entry);
            }
            return;
        }
        List<Posting> expected = EntryKind.GATEWAY_FEE.postings("", fee.amount, 0, 0);
        if (!entry.currency().equals(fee.currency)
                || entry.postings().size() != expected.size()
                || !entry.postings().containsAll(expected)) {
            findings.broken(Promise.ENTRIES, entry + " should have, in " + fee.currency + ", " + expected);
        }
    }

    /** Once the whole journal has been read. */
    void check() {
        unbooked.forEach((id, fee) -> {
            if (fee.isOfThisRun) {
                findings.broken(Promise.CLEARING, "no entry books the fee " + id + " of " + fee.amount);
            }
        });
    }
}
