package pay.tessaly.cli.backup;

import static pay.tessaly.cli.remote.Remote.fields;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "recover",
        description = {
            "Book what a restored cluster forgot, and then resume payments.",
            "With no option it books what the gateway's feed shows, and says what is left. It can be repeated safely."
        })
public final class RecoverCommand extends RemoteCommand implements Callable<Integer> {
    private static final String RESTORE = "/v1/restore";
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int POLLS_PER_NOTICE = 15;
    private static final int MAX_POLLS = 60;
    private static final int IDS_A_CALL = 200;

    @Option(names = "--status", description = "Show which steps are done, and the next command. It changes nothing.")
    private boolean status;

    @Option(
            names = "--gateways",
            split = ",",
            paramLabel = "NAME",
            description = "Every gateway that the lost cluster had, retired ones too. Needed if it may have added any.")
    private List<String> gateways = new ArrayList<>();

    @Option(
            names = "--fail",
            arity = "1..*",
            paramLabel = "ID",
            description = "Fail these unsent refunds and payouts, as they are listed, or `all`.")
    private List<String> failing = new ArrayList<>();

    @Option(
            names = "--resume",
            description =
                    "Resume checkouts, captures and refunds. Only once clients have sent all theirs again. Payouts then wait for `tpay open-payouts`.")
    private boolean resume;

    @Option(names = "--send-unsent", description = "On resuming, send the unsent refunds and payouts.")
    private boolean sendUnsent;

    @Option(
            names = "--finish",
            description =
                    "Resume, stop searching the gateway before each new payment, and void the authorizations of lost orders. Only once no client will send an old id again.")
    private boolean finish;

    @Option(
            names = "--holds",
            paramLabel = "FILE",
            description =
                    "For --finish, if an adapter can't list them: the reference of each open authorization at any provider, one a line.")
    private @Nullable Path holds;

    /** The cluster counts a booking only until its break closes, which may be before the next call. */
    private int mostTakenUp;

    @Override
    public Integer call() throws InterruptedException {
        return status ? showStatus() : recover();
    }

    private int showStatus() throws InterruptedException {
        if (resume || finish || sendUnsent || holds != null || !gateways.isEmpty() || !failing.isEmpty()) {
            throw CommandFailure.misuse("--status changes nothing, and so takes no option that does");
        }
        RecoverySteps steps = RecoverySteps.read(remote());
        output.say(steps.json(), steps.describe());
        return 0;
    }

    private int recover() throws InterruptedException {
        if (sendUnsent && !resume && !finish) {
            throw CommandFailure.misuse("--send-unsent needs --resume");
        }
        if (holds != null && !finish) {
            throw CommandFailure.misuse("--holds needs --finish");
        }
        List<String> listed = holds == null ? null : ReferenceFile.read(holds);
        if (finish && failing.isEmpty() && isFinished()) {
            nameGateways();
            int voided = voidLostHolds(listed);
            output.say(
                    JsonNodeFactory.instance.objectNode().put("stage", "live").put("voided", voided),
                    "The restore is finished already. " + describeVoided(voided));
            return 0;
        }
        if (remote().get(RESTORE).path("stage").asString().equals("standby")) {
            throw new CommandFailure("stop the original for good, and run `tpay promote` first");
        }
        nameGateways();
        // A wrong id ends the command before any wait.
        fail();
        await("caught_up", "the gateway's feed, and its record of open checkouts and payout runs, are being read");
        JsonNode booked = book();
        if (!failing.isEmpty()) {
            awaitFailed();
        }
        if (resume || finish) {
            await("can_resume", "a request of the lost cluster may still reach the gateway");
            book();
            booked = remote().call("POST", RESTORE + "/resume", sendUnsent ? fields("unsent", "send") : Map.of());
        }
        ObjectNode report = report().setAll(booked.asObject());
        if (report.path("overstated_count").asInt() == 0) {
            report.put("booked", Math.max(mostTakenUp, report.path("booked").asInt()));
        }
        if (finish && !remote().call("DELETE", RESTORE).path("searching").asBoolean(false)) {
            report.put("stage", "live").put("voided", voidLostHolds(listed));
        } else if (listed != null) {
            report.put("voided", voidLostHolds(listed));
        }
        addOpenRuns(report.putArray("open_runs"));
        ArrayNode paused = report.putArray("paused");
        remote().get("/v1/intake").forEachEntry((kind, state) -> {
            if (state.asString("").equals("paused")
                    && !(kind.equals("payouts") && report.path("payouts_wait").asBoolean(false) && report.has("era"))) {
                paused.add(kind);
            }
        });
        output.say(report, describe(report));
        return 0;
    }

    private void nameGateways() throws InterruptedException {
        if (!gateways.isEmpty()) {
            remote().call("POST", RESTORE + "/gateways", fields("names", gateways));
        }
    }

    private int voidLostHolds(@Nullable List<String> listed) throws InterruptedException {
        return listed == null ? new HoldVoiding(remote()).ofAllOpen() : new HoldVoiding(remote()).ofListed(listed);
    }

    static String describeVoided(int count) {
        return count + " authorizations of lost orders are voided.";
    }

    private boolean isFinished() throws InterruptedException {
        return remote().find(RESTORE).isMissingNode()
                && remote().call("DELETE", RESTORE).path("was_restored").asBoolean();
    }

    private ObjectNode report() throws InterruptedException {
        ObjectNode report = remote().get(RESTORE).asObject();
        for (JsonNode page = report; page.has("next"); ) {
            page = remote().get(RESTORE, fields("after", page.path("next").asString()));
            report.withArrayProperty("unsent").addAll(page.path("unsent").asArray());
        }
        return report.without("next");
    }

    private void addOpenRuns(ArrayNode ids) throws InterruptedException {
        remote().pages(
                        "/v1/payout-runs",
                        Map.of(),
                        page -> page.json()
                                .path("runs")
                                .valueStream()
                                .filter(run -> run.path("status").asString().equals("running"))
                                .forEach(run -> ids.add(run.path("id"))));
    }

    private JsonNode book() throws InterruptedException {
        for (int polls = 0; polls < MAX_POLLS; polls++) {
            JsonNode booked = remote().call("POST", RESTORE + "/book");
            int posting = booked.path("posting").asInt();
            mostTakenUp = Math.max(mostTakenUp, booked.path("booked").asInt() + posting);
            if (posting == 0) {
                return booked;
            }
            Thread.sleep(POLL);
        }
        throw new CommandFailure("some lost payments have yet to reach the ledger; run the command again");
    }

    /** Each is searched for once more after the wait, so the first tries may fail none. */
    private void awaitFailed() throws InterruptedException {
        await("can_fail", "the gateway's search may not show everything yet");
        for (int polls = 0; fail() > 0; polls++) {
            if (polls == MAX_POLLS) {
                throw new CommandFailure(
                        "the gateway doesn't say whether all of these were made; run the command again");
            }
            Thread.sleep(POLL);
        }
    }

    /** Returns how many have yet to fail. The cluster refuses an id that is neither unsent nor failed. */
    private int fail() throws InterruptedException {
        List<Map<String, Object>> bodies = failing.equals(List.of("all"))
                ? List.of(fields("which", "all"))
                : failing.stream()
                        .gather(Gatherers.windowFixed(IDS_A_CALL))
                        .map(ids -> fields("ids", ids))
                        .toList();
        int waiting = 0;
        for (Map<String, Object> body : bodies) {
            waiting += remote().call("POST", RESTORE + "/fail", body)
                    .path("waiting")
                    .asInt();
        }
        return waiting;
    }

    private void await(String field, String why) throws InterruptedException {
        for (int polls = 0; !progress().path(field).asBoolean(); polls++) {
            if (polls % POLLS_PER_NOTICE == 0) {
                System.err.println("Waiting: " + why);
            }
            Thread.sleep(POLL);
        }
    }

    private JsonNode progress() throws InterruptedException {
        JsonNode progress = remote().get(RESTORE);
        if (progress.path("needs_gateways").asBoolean()) {
            throw new CommandFailure(
                    "a gateway may have been added after the backup, and its payments would be made again."
                            + " Add any that `tpay gateways list` lacks, and then name them all: `tpay recover --gateways NAME,NAME`");
        }
        return progress;
    }

    private static String describeResumed(JsonNode paused) {
        return paused.isEmpty()
                ? "Payments are resumed."
                : "The restore's pause has ended, but an operator's is still in force. End it with `tpay resume "
                        + joined(paused) + "`.";
    }

    private static String joined(JsonNode ids) {
        return ids.valueStream().map(JsonNode::asString).collect(Collectors.joining(" "));
    }

    private String describe(JsonNode report) {
        boolean paused = report.path("stage").asString().equals("replaying");
        List<String> lines = new ArrayList<>();
        lines.add("%d lost payouts, refunds and late facts are booked, and their breaks will close."
                .formatted(report.path("booked").asInt()));
        if (report.path("overstated_count").asInt() > 0) {
            lines.add(
                    "%d sellers %s, since a lost payout, refund or chargeback of theirs isn't booked, or has its shares in doubt: %s"
                            .formatted(
                                    report.path("overstated_count").asInt(),
                                    resume || finish ? "are on hold" : "will be held by --resume",
                                    joined(report.path("overstated"))));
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
        if (paused && !report.path("open_runs").isEmpty()) {
            lines.add("These payout runs pay once you resume, so cancel any that was canceled or isn't wanted: "
                    + joined(report.path("open_runs")));
        }
        if (paused) {
            lines.add("""
                    What came after %s and left no trace at the gateway is lost unless it is sent again: cancels, releases,
                    payments with no card part, adjustments, remittances, allocations, payout holds and changes of settings.
                    An authorization from then that was never captured is voided at the finish, unless its checkout is sent again.""".formatted(report.path("backup_taken_at").asString("the backup")));
        }
        lines.add(paused ? """
                New payments are still paused, since the gateway lists neither pending payouts nor requests that failed.
                Once your services have sent all theirs again, and their captures, cancels and releases, run `tpay recover --resume`.""" : describeResumed(report.path("paused")));
        if (report.has("era")) {
            lines.add("""
                    Each new checkout, refund and payout now needs the header `Tpay-Era: %s`. Never add it to the repeat of an older request.
                    Give it to the commands by --era or TPAY_ERA. A Java program reads it by `era()`.
                    Confirm each older manual checkout before its capture, once its cancels have been sent again: `tpay checkout confirm ID`.""".formatted(report.path("era").asString()));
        }
        if (!paused && report.path("payouts_wait").asBoolean(false)) {
            lines.add("New payouts still wait for `tpay open-payouts`.");
        }
        if (finish) {
            lines.add((report.path("stage").asString().equals("live")
                            ? "The gateway is no longer searched first. "
                            : "The restore finishes once payouts are open. Until then, the gateway is still searched first. ")
                    + (report.has("voided")
                            ? describeVoided(report.path("voided").asInt())
                            : "The authorizations of lost orders wait for that too."));
        }
        return String.join("\n", lines);
    }
}
