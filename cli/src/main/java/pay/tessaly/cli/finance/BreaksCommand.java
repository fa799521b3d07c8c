package pay.tessaly.cli.finance;

import static pay.tessaly.cli.remote.Remote.fields;
import static pay.tessaly.client.Paths.path;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "breaks", description = "List and resolve reconciliation's breaks.")
public final class BreaksCommand extends RemoteCommand {
    static final String[] COLUMNS = {
        "id", "cause", "type", "gateway_operation", "gateway", "ledger", "seller", "status", "version"
    };

    @Command(description = "List the open breaks.")
    void list(@Option(names = "--all", description = "The resolved ones too.") boolean all)
            throws InterruptedException {
        remote().pages(
                        "/v1/reconciliation/breaks",
                        fields("status", all ? "all" : "open"),
                        page -> output.list(page.json().path("breaks"), COLUMNS));
    }

    @Command(description = "Move a break's amount out of suspense. Repeating it posts nothing more.")
    void resolve(
            @Parameters(paramLabel = "BREAK", description = "The break's id.") String id,
            @Option(
                            names = "--as",
                            required = true,
                            paramLabel = "HOW",
                            description = "write_off: the platform bears or keeps it. seller: the break's seller does.")
                    String resolution,
            @Option(
                            names = "--note",
                            required = true,
                            paramLabel = "TEXT",
                            description = "The reason, which is kept with the break.")
                    String note,
            @Option(
                            names = "--if-version",
                            paramLabel = "N",
                            description =
                                    "The version that you looked at. It is refused if the break has changed since.")
                    @Nullable
                    Long version,
            @Option(
                            names = "--direction",
                            paramLabel = "WAY",
                            description =
                                    "For an unknown row: whether its money came in to the gateway, went out, or none moved.")
                    @Nullable
                    String direction,
            @Option(names = "--currency", paramLabel = "CODE", description = "With --amount.") @Nullable
                    String currency,
            @Option(
                            names = "--amount",
                            paramLabel = "N",
                            description =
                                    "For an unknown row whose own amount can't be read, or is wrong: what moved, in minor units.")
                    @Nullable
                    Long amount)
            throws InterruptedException {
        output.object(remote().call(
                        "POST",
                        path("/v1/reconciliation/breaks/{}/resolve", id),
                        fields(
                                "resolution",
                                resolution,
                                "note",
                                note,
                                "version",
                                version,
                                "direction",
                                direction,
                                "currency",
                                currency,
                                "amount",
                                amount)));
    }
}
