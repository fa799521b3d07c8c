package pay.tessaly.cli.operate;

import static pay.tessaly.cli.remote.Remote.fields;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.NoneStuck;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "stuck", description = "List the payments that don't finish, and settle one.")
public final class StuckCommands extends RemoteCommand {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int MOST_SETTLE_POLLS = 180;
    private static final int MOST_LISTED = 500;

    /** What the gateway's staff or dashboard say of a call. */
    static final class Finding {
        @Option(
                names = "--succeeded",
                paramLabel = "OPERATION",
                description = "The gateway's id of the call's operation. It is read there, and must match the call.")
        @Nullable
        String operation;

        @Option(
                names = "--failed",
                description = "The gateway has confirmed that it made no operation and holds no request.")
        boolean failed;
    }

    @Command(name = "list", description = "List them with their causes, the longest wait first.")
    int list(
            @Option(
                            names = "--for",
                            paramLabel = "SECONDS",
                            defaultValue = "10",
                            description = "The least wait (default: ${DEFAULT-VALUE}).")
                    int forS,
            @Option(names = "--needs-operator", description = "Only those that you must settle.") boolean needsOperator)
            throws InterruptedException {
        Map<String, Object> query =
                fields("for_s", forS, "limit", MOST_LISTED, "cause", needsOperator ? "needs_operator" : null);
        JsonNode checkouts = remote().get("/v1/stuck-checkouts", query);
        JsonNode transfers = remote().get("/v1/stuck-transfers", query);
        ArrayNode all = JsonNodeFactory.instance.arrayNode();
        transfers.path("transfers").forEach(all::add);
        checkouts.path("checkouts").forEach(each -> all.add(((ObjectNode) each).put("type", "checkout")));
        if (all.isEmpty() && needsOperator) {
            output.say(all, "No stuck payment needs an operator.");
        } else if (all.isEmpty()) {
            NoneStuck.tell(remote(), output, "payment", forS, "/v1/stuck-checkouts", "/v1/stuck-transfers");
        } else {
            output.list(all, "type", "id", "waiting/cause", "waiting/for_ms", "waiting/references");
        }
        long left = checkouts.path("total").asLong() + transfers.path("total").asLong() - all.size();
        if (left > 0) {
            System.err.println(left + " more are stuck, and have waited less.");
        }
        if (checkouts.path("silent_shards").asInt()
                        + transfers.path("silent_shards").asInt()
                > 0) {
            throw new CommandFailure("some shards didn't answer, so the list may lack payments");
        }
        return 0;
    }

    @Command(
            name = "settle",
            description = "Settle one gateway call. With --failed, it first outwaits the last request, for about 35 s.")
    int settle(
            @Parameters(paramLabel = "REFERENCE", description = "The call's reference, from the list.")
                    String reference,
            @ArgGroup(multiplicity = "1") Finding finding)
            throws InterruptedException {
        Map<String, Object> body = fields(
                "reference",
                reference,
                "outcome",
                finding.failed ? "failed" : "succeeded",
                "gateway_operation",
                finding.operation);
        for (int polls = 0; polls < MOST_SETTLE_POLLS; polls++) {
            JsonNode answer = remote().call("POST", "/v1/stuck-calls/settle", body);
            if (!answer.path("status").asString().equals("open")) {
                output.object(answer);
                return 0;
            }
            body.put("attempt", answer.path("attempt").asInt());
            Thread.sleep(POLL);
        }
        throw CommandFailure.unsettled("the call is still open. Run the same command again");
    }
}
