package pay.tessaly.cli.payments;

import static pay.tessaly.cli.remote.Remote.fields;
import static pay.tessaly.client.Paths.path;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "webhooks", description = "Add, list, remove and reinstate the addresses that are sent events.")
public final class WebhooksCommand extends RemoteCommand {
    @Command(description = "Send events from now on to an address, or change a webhook. Prints its signing secret.")
    void add(
            @Parameters(paramLabel = "ID", description = "An id that you choose.") String id,
            @Parameters(paramLabel = "ADDRESS", description = "The receiver's URL.") String address,
            @Option(
                            names = "--types",
                            split = ",",
                            paramLabel = "TYPE",
                            description = "Such as checkout.completed. Default: all.")
                    @Nullable
                    List<String> types)
            throws InterruptedException {
        JsonNode webhook = remote().put(path("/v1/webhooks/{}", id), fields("url", address, "types", types));
        output.say(webhook, webhook.path("secret").asString());
    }

    @Command(description = "List the webhooks, and how their deliveries are going.")
    void list() throws InterruptedException {
        output.list(remote().get("/v1/webhooks").path("webhooks"), "id", "url", "behind_bytes", "suspended", "problem");
    }

    @Command(
            description =
                    "Send to webhooks again after a restore. Name only those that weren't removed after the backup.")
    void reinstate(@Parameters(paramLabel = "ID", arity = "1..*", description = "The webhooks' ids.") List<String> ids)
            throws InterruptedException {
        for (String id : ids) {
            output.say(remote().call("POST", path("/v1/webhooks/{}/reinstate", id)), "Reinstated " + id + ".");
        }
    }

    @Command(description = "Stop sending to a webhook.")
    void remove(@Parameters(paramLabel = "ID", description = "The webhook's id.") String id)
            throws InterruptedException {
        output.say(remote().call("DELETE", path("/v1/webhooks/{}", id)), "No webhook is called " + id + " any more.");
    }
}
