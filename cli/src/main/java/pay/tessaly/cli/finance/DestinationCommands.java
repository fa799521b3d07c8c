package pay.tessaly.cli.finance;

import static pay.tessaly.cli.remote.Remote.fields;
import static pay.tessaly.client.Paths.path;

import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "destination", description = "Say to which account at the provider a seller's payouts go.")
public final class DestinationCommands extends RemoteCommand {
    private static final String PATH = "/v1/sellers/{}/destination";

    @Command(description = "Set a seller's destination. It can't change while a payout is pending.")
    void set(
            @Parameters(paramLabel = "SELLER", description = "The seller's id.") String seller,
            @Parameters(paramLabel = "ACCOUNT", description = "The provider's id of their account.") String account,
            @Option(
                            names = "--if-version",
                            paramLabel = "N",
                            description = "The version that this replaces. The first needs none.")
                    long ifVersion)
            throws InterruptedException {
        output.object(remote().put(path(PATH, seller), fields("account", account, "if_version", ifVersion)));
    }

    @Command(description = "Show a seller's destination.")
    void show(@Parameters(paramLabel = "SELLER", description = "The seller's id.") String seller)
            throws InterruptedException {
        output.object(remote().get(path(PATH, seller)));
    }
}
