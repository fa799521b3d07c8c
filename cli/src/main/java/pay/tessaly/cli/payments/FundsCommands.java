package pay.tessaly.cli.payments;

import static pay.tessaly.client.Paths.path;

import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Paths;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "funds", description = "Show or release what isn't payable to a seller yet.")
public final class FundsCommands extends RemoteCommand {
    private static final String CHECKOUT = "The checkout's id.";
    private static final String SELLER = "The seller's id.";

    @Command(description = "Make a leg's pending funds payable now. It can be repeated.")
    void release(
            @Parameters(paramLabel = "CHECKOUT", description = CHECKOUT) String checkout,
            @Parameters(paramLabel = "SELLER", description = SELLER) String seller)
            throws InterruptedException {
        output.object(remote().call("POST", Paths.leg(checkout, seller) + "/release"));
    }

    @Command(description = "Show what is pending of a leg, or what was released.")
    void get(
            @Parameters(paramLabel = "CHECKOUT", description = CHECKOUT) String checkout,
            @Parameters(paramLabel = "SELLER", description = SELLER) String seller)
            throws InterruptedException {
        output.object(remote().get(Paths.leg(checkout, seller) + "/funds"));
    }

    @Command(description = "A seller's legs that have something pending, newest first.")
    void list(@Parameters(paramLabel = "SELLER", description = SELLER) String seller) throws InterruptedException {
        printAll(
                path("/v1/sellers/{}/pending-funds", seller),
                "funds",
                "checkout",
                "currency",
                "amount",
                "payable_at",
                "created_at");
    }
}
