package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
        name = "keys",
        description = "Make, list and revoke API keys. Needs an admin key in TPAY_ADMIN_KEY.",
        subcommands = {KeysCommand.Create.class, KeysCommand.ListAll.class, KeysCommand.Revoke.class})
final class KeysCommand {
    @Command(name = "create", description = "Make a key and print it. It can't be shown again.")
    static final class Create implements Callable<Integer> {
        @Mixin
        private NodeAccess access;

        @Parameters(paramLabel = "NAME", description = "Who holds it. A name is never used twice.")
        private String name;

        @Option(names = "--scope", required = true, description = "checkout, finance, read-only or admin.")
        private String scope;

        @Override
        public Integer call() throws InterruptedException {
            String body = JsonMapper.shared().writeValueAsString(Map.of("name", name, "scope", scope));
            System.out.println(access.client()
                    .require("POST", "/v1/keys", body)
                    .path("key")
                    .asString());
            return 0;
        }
    }

    @Command(name = "list", description = "List the keys' names and scopes.")
    static final class ListAll implements Callable<Integer> {
        private static final String ROW = "%-24s  %-9s  %-7s  %s%n";

        @Mixin
        private NodeAccess access;

        @Option(names = "--json", description = "Print the API's answer.")
        private boolean json;

        @Override
        public Integer call() throws InterruptedException {
            JsonNode answer = access.client().require("GET", "/v1/keys", "");
            if (json) {
                System.out.println(answer);
                return 0;
            }
            System.out.printf(ROW, "NAME", "SCOPE", "STATE", "CREATED");
            for (JsonNode key : answer.path("keys")) {
                System.out.printf(
                        ROW,
                        key.path("name").asString(),
                        key.path("scope").asString(),
                        key.path("revoked").asBoolean() ? "revoked" : "live",
                        key.path("created_at").asString());
            }
            return 0;
        }
    }

    @Command(name = "revoke", description = "Revoke a key, for good.")
    static final class Revoke implements Callable<Integer> {
        @Mixin
        private NodeAccess access;

        @Parameters(paramLabel = "NAME", description = "The key's name.")
        private String name;

        @Override
        public Integer call() throws InterruptedException {
            access.client().require("DELETE", "/v1/keys/" + URLEncoder.encode(name, UTF_8), "");
            System.out.println("Revoked " + name + ".");
            return 0;
        }
    }
}
