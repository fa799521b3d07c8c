package pay.tessaly.cli.finance;

import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Paths;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "approvals", description = "List, approve and reject requests that went beyond a key's limits.")
public final class ApprovalsCommand extends RemoteCommand {
    private static final String ID = "The approval's id.";

    @Command(description = "Those that await approval, oldest first.")
    void list() throws InterruptedException {
        output.list(
                remote().get("/v1/approvals").path("approvals"),
                "id",
                "status",
                "key",
                "actor",
                "currency",
                "amount",
                "request/method",
                "request/path");
    }

    @Command(description = "Show one, with its whole request.")
    void get(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        output.object(remote().get(Paths.approval(id)));
    }

    @Command(description = "Approve another key's request, and make it.")
    void approve(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        JsonNode approval = remote().call("POST", Paths.approval(id) + "/approve");
        output.object(approval);
        if (approval.has("error_code")) {
            throw new CommandFailure("it was approved, and then refused: "
                    + approval.path("error_detail").asString());
        }
    }

    @Command(description = "Reject a request, or withdraw your own.")
    void reject(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        output.object(remote().call("POST", Paths.approval(id) + "/reject"));
    }

    @Command(description = "Ask again for one that was rejected, failed or expired.")
    void reopen(@Parameters(paramLabel = "ID", description = ID) String id) throws InterruptedException {
        output.object(remote().call("POST", Paths.approval(id) + "/reopen"));
    }
}
