package pay.tessaly.cli.finance;

import static pay.tessaly.cli.remote.Output.OUT;
import static pay.tessaly.cli.remote.Remote.fields;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Times;
import pay.tessaly.api.reconcile.Assessment;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.cli.settlement.Amounts;
import pay.tessaly.cli.settlement.ClearingPosting;
import pay.tessaly.cli.settlement.FileCheck;
import pay.tessaly.cli.settlement.JournalShares;
import pay.tessaly.cli.settlement.RowBreaks;
import pay.tessaly.cli.settlement.SettlementFile;
import pay.tessaly.cli.settlement.Spool;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "reconcile",
        description = {
            "Print the gateway's and the ledger's totals, and the open breaks. Exits 0 only if the totals match, no break is open and no gateway is overdrawn.",
            "With a settlement file, also compare that with the journal."
        })
public final class ReconcileCommand extends RemoteCommand implements Callable<Integer> {
    private static final int MAX_BREAKS_SHOWN = 100;

    /** Every posting is kept from this long before the period, since the gateway's days needn't be those of UTC. */
    private static final Duration MARGIN = Duration.ofDays(1);

    @Parameters(
            arity = "0..*",
            paramLabel = "FILE",
            description = "A settlement CSV, with the columns id, type, currency and amount.")
    private List<Path> files = new ArrayList<>();

    @Option(
            names = "--gateway",
            paramLabel = "NAME",
            description = "The files are of this gateway alone. Its number will do too.")
    private @Nullable String gateway;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = Time.class,
            description = "The file needn't have the rows that the gateway dates before this UTC date or time.")
    private Instant from = Instant.MIN;

    @Option(
            names = "--before",
            paramLabel = "TIME",
            converter = Time.class,
            description = "Nor those of this date, this time, or later.")
    private Instant before = Instant.MAX;

    @Option(
            names = "--amounts",
            paramLabel = "UNIT",
            converter = Unit.class,
            description =
                    "For a file whose amounts have decimals: major if 25.00 is 25 dollars, minor if it is 25 cents.")
    private Amounts amounts = Amounts.UNSTATED;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for reconciliation to reach the present. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 60;

    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    static final class Unit implements CommandLine.ITypeConverter<Amounts> {
        @Override
        public Amounts convert(String text) {
            return switch (text) {
                case "major" -> Amounts.MAJOR;
                case "minor" -> Amounts.MINOR;
                default -> throw new CommandLine.TypeConversionException("write major or minor");
            };
        }
    }

    static final class Time implements CommandLine.ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return Instant.ofEpochMilli(Times.startMs("it", text));
            } catch (Problem wrong) {
                throw new CommandLine.TypeConversionException(wrong.getMessage());
            }
        }
    }

    @Override
    public Integer call() throws InterruptedException, IOException {
        if (!from.isBefore(before)) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "--before must be later than --from; for one day, give the day after it");
        }
        if (files.isEmpty()) {
            if (gateway != null || !from.equals(Instant.MIN) || !before.equals(Instant.MAX)) {
                throw CommandFailure.misuse("--gateway, --from and --before describe a FILE, and none is given");
            }
            return reconcile(null);
        }
        try (Spool spool = new Spool(
                files.stream().mapToLong(file -> file.toFile().length()).sum())) {
            Progress rows = new Progress("%,d rows read from the file");
            for (Path file : files) {
                SettlementFile.read(file, amounts, row -> {
                    spool.add(row);
                    rows.step();
                });
            }
            return reconcile(spool);
        }
    }

    private int reconcile(@Nullable Spool fileRows) throws InterruptedException, IOException {
        ObjectNode report = awaitPresent();
        report.set(
                "breaks",
                remote().get("/v1/reconciliation/breaks", fields("limit", MAX_BREAKS_SHOWN))
                        .path("breaks"));
        if (fileRows != null) {
            report.set("file", compare(fileRows, remote()));
        }
        String overdrawn = GatewayPositions.overdrawn(report.path("objections"));
        boolean agree =
                report.path("objections").findValuesAsString("cause").stream().allMatch("overdrawn"::equals)
                        && report.path("breaks").isEmpty()
                        && report.at("/file/differences").isEmpty();
        boolean clean = agree && report.path("reconciled").asBoolean();
        if (output.isJson()) {
            output.object(report.put("reconciled", clean).put("overdrawn", !overdrawn.isEmpty()));
        } else {
            print(report);
            String passed = report.path("covers_late_failures").asBoolean()
                    ? "Reconciled"
                    : "Reconciled, apart from late failures";
            OUT.println((clean ? passed : "NOT reconciled")
                    + (overdrawn.isEmpty() ? "" : (agree ? ": the records agree, but " : ", and ") + overdrawn)
                    + '.');
        }
        return clean ? 0 : 1;
    }

    /** A checkout that only waits for its shop or shopper, as it may for days, has posted all that it has moved. */
    private static boolean isInFlight(JsonNode saga) {
        return saga.has("hold_expires_at")
                ? saga.path("legs").findValuesAsString("status").contains("capturing")
                : Set.of("pending", "authorized", "compensating")
                        .contains(saga.path("status").asString(""));
    }

    /** Waits until all that happened before the command began has been looked at. */
    private ObjectNode awaitPresent() throws InterruptedException {
        long startNs = System.nanoTime();
        String target = "/v1/reconciliation?refresh=true";
        boolean rechecks = remote().get(target).path("can_recheck").asBoolean(false);
        while (true) {
            long elapsedMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis();
            ObjectNode status = remote().get(rechecks ? target + "&recheck_ms=" + elapsedMs : target)
                    .asObject();
            boolean current = Assessment.isCurrent(status, elapsedMs);
            if (current || elapsedMs >= waitSeconds * 1000L) {
                return Assessment.addTo(status, current).put("current", current);
            }
            Thread.sleep(Remote.POLL);
        }
    }

    JsonNode compare(Spool spool, Remote remote) throws InterruptedException, IOException {
        Progress entries = new Progress("%,d entries read from the journal");
        Instant start = from.equals(Instant.MIN) ? null : from.minus(MARGIN);
        OneGateway own = OneGateway.named(gateway, remote);
        FeedDates feeds = new FeedDates(remote);
        if (start != null || !before.equals(Instant.MAX)) {
            feeds.add(own::includes);
        }
        feeds.forEach(this::isInPeriod, spool::addDue);
        RowBreaks breaks = new RowBreaks(from, before, spool::mayBeInFile);
        forEachBreak(remote, own.only(breaks::add));
        if (start != null) {
            new JournalShares(remote, null, start).readOn(entry -> {
                if (own.has(entry) && !breaks.holds(entry)) {
                    ClearingPosting.forEachIn(entry, from, before, spool::addIfInFile);
                }
                entries.step();
            });
        }
        JournalShares journal = new JournalShares(remote, start, null);
        journal.readOn(entry -> {
            if (own.has(entry) && !breaks.holds(entry)) {
                ClearingPosting.forEachIn(entry, from, before, spool::add);
            }
            entries.step();
        });
        FileCheck check = new FileCheck();
        spool.drainInto(check, breaks, new Progress("%d%% compared")::reach);
        Consumer<JsonNode> addIfKnown = entry -> {
            ClearingPosting.forEachIn(entry, Instant.MAX, Instant.MAX, check::addPosting);
            entries.step();
        };
        for (Map.Entry<String, String> saga : check.unpostedSagas().entrySet()) {
            if (isInFlight(remote.find(saga.getValue()))) {
                check.excuse(saga.getKey());
            }
        }
        // A saga that ended after its shard was read has its entries there by now.
        journal.readOn(own.only(addIfKnown));
        remote.pages(
                "/v1/late-facts",
                fields(),
                page -> page.json().path("late_facts").forEach(own.only(check::addLateFact)));
        if (check.needsBreaks()) {
            forEachBreak(remote, own.only(check::addBreak));
        }
        if (check.lacksUndatedRows()) {
            feeds.forEach(createdAt -> !isInPeriod(createdAt), check::leaveToAnotherPeriod);
        }
        own.requireAllPlaced(check.differences());
        return JsonMapper.shared()
                .valueToTree(fields(
                        "currencies",
                        check.totals(),
                        "in_flight",
                        check.inFlight(),
                        "differences",
                        check.differences()));
    }

    private boolean isInPeriod(Instant time) {
        return !time.isBefore(from) && time.isBefore(before);
    }

    private static void forEachBreak(Remote remote, Consumer<JsonNode> each) throws InterruptedException {
        remote.pages(
                "/v1/reconciliation/breaks",
                fields("status", "all"),
                page -> page.json().path("breaks").forEach(each));
    }

    private void print(JsonNode report) {
        if (!report.path("currencies").isEmpty()) {
            output.list(report.path("currencies"));
        }
        JsonNode positions = GatewayPositions.table(report.path("feeds"));
        if (report.path("feeds").size() > 1 && !positions.isEmpty()) {
            OUT.println();
            output.list(positions);
        }
        OUT.printf(
                "The totals %s. Operations matched: %s. In flight: %s. Open breaks: %s.%n",
                report.path("totals_match").asBoolean() ? "match" : "DIFFER",
                report.path("matched"),
                report.path("in_flight"),
                report.path("open_breaks"));
        if (!report.path("covers_late_failures").asBoolean()) {
            OUT.println(
                    "Late failures are NOT covered yet: the operations from before release 0.7 are still being read again,"
                            + " since one may have failed with no row in the feed.");
        }
        if (!report.path("current").asBoolean()) {
            OUT.println("Reconciliation didn't reach the present within " + waitSeconds + " s.");
            report.path("feeds")
                    .findValuesAsString("problem")
                    .forEach(problem -> OUT.println("The last read of a settlement feed failed: " + problem));
        }
        if (!report.path("breaks").isEmpty()) {
            OUT.println();
            output.list(report.path("breaks"), BreaksCommand.COLUMNS);
        }
        if (report.path("open_breaks").asLong() > MAX_BREAKS_SHOWN) {
            OUT.println("`tpay breaks list` shows the rest.");
        }
        JsonNode compared = report.path("file");
        if (!compared.isMissingNode()) {
            OUT.println();
            output.list(compared.path("currencies"), "currency", "file", "ledger");
            OUT.printf(
                    "Differences with the file: %d. Its operations in flight: %s.%n",
                    compared.path("differences").size(), compared.path("in_flight"));
            if (!compared.path("differences").isEmpty()) {
                output.list(
                        compared.path("differences"),
                        "cause",
                        "operation",
                        "line",
                        "file_type",
                        "file",
                        "ledger_type",
                        "ledger");
            }
        }
    }
}
