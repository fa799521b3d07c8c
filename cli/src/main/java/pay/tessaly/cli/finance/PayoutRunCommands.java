package pay.tessaly.cli.finance;

import static pay.tessaly.cli.remote.Remote.fields;
import static pay.tessaly.client.Paths.path;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "payout-run", description = "Pay every seller at once, now or on a schedule.")
public final class PayoutRunCommands extends RemoteCommand {
    private static final String RUN = "/v1/payout-runs/{}";
    private static final String SCHEDULE = "/v1/payout-schedules/{}";
    private static final int POLLS_PER_REPORT = 8;

    /** Whom a run pays. */
    static final class Terms {
        @Option(names = "--currency", required = true, paramLabel = "CODE", description = "Such as USD.")
        private String currency;

        @Option(
                names = "--minimum",
                paramLabel = "MINOR_UNITS",
                description = "Pay only balances above this. Default: 0.")
        private long minimum;

        @Option(
                names = "--gateway",
                paramLabel = "NAME",
                description = "The gateway that pays all. Default: for each, one that has the money.")
        private @Nullable String gateway;

        @Option(
                names = "--group",
                paramLabel = "NAME",
                description = "Pay this payout group. Default: the sellers who are in none.")
        private @Nullable String group;

        Map<String, Object> body() {
            return fields("currency", currency, "minimum", minimum, "gateway", gateway, "group", group);
        }
    }

    /** When a schedule starts its runs. */
    static final class Times {
        @Option(names = "--every-s", paramLabel = "SECONDS", description = "86400 is daily.")
        private @Nullable Long everyS;

        @Option(
                names = "--first-at",
                paramLabel = "TIME",
                description = "With --every-s. Default: one interval from now.")
        private @Nullable String firstAt;

        @Option(
                names = "--cron",
                paramLabel = "EXPRESSION",
                description = "In place of --every-s, such as '0 6 * * MON'.")
        private @Nullable String cron;

        @Option(
                names = "--time-zone",
                paramLabel = "NAME",
                description = "That of --cron, such as Europe/Paris. Default: UTC.")
        private @Nullable String zone;
    }

    @Command(description = "Start a run, follow it, and print its summary. The run goes on if this command is stopped.")
    int start(@Parameters(paramLabel = "ID", description = "Its id, which you choose.") String id, @Mixin Terms terms)
            throws InterruptedException {
        Remote node = remote();
        JsonNode run = node.put(path(RUN, id), terms.body());
        for (int polls = 1; !run.has("finished_at"); polls++) {
            Thread.sleep(Remote.POLL);
            try {
                run = node.get(path(RUN, id));
            } catch (CommandFailure unreadable) {
                throw CommandFailure.unsettled("the run has started, and goes on, but can't be followed: "
                        + unreadable.getMessage() + ". Run the same command again");
            }
            if (polls % POLLS_PER_REPORT == 0) {
                System.err.printf(
                        "%s of %s accounts examined, %s paid, %s pending%s%n",
                        run.path("examined"),
                        run.path("accounts"),
                        run.at("/paid/count"),
                        run.at("/pending/count"),
                        run.path("on_hold").asBoolean(false)
                                ? "; waiting, since all payouts are held"
                                : run.path("gateway_retired").asBoolean(false)
                                        ? "; waiting, since its gateway is retired"
                                        : "");
            }
        }
        output.object(run);
        return run.path("status").asString().equals("completed") ? 0 : 1;
    }

    @Command(description = "A run's progress or summary.")
    void show(@Parameters(paramLabel = "ID", description = "Its id, which you choose.") String id)
            throws InterruptedException {
        output.object(remote().get(path(RUN, id)));
    }

    @Command(description = "All runs, newest first.")
    void list() throws InterruptedException {
        printAll("/v1/payout-runs", "runs", "created_at", "id", "status", "currency", "paid/count", "paid/amount");
    }

    @Command(description = "Start no more of a run's payouts. Those that are pending finish.")
    void cancel(@Parameters(paramLabel = "ID", description = "Its id, which you choose.") String id)
            throws InterruptedException {
        output.object(remote().call("POST", path(RUN + "/cancel", id)));
    }

    @Command(description = "Start a run at fixed intervals, or by the calendar.")
    void schedule(
            @Parameters(paramLabel = "ID", description = "Its id, which you choose.") String id,
            @Mixin Terms terms,
            @Mixin Times times)
            throws InterruptedException {
        if ((times.everyS == null) == (times.cron == null)) {
            throw CommandFailure.misuse("give either --every-s or --cron");
        }
        Map<String, Object> body = terms.body();
        body.putAll(fields(
                "every_s", times.everyS, "first_at", times.firstAt, "cron", times.cron, "time_zone", times.zone));
        output.object(remote().put(path(SCHEDULE, id), body));
    }

    @Command(description = "The active schedules.")
    void schedules() throws InterruptedException {
        output.list(remote().get("/v1/payout-schedules").path("schedules"));
    }

    @Command(description = "Stop a schedule, for good.")
    void unschedule(@Parameters(paramLabel = "ID", description = "Its id, which you choose.") String id)
            throws InterruptedException {
        output.object(remote().call("DELETE", path(SCHEDULE, id)));
    }
}
