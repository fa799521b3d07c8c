package pay.tessaly.cli.finance;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Paths;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "late-facts",
        description =
                "List what the gateway did by itself: chargebacks, returns, late failures, fees and bank transfers.")
public final class LateFactsCommand extends RemoteCommand implements Callable<Integer> {
    @Override
    public Integer call() throws InterruptedException {
        printAll(
                "/v1/late-facts",
                "late_facts",
                "booked_at",
                "id",
                "type",
                "gateway_operation",
                "currency",
                "amount",
                "seller",
                "checkout");
        return 0;
    }

    @Command(
            description =
                    "Move all or part of a chargeback's cost from its seller to the platform. A won dispute undoes that.",
            footer = {"", "Example: tpay late-facts allocate f2-17 --fee 1000 --tax 800 --platform-share 9000"})
    void allocate(
            @Parameters(paramLabel = "ID", description = "The chargeback's id in the list.") String id,
            @Option(
                            names = "--seller",
                            paramLabel = "ID",
                            description = "The leg whose share is meant, if several share it.")
                    @Nullable
                    String seller,
            @Option(names = "--fee", paramLabel = "MINOR_UNITS", description = "The fee that goes back.") long fee,
            @Option(names = "--tax", paramLabel = "MINOR_UNITS", description = "The tax that goes back.") long tax,
            @Option(
                            names = "--platform-share",
                            paramLabel = "MINOR_UNITS",
                            description = "What the platform bears beside them.")
                    long platformShare,
            @Option(
                            names = "--disputed",
                            paramLabel = "MINOR_UNITS",
                            description =
                                    "For one that a restore lost: what was still disputed when it was first made.")
                    @Nullable
                    Long disputed)
            throws InterruptedException {
        output.object(remote().call(
                        "PUT",
                        seller == null
                                ? Paths.path("/v1/late-facts/{}/allocation", id)
                                : Paths.path("/v1/late-facts/{}/allocation?seller={}", id, seller),
                        Remote.fields("fee", fee, "tax", tax, "platform_share", platformShare, "disputed", disputed)));
    }

    @Command(
            description = "Show or change which legs bear a chargeback of an order's one capture.",
            footer = {"", "Example: tpay late-facts shares f2-17 ann=2500 bo=400"})
    void shares(
            @Parameters(index = "0", paramLabel = "ID", description = "The chargeback's id in the list.") String id,
            @Parameters(index = "1..*", paramLabel = "LEG=MINOR_UNITS", description = "What each leg is to bear.")
                    @Nullable
                    Map<String, Long> wanted)
            throws InterruptedException {
        String path = Paths.path("/v1/late-facts/{}/shares", id);
        if (wanted == null) {
            output.object(remote().get(path));
            return;
        }
        List<?> legs = wanted.entrySet().stream()
                .map(leg -> Map.of("seller", leg.getKey(), "amount", leg.getValue()))
                .toList();
        output.object(remote().call("PUT", path, Remote.fields("legs", legs)));
    }
}
