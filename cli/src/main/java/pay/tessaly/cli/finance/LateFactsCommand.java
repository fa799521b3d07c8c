package pay.tessaly.cli.finance;

import java.util.concurrent.Callable;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;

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
                "type",
                "gateway_operation",
                "currency",
                "amount",
                "seller",
                "checkout");
        return 0;
    }
}
