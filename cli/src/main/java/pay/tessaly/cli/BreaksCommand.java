package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Map;
import java.util.concurrent.Callable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
        name = "breaks",
        description = "List and resolve reconciliation's breaks. Needs a key in TPAY_ADMIN_KEY.",
        subcommands = {BreaksCommand.ListAll.class, BreaksCommand.Resolve.class})
final class BreaksCommand {
    static final String ROW = "%-10s  %-18s  %-13s  %-24s  %16s  %16s  %-9s  %s%n";
    static final String[] HEADER = {"BREAK", "CAUSE", "TYPE", "OPERATION", "GATEWAY", "LEDGER", "STATE", "SELLER"};

    static void print(JsonNode found) {
        System.out.printf(
                ROW,
                found.path("id").asString(),
                found.path("cause").asString(),
                found.path("type").asString(),
                found.path("gateway_operation").asString(),
                amount(found.path("gateway")),
                amount(found.path("ledger")),
                found.path("resolution").asString("open"),
                found.path("seller").asString("-"));
    }

    static String amount(JsonNode side) {
        return side.isMissingNode()
                ? "-"
                : side.path("amount") + " " + side.path("currency").asString();
    }

    @Command(name = "list", description = "List the open breaks.")
    static final class ListAll implements Callable<Integer> {
        @Mixin
        private NodeAccess access;

        @Option(names = "--all", description = "The resolved ones too.")
        private boolean all;

        @Option(names = "--json", description = "Print one JSON object a line.")
        private boolean json;

        @Override
        public Integer call() throws InterruptedException {
            AdminClient node = access.client();
            if (!json) {
                System.out.printf(ROW, (Object[]) HEADER);
            }
            Pages.forEach(
                    node,
                    "/v1/reconciliation/breaks?limit=1000&status=" + (all ? "all" : "open"),
                    "",
                    "breaks",
                    json ? System.out::println : BreaksCommand::print);
            return 0;
        }
    }

    @Command(name = "resolve", description = "Move a break's amount out of suspense. It can be repeated safely.")
    static final class Resolve implements Callable<Integer> {
        @Mixin
        private NodeAccess access;

        @Parameters(paramLabel = "BREAK", description = "The break's id.")
        private String id;

        @Option(
                names = "--as",
                required = true,
                paramLabel = "HOW",
                description = "write_off: the platform bears or keeps it. seller: the break's seller does.")
        private String resolution;

        @Option(names = "--note", required = true, description = "The reason, which is kept with the break.")
        private String note;

        @Override
        public Integer call() throws InterruptedException {
            String body = JsonMapper.shared().writeValueAsString(Map.of("resolution", resolution, "note", note));
            AdminClient.Answer answer = access.client()
                    .send("POST", "/v1/reconciliation/breaks/" + URLEncoder.encode(id, UTF_8) + "/resolve", body);
            if (answer.status() / 100 != 2) {
                throw new CommandFailure(answer.detail());
            }
            System.out.println(
                    "Resolved " + id + (answer.isOk() ? "." : "; its entries are on their way to the ledger."));
            return 0;
        }
    }
}
