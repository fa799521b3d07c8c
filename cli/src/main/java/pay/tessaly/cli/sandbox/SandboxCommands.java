package pay.tessaly.cli.sandbox;

import static pay.tessaly.cli.remote.Remote.fields;

import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "sandbox", description = "Under `up`: start traffic, break the gateway, kill a node.")
public final class SandboxCommands extends RemoteCommand {
    private static final String SANDBOX = "/v1/sandbox";
    private static final String NODE = "n1, n2 or n3.";

    @Command(description = "Send checkouts at a steady rate.")
    void traffic(@Parameters(paramLabel = "RATE", description = "A second, up to 500; 0 stops them.") int rate)
            throws InterruptedException {
        change("traffic_per_s", rate);
    }

    @Command(description = "Change how the simulated gateway behaves.")
    void weather(@Parameters(paramLabel = "KIND", description = "healthy, slow, flaky or outage.") String kind)
            throws InterruptedException {
        change("weather", kind);
    }

    @Command(description = "Kill a node with SIGKILL.")
    void kill(@Parameters(paramLabel = "NODE", description = NODE) String node) throws InterruptedException {
        change("kill", node);
    }

    @Command(description = "Start a dead node again. To stand for a new machine, delete its data first.")
    void restart(@Parameters(paramLabel = "NODE", description = NODE) String node) throws InterruptedException {
        change("restart", node);
    }

    private void change(String field, Object value) throws InterruptedException {
        if (!remote().get("/v1/session").path("sandbox").asBoolean()) {
            throw new CommandFailure("only a cluster that `tpay up` runs has a sandbox");
        }
        JsonNode state = remote().put(SANDBOX, fields(field, value));
        output.object(state);
    }
}
