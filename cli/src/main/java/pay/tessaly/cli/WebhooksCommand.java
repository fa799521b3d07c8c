package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
        name = "webhooks",
        description = "Add, list and remove the addresses that are sent events. Needs an admin key in TPAY_ADMIN_KEY.",
        subcommands = {WebhooksCommand.Add.class, WebhooksCommand.ListAll.class, WebhooksCommand.Remove.class})
final class WebhooksCommand {
    private static String path(String id) {
        return "/v1/webhooks/" + URLEncoder.encode(id, UTF_8);
    }

    @Command(
            name = "add",
            description = "Send events from now on to an address, or change a webhook. Prints its signing secret.")
    static final class Add implements Callable<Integer> {
        @Mixin
        private NodeAccess access;

        @Parameters(index = "0", paramLabel = "ID", description = "A name for it.")
        private String id;

        @Parameters(index = "1", paramLabel = "ADDRESS", description = "The receiver's URL.")
        private String address;

        @Option(
                names = "--types",
                split = ",",
                paramLabel = "TYPE",
                description = "Such as checkout.completed. Default: all.")
        private List<String> types = List.of();

        @Override
        public Integer call() throws InterruptedException {
            String body = JsonMapper.shared()
                    .writeValueAsString(
                            types.isEmpty() ? Map.of("url", address) : Map.of("url", address, "types", types));
            System.out.println(access.client()
                    .require("PUT", path(id), body)
                    .path("secret")
                    .asString());
            return 0;
        }
    }

    @Command(name = "list", description = "List the webhooks, and how their deliveries are going.")
    static final class ListAll implements Callable<Integer> {
        private static final String ROW = "%-16s  %-40s  %14s  %s%n";

        @Mixin
        private NodeAccess access;

        @Override
        public Integer call() throws InterruptedException {
            JsonNode answer = access.client().require("GET", "/v1/webhooks", "");
            System.out.printf(ROW, "ID", "URL", "BYTES BEHIND", "PROBLEM");
            for (JsonNode webhook : answer.path("webhooks")) {
                System.out.printf(
                        ROW,
                        webhook.path("id").asString(),
                        webhook.path("url").asString(),
                        webhook.path("behind_bytes"),
                        webhook.path("problem").asString("-"));
            }
            return 0;
        }
    }

    @Command(name = "remove", description = "Stop sending to a webhook.")
    static final class Remove implements Callable<Integer> {
        @Mixin
        private NodeAccess access;

        @Parameters(paramLabel = "ID", description = "The webhook's name.")
        private String id;

        @Override
        public Integer call() throws InterruptedException {
            access.client().require("DELETE", path(id), "");
            System.out.println("Removed " + id + ".");
            return 0;
        }
    }
}
