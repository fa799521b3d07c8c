package pay.tessaly.engine.connector;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.base.Fanout;
import pay.tessaly.money.reconcile.Movement;

/**
 * The money that an account had before its log began, as a transfer from the platform's bank. Without that row, the account would seem
 * overdrawn once the platform has taken that money out.
 *
 * @param sinceS when the log begins, which is about now
 */
record OpeningBalance(Connector calls, Errand errand, long sinceS) {
    void read(Connector.Account account, Consumer<List<Transaction>> then) {
        Map<String, Long> amounts = new TreeMap<>();
        Fanout.inTurn(
                account.currencies().stream().sorted().iterator(),
                (currency, next) -> calls.balance(errand, currency, balance -> {
                    amounts.put(currency, balance.total());
                    next.run();
                }),
                () -> takeOffLater(amounts, "", then));
    }

    /** The balance has those of the log's first moments too. */
    private void takeOffLater(Map<String, Long> amounts, String after, Consumer<List<Transaction>> then) {
        calls.transactions(errand, sinceS, errand.nowMs() / 1000 + 2, after, page -> {
            page.transactions().stream()
                    .flatMap(each -> each.rows().stream())
                    .forEach(row -> amounts.computeIfPresent(row.currency(), (_, amount) -> amount - netOf(row)));
            if (page.next().isEmpty()) {
                then.accept(amounts.entrySet().stream()
                        .filter(each -> each.getValue() != 0)
                        .map(each -> transfer(each.getKey(), each.getValue()))
                        .toList());
            } else {
                takeOffLater(amounts, page.next(), then);
            }
        });
    }

    private static long netOf(Transaction.Row row) {
        Movement.Type type = Movement.Type.named(row.type());
        return type == null ? row.amount() : type.net(row.amount());
    }

    /** It has the log's own date, since readers go back to the dates of rows. */
    private Transaction transfer(String currency, long amount) {
        String id = "opening:" + currency;
        return new Transaction(id, sinceS, List.of(new Transaction.Row(id, "bank_transfer", "", "", currency, amount)));
    }
}
