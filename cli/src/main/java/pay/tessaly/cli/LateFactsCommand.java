package pay.tessaly.cli;

import java.util.concurrent.Callable;
import pay.tessaly.cli.local.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(name = "late-facts", description = "List the chargebacks and returned payouts. Needs a key in TPAY_ADMIN_KEY.")
final class LateFactsCommand implements Callable<Integer> {
    private static final String ROW = "%-24s  %-13s  %-24s  %16s  %-20s  %s%n";

    @Mixin
    private NodeAccess access;

    @Option(names = "--json", description = "Print one JSON object a line.")
    private boolean json;

    @Override
    public Integer call() throws InterruptedException {
        AdminClient node = access.client();
        if (!json) {
            System.out.printf(ROW, "BOOKED", "TYPE", "OPERATION", "AMOUNT", "SELLER", "CHECKOUT");
        }
        Pages.forEach(
                node,
                "/v1/late-facts?limit=1000",
                "",
                "late_facts",
                json ? System.out::println : LateFactsCommand::print);
        return 0;
    }

    private static void print(JsonNode fact) {
        System.out.printf(
                ROW,
                fact.path("booked_at").asString(),
                fact.path("type").asString(),
                fact.path("gateway_operation").asString(),
                BreaksCommand.amount(fact),
                fact.path("seller").asString(),
                fact.path("checkout").asString("-"));
    }
}
