package pay.tessaly.engine.connector;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.cluster.health.TimeWitnesses;

/**
 * Finds where an account's log begins, and the money that the account had by then, as a transfer from the platform's bank. Without that
 * row, the account would seem overdrawn once the platform has taken that money out.
 *
 * <p>The log begins at the account's newest transaction. The date of an answer may be a proxy's, and be ahead of the cluster's first sales.
 */
record OpeningBalance(Connector calls, Errand errand, Present present) {
    /** The log has this transaction if the account had a past. {@link OpeningCheck} then confirms its amounts. */
    static final String ID = "opening";

    /** The provider's date may be wrong by any amount, and the node's time of day by a step that needs no witness. */
    record Present(long datedS, long wallMs) {
        long earliestS() {
            return Math.min(datedS, (wallMs - TimeWitnesses.LARGE_STEP_MS) / 1000);
        }

        long latestS() {
            return Math.max(datedS, wallMs / 1000) + TimeWitnesses.LARGE_STEP_MS / 1000;
        }
    }

    @FunctionalInterface
    interface Then {
        void begin(long sinceS, List<Transaction> opening);
    }

    void read(Then then) {
        calls.totals(errand, totals -> list(totals, new ArrayList<>(), "", then));
    }

    private void list(Map<String, Long> totals, List<Transaction> listed, String after, Then then) {
        calls.transactions(errand, present.earliestS(), present.latestS(), after, page -> {
            listed.addAll(page.transactions());
            long sinceS = listed.isEmpty()
                    ? present.earliestS()
                    : Math.min(present.datedS(), listed.getFirst().createdS());
            if (page.next().isEmpty() || (!listed.isEmpty() && listed.getLast().createdS() < sinceS)) {
                then.begin(sinceS, opening(sinceS, totals, listed));
            } else {
                list(totals, listed, page.next(), then);
            }
        });
    }

    /** The balance has those of the log's first second too. They are logged without rows, so that readers pass them over. */
    private static List<Transaction> opening(long sinceS, Map<String, Long> totals, List<Transaction> listed) {
        Transaction money = transfers(ID, sinceS, totals);
        if (money.rows().isEmpty() && listed.isEmpty()) {
            return List.of();
        }
        List<Transaction> opening = new ArrayList<>(List.of(money));
        for (Transaction each : listed) {
            if (each.createdS() >= sinceS) {
                opening.add(new Transaction(each.id(), each.createdS(), List.of()));
                opening.add(markOf(each));
            }
        }
        return opening;
    }

    /** The log has this if the transaction's money is part of the opening balance. */
    static Transaction markOf(Transaction earlier) {
        return new Transaction("before:" + earlier.id(), earlier.createdS(), List.of());
    }

    /** @param sinceS the log's own date, since readers go back to the dates of rows */
    static Transaction transfers(String id, long sinceS, Map<String, Long> amounts) {
        List<Transaction.Row> rows = new TreeMap<>(amounts)
                .entrySet().stream()
                        .filter(each -> each.getValue() != 0)
                        .map(each -> new Transaction.Row(
                                id + ':' + each.getKey(), "bank_transfer", "", "", each.getKey(), each.getValue()))
                        .toList();
        return new Transaction(id, sinceS, rows);
    }
}
