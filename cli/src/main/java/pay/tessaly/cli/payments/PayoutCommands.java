package pay.tessaly.cli.payments;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.Money;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.client.Paths;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "payout", description = "Pay one seller, and look at their payouts.")
public final class PayoutCommands extends PaymentCommand {
    private static final String SELLER = "The seller's id.";

    @Command(
            description = "Send a seller some of their payable balance.",
            footer = {"", "Example: tpay payout create s-17 payout-1 --currency USD --amount 1000"})
    void create(
            @Parameters(paramLabel = "SELLER", description = SELLER) String seller,
            @Parameters(paramLabel = "ID", description = "An id for this payout.") String id,
            @Mixin Money money,
            @Option(
                            names = "--gateway",
                            paramLabel = "NAME",
                            description = "The gateway that pays. Default: one that has the money.")
                    @Nullable
                    String gateway,
            @Mixin EraOption era,
            @Mixin Patience patience)
            throws InterruptedException {
        Map<String, Object> fields = new LinkedHashMap<>(money.fields());
        fields.putAll(Remote.fields("gateway", gateway));
        String body = Remote.json(fields);
        expect(era.on(remote()).callAndWait("PUT", Paths.payout(seller, id), "", body, patience.afterWrite()), "paid");
    }

    @Command(description = "Show a payout.")
    void get(
            @Parameters(paramLabel = "SELLER", description = SELLER) String seller,
            @Parameters(paramLabel = "ID", description = "The payout's id.") String id,
            @Mixin Patience patience)
            throws InterruptedException {
        read(Paths.payout(seller, id), patience);
    }

    @Command(description = "A seller's payouts, newest first.")
    void list(@Parameters(paramLabel = "SELLER", description = SELLER) String seller) throws InterruptedException {
        printAll(
                Paths.path("/v1/sellers/{}/payouts", seller),
                "payouts",
                "created_at",
                "id",
                "status",
                "currency",
                "amount",
                "returned_amount",
                "reason");
    }
}
