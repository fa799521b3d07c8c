package pay.tessaly.load.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.Ledger.Account;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.history.Totals;

/**
 * What one audit leaves to the next, when a workload is played in rounds: how far the journal was read, what its accounts held
 * there, and a sample of finished checkouts. So no entry is read twice, and memory grows only with the accounts.
 */
public final class EarlierRounds {
    private static final int SAMPLED_CHECKOUTS = 20_000;

    /** One share of the journal, up to a cursor. */
    record Share(String cursor, Map<Account, Totals> totals) {
        static final Share UNREAD = new Share("", Map.of());
    }

    private record Finished(String id, Status status) {}

    private final Map<Integer, Share> shares = new HashMap<>();
    private final List<Finished> sample = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long finished;
    private @Nullable Long lastAuditUs;

    /** @param auditUs when the last audit began, on the clock of the round that starts */
    public void startRound(long auditUs) {
        lastAuditUs = auditUs;
    }

    /** After this time, nothing may happen for ids that aren't the round's. A late second charge for an earlier round would otherwise go unseen. */
    long aloneSinceUs() {
        return lastAuditUs == null ? 0 : lastAuditUs;
    }

    /** It is handed over, and forgotten here. */
    Share takeShare(int number) {
        Share share = shares.remove(number);
        return share == null ? Share.UNREAD : share;
    }

    void keepShare(int number, Share share) {
        shares.put(number, share);
    }

    /** Reads the sample again, and then gives this round's finished checkouts the same chance to be in it. */
    void checkSample(History history, Ledger ledger) {
        try {
            List<String> shown =
                    ledger.statuses(sample.stream().map(Finished::id).toList());
            for (int index = 0; index < shown.size(); index++) {
                Finished was = sample.get(index);
                if (!shown.get(index).equals(was.status.toString())) {
                    history.findings()
                            .broken(
                                    Promise.FORWARD,
                                    "checkout " + was.id + " was " + was.status + " in an earlier round, and is now "
                                            + shown.get(index));
                }
            }
        } catch (IOException e) {
            history.findings()
                    .broken(Promise.DURABLE, "a checkout of an earlier round can't be read: " + e.getMessage());
        }
        for (int checkout = 0; checkout < history.plan().checkouts(); checkout++) {
            Status status = history.checkouts().status(checkout);
            if (status.isFinal()) {
                long place = ++finished <= SAMPLED_CHECKOUTS ? finished - 1 : random.nextLong(finished);
                if (place < SAMPLED_CHECKOUTS) {
                    put((int) place, new Finished(history.plan().ids().of(checkout), status));
                }
            }
        }
    }

    private void put(int place, Finished checkout) {
        if (place == sample.size()) {
            sample.add(checkout);
        } else {
            sample.set(place, checkout);
        }
    }
}
