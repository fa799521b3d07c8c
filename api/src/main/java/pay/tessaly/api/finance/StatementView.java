package pay.tessaly.api.finance;

import static java.util.stream.Collectors.joining;
import static pay.tessaly.api.finance.Csv.amount;
import static pay.tessaly.api.finance.Csv.text;
import static pay.tessaly.money.journal.Account.IN_TRANSIT;
import static pay.tessaly.money.journal.Account.PAYABLE;
import static pay.tessaly.money.journal.Account.PENDING;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Views;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.http.Response;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Adjustment;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.Span;
import pay.tessaly.money.statement.Statement;

/** A page of a statement, as JSON or CSV. */
record StatementView(
        Placement placement, int ledgerShard, LedgerQuery.StatementPage query, Statement page, boolean closed) {
    private static final String COLUMNS = "posted_at,entry,kind,checkout,reference,gateway_operation,reason,"
            + "currency,amount,fee,tax,payable_change,payable,in_transit,pending";

    /** An entry, with what it did to the payable balance, and the totals after it. */
    private record Line(PlacedEntry placed, BigInteger change, Totals after) {}

    static void balances(Totals totals, JsonBuffer json) {
        json.writeNumberProperty("payable", totals.balance(PAYABLE))
                .writeNumberProperty("in_transit", totals.balance(IN_TRANSIT))
                .writeNumberProperty("pending", totals.balance(PENDING))
                .writeNumberProperty("reserve", totals.balance(Account.RESERVE));
    }

    void json(JsonBuffer json) {
        json.writeStringProperty("seller", query.seller())
                .writeStringProperty("currency", query.currency())
                .writeBooleanProperty("closed", closed)
                .writeNumberProperty("total_entries", page.whole().size());
        balances("opening", page.opening(), json);
        balances("closing", page.closing(), json);
        Json.objects(json, "entries", lines(), line -> {
            Views.entry(ledgerShard, line.placed.position(), line.placed.posted(), GatewayRoster.of(placement), json);
            balances("balance", line.after, json.writeNumberProperty("payable_change", line.change));
        });
        Ledgers.next(next(), json);
    }

    private static void balances(String name, Totals totals, JsonBuffer json) {
        balances(totals, json.writeObjectPropertyStart(name));
        json.writeEndObject();
    }

    /** The pages, one after another, make one file: only the first has the column names. */
    Response csv(boolean majorUnits) {
        int decimals = Csv.decimals(query.currency(), majorUnits);
        StringBuilder csv = new StringBuilder();
        if (query.whole().equals(Span.UNSET)) {
            csv.append(COLUMNS)
                    .append(hasReserve() ? ",reserve\r\n" : "\r\n")
                    .append(balanceRow(!query.newestFirst(), decimals));
        }
        lines().stream()
                .filter(line -> concernsSeller(line.placed.entry()))
                .forEach(line -> csv.append(row(line, decimals)));
        String next = next();
        if (next.isEmpty()) {
            csv.append(balanceRow(query.newestFirst(), decimals));
        }
        return Csv.page(csv, next);
    }

    /** Release 0.6 has no column for it, and during an upgrade may serve other pages of the same file. */
    private boolean hasReserve() {
        return placement.featureLevel().atLeast(FeatureLevel.V0_7);
    }

    private String balanceRow(boolean opening, int decimals) {
        return ",," + (opening ? "opening" : "closing") + "_balance,,,,," + query.currency() + ",,,,"
                + endOfRow(opening ? page.opening() : page.closing(), decimals);
    }

    /** The file is for handing to the seller. What the platform moves between its own accounts is only filed under their id. */
    private static boolean concernsSeller(Entry entry) {
        return (entry.adjustment() == null && !entry.kind().isAboutBreak()) || entry.changeOf(PAYABLE) != 0;
    }

    /** Amount, fee and tax are signed changes. The first less the others is what the entry adds to payable, pending and the reserve together. */
    private String row(Line line, int decimals) {
        Entry entry = line.placed.entry();
        long fee = entry.changeOf(Account.FEES);
        long tax = entry.changeOf(Account.TAX);
        long gross = entry.changeOf(PAYABLE) + entry.changeOf(PENDING) + entry.changeOf(Account.RESERVE) + fee + tax;
        Adjustment adjustment = entry.adjustment();
        return String.join(
                        ",",
                        Json.time(line.placed.posted().postedAtMs()),
                        Views.entryId(ledgerShard, line.placed.position()),
                        Json.name(entry.kind()),
                        text(entry.checkout()),
                        text(entry.transfer()),
                        text(entry.operation()),
                        text(adjustment == null ? "" : adjustment.reason()),
                        entry.currency(),
                        amount(gross, decimals),
                        amount(fee, decimals),
                        amount(tax, decimals),
                        amount(line.change, decimals))
                + endOfRow(line.after, decimals);
    }

    private String endOfRow(Totals totals, int decimals) {
        return Stream.of(PAYABLE, IN_TRANSIT, PENDING, Account.RESERVE)
                .filter(account -> account != Account.RESERVE || hasReserve())
                .map(account -> amount(totals.balance(account), decimals))
                .collect(joining(",", ",", "\r\n"));
    }

    private List<Line> lines() {
        List<Line> lines = new ArrayList<>();
        Totals before = page.beforePage();
        for (PlacedEntry placed : page.entries()) {
            Totals after = Totals.ofSeller().add(before);
            after.post(placed.entry());
            lines.add(new Line(placed, after.balance(PAYABLE).subtract(before.balance(PAYABLE)), after));
            before = after;
        }
        return query.newestFirst() ? lines.reversed() : lines;
    }

    private String next() {
        Span whole = page.whole();
        Span left = page.left();
        return left.size() == 0
                ? ""
                : new Cursor(0, new long[] {whole.from(), whole.to(), left.from(), left.to()}).text(placement);
    }
}
