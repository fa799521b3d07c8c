package pay.tessaly.cli.payments;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Paths;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "balance",
        description = "Show what a seller is owed, or any account's totals, in minor units.",
        footer = {"", "Examples: tpay balance s-17", "          tpay balance platform:fees --currency USD"})
public final class BalanceCommand extends RemoteCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SELLER|ACCOUNT", description = "A seller's id, or an account such as platform:tax.")
    private String name;

    @Option(
            names = "--currency",
            paramLabel = "CODE",
            description = "Needed for an account. With a seller, it shows their payable account in this currency.")
    private @Nullable String currency;

    @Override
    public Integer call() throws InterruptedException {
        boolean isAccount = name.contains(":");
        if (currency != null) {
            output.object(remote().get(Paths.account(isAccount ? name : "seller:" + name + ":payable", currency)));
        } else if (isAccount) {
            throw CommandFailure.misuse("an account needs --currency");
        } else {
            output.list(
                    remote().get(Paths.path("/v1/sellers/{}/balances", name)).path("balances"));
        }
        return 0;
    }
}
