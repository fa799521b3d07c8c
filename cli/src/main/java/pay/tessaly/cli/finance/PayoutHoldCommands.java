package pay.tessaly.cli.finance;

import static pay.tessaly.cli.remote.Remote.fields;
import static pay.tessaly.client.Paths.path;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "payout-hold", description = "Stop new payouts for one seller, or for all.")
public final class PayoutHoldCommands extends RemoteCommand {
    /** Whose payouts. Neither is the default, so that a forgotten flag can't stop everyone's. */
    static final class Whose {
        @Option(names = "--seller", paramLabel = "SELLER", description = "For this seller.")
        private @Nullable String seller;

        @Option(names = "--all", description = "For all sellers.")
        private boolean all;

        String holds() {
            if (all == (seller != null)) {
                throw CommandFailure.misuse("give either --seller or --all");
            }
            return seller == null ? "/v1/payout-holds" : path("/v1/sellers/{}/payout-holds", seller);
        }
    }

    @Command(description = "Place a hold. Payouts that are already pending finish.")
    void place(
            @Mixin Whose whose,
            @Parameters(paramLabel = "ID", description = "Its id, which you choose.") String id,
            @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Kept with the hold.")
                    String reason)
            throws InterruptedException {
        var hold = remote().put(whose.holds() + path("/{}", id), fields("reason", reason));
        if (!hold.path("status").asString().equals("active")) {
            throw new CommandFailure("the hold " + id + " was released, and stays so; place one with a new id");
        }
        output.object(hold);
    }

    @Command(description = "Release a hold, for good.")
    void release(
            @Mixin Whose whose, @Parameters(paramLabel = "ID", description = "Its id, which you choose.") String id)
            throws InterruptedException {
        output.object(remote().call("DELETE", whose.holds() + path("/{}", id)));
    }

    @Command(description = "The active holds.")
    void list(@Mixin Whose whose) throws InterruptedException {
        output.list(remote().get(whose.holds()).path("holds"));
    }
}
