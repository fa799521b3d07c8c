package pay.tessaly.cli.finance;

import static pay.tessaly.cli.remote.Remote.fields;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.settlement.FeedRow;
import pay.tessaly.cli.settlement.SettlementFile;
import pay.tessaly.engine.gateway.DatedRow;
import tools.jackson.databind.JsonNode;

/** The feeds' rows by their {@code created_at}. The provider cuts its files by that, and the ledger may post a row in another period. */
final class FeedDates {
    private static final String ROWS = "/v1/reconciliation/rows";
    private static final int PAGE_ROWS = 5000;

    private final Remote remote;
    private final List<String> gateways = new ArrayList<>();

    /** It has no rows until {@link #add} is called. */
    FeedDates(Remote remote) {
        this.remote = remote;
    }

    /** Takes each of these gateways whose feed has dates to go by. An adapter that writes the present time has none. */
    void add(Predicate<String> isWanted) throws InterruptedException {
        for (JsonNode feed : remote.get("/v1/reconciliation").path("feeds")) {
            String name = feed.path("gateway").asString();
            if (!isWanted.test(name)) {
                continue;
            }
            if (!feed.has("problem") && hasLastingDates(name)) {
                gateways.add(name);
            } else {
                System.err.println("The feed of " + name + " gives no dates to go by, so the ledger's cut the period");
            }
        }
    }

    private boolean hasLastingDates(String gateway) throws InterruptedException {
        Optional<Instant> first = firstDate(gateway);
        if (first.isEmpty()) {
            return true;
        }
        Thread.sleep(DatedRow.BETWEEN_READS);
        return firstDate(gateway)
                .filter(again -> DatedRow.lasts(first.get(), again))
                .isPresent();
    }

    private Optional<Instant> firstDate(String gateway) throws InterruptedException {
        return remote.get(ROWS, fields("gateway", gateway, "limit", 1))
                .at("/rows/0/created_at")
                .asStringOpt()
                .filter(time -> !time.isEmpty())
                .map(Instant::parse);
    }

    /** A failure's row is left out, since a file needn't have it. */
    void forEach(Predicate<Instant> isWanted, Consumer<FeedRow> each) throws InterruptedException {
        Progress progress = new Progress("%,d rows read from the feed");
        for (String gateway : gateways) {
            String after = "0";
            JsonNode page;
            do {
                page = remote.get(ROWS, fields("gateway", gateway, "after", after, "limit", PAGE_ROWS));
                for (JsonNode row : page.path("rows")) {
                    if (row.has("created_at")
                            && !SettlementFile.isFailure(row.path("type").asString())
                            && isWanted.test(
                                    Instant.parse(row.path("created_at").asString()))) {
                        each.accept(FeedRow.of(row));
                    }
                    progress.step();
                }
                after = page.path("next").asString();
            } while (page.path("more").asBoolean());
        }
    }
}
