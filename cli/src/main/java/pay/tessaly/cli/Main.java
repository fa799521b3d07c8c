package pay.tessaly.cli;

import java.io.IOException;
import java.nio.file.Path;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.CpuSet;
import pay.tessaly.gateway.GatewayCommand;
import pay.tessaly.http.Trust;
import pay.tessaly.load.LoadCommand;
import pay.tessaly.load.LoadFailure;
import pay.tessaly.load.workload.InvalidWorkloadException;
import pay.tessaly.server.NodeCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point of every process. */
@Command(
        name = "tpay",
        description = "Tessaly Pay, a sharded payment backbone.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = Main.Version.class,
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            NodeCommand.class,
            InitCommand.class,
            ClusterCommand.class,
            LoadCommand.class,
            BenchCommand.class,
            GatewayCommand.class,
            CheckoutCommands.class,
            BalanceCommand.class,
            PayoutCommands.class,
            LedgerCommands.class,
            PayoutRunCommands.class,
            PayoutHoldCommands.class,
            VerifyCommand.class,
            CertsCommand.class,
            ReconcileCommand.class,
            BreaksCommand.class,
            LateFactsCommand.class,
            EventsCommand.class,
            WebhooksCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            RecoverCommand.class,
            KeysCommand.class,
            RotateWebhookSecretCommand.class,
            IntakeCommand.Pause.class,
            IntakeCommand.Resume.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        trustAuthority();
        System.exit(new CommandLine(new Main())
                .registerConverter(CpuSet.class, CpuSet::parse)
                .setExecutionExceptionHandler((failure, command, parsed) -> explain(failure, command))
                .execute(arguments));
    }

    private static void trustAuthority() {
        String file = System.getenv(Trust.VARIABLE);
        try {
            if (file != null && !file.isEmpty()) {
                Trust.add(Path.of(file));
            }
        } catch (IllegalArgumentException unreadable) {
            System.err.println("tpay: " + Trust.VARIABLE + ": " + unreadable.getMessage());
            System.exit(1);
        }
    }

    private static int explain(Exception failure, CommandLine command) throws Exception {
        String cause = switch (failure) {
            case CommandFailure _, InvalidWorkloadException _, LoadFailure _ -> failure.getMessage();
            case IOException _ -> failure.toString();
            default -> throw failure;
        };
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + cause);
        return failure instanceof CommandFailure known ? known.exitStatus() : 1;
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Tessaly Pay " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
