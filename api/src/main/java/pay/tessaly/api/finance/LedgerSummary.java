package pay.tessaly.api.finance;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Target;
import pay.tessaly.api.Times;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.journal.QuarterHours;
import pay.tessaly.money.journal.Standing;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.Span;

/** One request for a period's figures, summed over the ledger shards. */
final class LedgerSummary {
    private final Exchange exchange;
    private final Span period;
    private final boolean csv;
    private final boolean majorUnits;
    private final Map<String, Standing> opening = new TreeMap<>();
    private final Map<String, Standing> closing = new TreeMap<>();
    private boolean isSorting;

    LedgerSummary(Exchange exchange) {
        this.exchange = exchange;
        Target target = exchange.target();
        period = Times.period(target, Times.zone("time_zone", target.parameter("time_zone")));
        requireQuarterHour("from", period.from());
        requireQuarterHour("to", period.to());
        csv = Ledgers.isSecond(target, "format", "json", "csv");
        majorUnits = Csv.wantsMajorUnits(target, csv);
    }

    /** The ends of an open period aren't any either. */
    private static void requireQuarterHour(String field, long timeMs) {
        if (timeMs % QuarterHours.MS != 0) {
            throw Problem.invalid(field, "must be a day, or a time on a quarter hour");
        }
    }

    void run() {

        List<Shard> ledgers = exchange.placement().shards(ShardKinds.LEDGER);
        PeriodClose.await(
                exchange,
                ledgers,
                period.to(),
                closed -> read(ledgers, Collections.nCopies(ledgers.size(), 0L), closed));
    }

    private void read(List<Shard> ledgers, List<Long> positions, boolean closed) {
        exchange.readApart(ledgers, index -> new Query.OfLedger(query(positions.get(index))), answers -> {
            List<Shard> unfinished = new ArrayList<>();
            List<Long> next = new ArrayList<>();
            for (int index = 0; index < answers.size(); index++) {
                Standing.addAll(answers.get(index), opening);
                Standing.addAll(answers.get(index), closing);
                long position = answers.get(index).number();
                if (position != 0) {
                    unfinished.add(ledgers.get(index));
                    next.add(position);
                }
            }
            if (unfinished.isEmpty()) {
                sortOrShow(closed);
            } else if (!exchange.isAnswered()) {
                read(unfinished, next, closed);
            }
        });
    }

    private LedgerQuery query(long position) {
        return isSorting
                ? new LedgerQuery.SortPeriod(period.from(), period.to(), position, founded())
                : new LedgerQuery.Period(period.from(), period.to(), position);
    }

    private int founded() {
        return GatewayRoster.of(exchange.placement()).founded();
    }

    private void sortOrShow(boolean closed) {
        if (isSorting || founded() == 1) {
            show(closed);
            return;
        }
        isSorting = true;
        List<Shard> ledgers = exchange.placement().shards(ShardKinds.LEDGER);
        read(ledgers, Collections.nCopies(ledgers.size(), 0L), closed);
    }

    private void show(boolean closed) {
        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        List<Summary> all = closing.keySet().stream()
                .map(currency -> new Summary(
                        currency,
                        opening.getOrDefault(currency, Standing.empty()),
                        requireNonNull(closing.get(currency))))
                .toList();
        if (csv) {
            StringBuilder rows = new StringBuilder("currency,section,name,figure,amount\r\n");
            for (Summary summary : all) {
                rows(summary.currency(), "total", Map.of("", summary.figures()), rows);
                rows(summary.currency(), "account", summary.byAccount(), rows);
                rows(summary.currency(), "gateway", summary.byGateway(roster), rows);
            }
            exchange.respond(Csv.page(rows, ""));
            return;
        }
        exchange.json(200, json -> {
            json.writeStringProperty("from", Json.time(period.from()))
                    .writeStringProperty("to", Json.time(period.to()))
                    .writeBooleanProperty("closed", closed);
            Json.objects(json, "currencies", all, summary -> {
                summary.figures()
                        .forEach(json.writeStringProperty("currency", summary.currency())::writeNumberProperty);
                list("account", summary.byAccount(), json);
                list("gateway", summary.byGateway(roster), json);
            });
        });
    }

    private static void list(String section, Map<String, Map<String, BigInteger>> byName, JsonBuffer json) {
        Json.objects(json, section + 's', byName.entrySet(), each -> {
            Json.optional(json, section, each.getKey());
            each.getValue().forEach(json::writeNumberProperty);
        });
    }

    private void rows(
            String currency, String section, Map<String, Map<String, BigInteger>> byName, StringBuilder rows) {
        int decimals = Csv.decimals(currency, majorUnits);
        byName.forEach((name, figures) -> figures.forEach((figure, amount) -> rows.append(
                        String.join(",", currency, section, Csv.text(name), figure, Csv.amount(amount, decimals)))
                .append("\r\n")));
    }
}
