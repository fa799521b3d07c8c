package pay.tessaly.cli.backup;

import static pay.tessaly.cli.remote.Remote.fields;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "recover",
        description = {
            "Book what a restored cluster forgot, and then resume refunds and payouts.",
            "With no option it books what the gateway's feed shows, and says what is left. It can be repeated safely."
        })
public final class RecoverCommand extends RemoteCommand implements Callable<Integer> {
    private static final String RESTORE = "/v1/restore";
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int POLLS_PER_NOTICE = 15;
    private static final int MAX_POLLS = 60;

    @Option(
            names = "--fail",
            arity = "1..*",
            paramLabel = "ID",
            description = "Fail these unsent refunds and payouts, as they are listed, or `all`.")
    private List<String> failing = new ArrayList<>();

    @Option(
            names = "--resume",
            description =
                    "Resume refunds and payouts. Only once clients have sent all theirs again, those that are still pending too.")
    private boolean resume;

    @Option(names = "--send-unsent", description = "On resuming, send the unsent refunds and payouts.")
    private boolean sendUnsent;

    @Option(
            names = "--finish",
            description =
                    "Resume, and stop searching the gateway before each new payment. Only once no client will send an old id again.")
    private boolean finish;

    @Override
    public Integer call() throws InterruptedException {
        if (sendUnsent && !resume && !finish) {
            throw new CommandFailure("--send-unsent needs --resume");
        }
        // It fails at once on a cluster that isn't promoted, which would never catch up.
        remote().call("POST", RESTORE + "/book");
        await("caught_up", "reconciliation is catching up with the gateway's feed");
        JsonNode booked = book();
        if (!failing.isEmpty()) {
            fail();
        }
        if (resume || finish) {
            await("can_resume", "a request of the lost cluster may still reach the gateway");
            book();
            booked = remote().call("POST", RESTORE + "/resume", sendUnsent ? fields("unsent", "send") : Map.of());
        }
        ObjectNode report = remote().get(RESTORE).asObject().setAll(booked.asObject());
        if (finish) {
            remote().call("DELETE", RESTORE);
            report.put("stage", "live");
        }
        output.say(report, describe(report));
        return 0;
    }

    private JsonNode book() throws InterruptedException {
        for (int polls = 0; ; polls++) {
            JsonNode booked = remote().call("POST", RESTORE + "/book");
            if (booked.path("posting").asInt() == 0 || polls == MAX_POLLS) {
                return booked;
            }
            Thread.sleep(POLL);
        }
    }

    /** Each is searched for once more after the wait, so the first tries may fail none. */
    private void fail() throws InterruptedException {
        await("can_fail", "the gateway's search may not show everything yet");
        boolean all = failing.equals(List.of("all"));
        for (int polls = 0; polls < MAX_POLLS; polls++) {
            remote().call("POST", RESTORE + "/fail", all ? fields("which", "all") : fields("ids", failing));
            if (remote().get(RESTORE)
                    .path("unsent")
                    .valueStream()
                    .noneMatch(each -> all || failing.contains(each.path("id").asString()))) {
                return;
            }
            Thread.sleep(POLL);
        }
        throw new CommandFailure("the gateway doesn't say whether all of these were made; run the command again");
    }

    private void await(String field, String why) throws InterruptedException {
        for (int polls = 0; !remote().get(RESTORE).path(field).asBoolean(); polls++) {
            if (polls % POLLS_PER_NOTICE == 0) {
                System.err.println("Waiting: " + why);
            }
            Thread.sleep(POLL);
        }
    }

    private String describe(JsonNode report) {
        boolean paused = report.path("stage").asString().equals("replaying");
        List<String> lines = new ArrayList<>();
        lines.add("%d lost payouts, refunds and late facts are booked, and their breaks will close."
                .formatted(report.path("booked").asInt()));
        if (report.path("overstated_count").asInt() > 0) {
            lines.add("%d sellers %s, since a lost refund or chargeback of theirs isn't booked: %s"
                    .formatted(
                            report.path("overstated_count").asInt(),
                            resume || finish ? "are on hold" : "will be held by --resume",
                            report.path("overstated")
                                    .valueStream()
                                    .map(JsonNode::asString)
                                    .collect(Collectors.joining(" "))));
        }
        if (paused && report.path("unsent_count").asInt() > 0) {
            lines.add(
                    "%d open refunds and payouts aren't at the gateway. Each may have failed, and been made under another id:"
                            .formatted(report.path("unsent_count").asInt()));
            report.path("unsent")
                    .forEach(each -> lines.add("  %s %s, for %d minor units of %s"
                            .formatted(
                                    each.path("type").asString(),
                                    each.path("id").asString(),
                                    each.path("amount").asLong(),
                                    each.path("currency").asString())));
            lines.add("End those with --fail ID. To make the rest, add --send-unsent to --resume.");
        }
        lines.add(paused ? """
                New refunds and payouts are still paused, since the gateway's feed shows neither pending nor failed ones.
                Once your services have sent all theirs again, and their captures, cancels and releases, run `tpay recover --resume`.""" : "Refunds and payouts are resumed.");
        if (finish) {
            lines.add("The gateway is no longer searched first.");
        }
        return String.join("\n", lines);
    }
}
