package pay.tessaly.cli;

import java.util.List;
import pay.tessaly.cli.adapter.CheckGatewayCommand;
import pay.tessaly.cli.backup.BackupCommand;
import pay.tessaly.cli.backup.OpenPayoutsCommand;
import pay.tessaly.cli.backup.PromoteCommand;
import pay.tessaly.cli.backup.RecoverCommand;
import pay.tessaly.cli.backup.RestoreCommand;
import pay.tessaly.cli.bench.AgeCommand;
import pay.tessaly.cli.bench.BenchCommand;
import pay.tessaly.cli.bench.DemoCommand;
import pay.tessaly.cli.finance.ApprovalsCommand;
import pay.tessaly.cli.finance.AuditCommand;
import pay.tessaly.cli.finance.BreaksCommand;
import pay.tessaly.cli.finance.DestinationCommands;
import pay.tessaly.cli.finance.LateFactsCommand;
import pay.tessaly.cli.finance.LedgerCommands;
import pay.tessaly.cli.finance.PayoutHoldCommands;
import pay.tessaly.cli.finance.PayoutRunCommands;
import pay.tessaly.cli.finance.ReconcileCommand;
import pay.tessaly.cli.finance.SellerCommands;
import pay.tessaly.cli.finance.VerifyCommand;
import pay.tessaly.cli.local.RelayCommand;
import pay.tessaly.cli.operate.ArchiveCommand;
import pay.tessaly.cli.operate.CertsCommand;
import pay.tessaly.cli.operate.ClusterCommand;
import pay.tessaly.cli.operate.GatewaysCommand;
import pay.tessaly.cli.operate.InitCommand;
import pay.tessaly.cli.operate.IntakeCommand;
import pay.tessaly.cli.operate.KeysCommand;
import pay.tessaly.cli.operate.RotateWebhookSecretCommand;
import pay.tessaly.cli.operate.StuckCommands;
import pay.tessaly.cli.payments.BalanceCommand;
import pay.tessaly.cli.payments.CheckoutCommands;
import pay.tessaly.cli.payments.EventsCommand;
import pay.tessaly.cli.payments.FundsCommands;
import pay.tessaly.cli.payments.PayoutCommands;
import pay.tessaly.cli.payments.WebhooksCommand;
import pay.tessaly.cli.sandbox.SandboxCommands;
import pay.tessaly.cli.stripe.CheckStripeCommand;
import pay.tessaly.daemon.rehearsal.RehearsingNodeCommand;
import pay.tessaly.daemon.rehearsal.TrainCommand;
import pay.tessaly.gatewaysimulator.GatewayCommand;
import pay.tessaly.load.LoadCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.UsageMessageSpec;

/** Every command, in the groups that {@code --help} shows. */
final class Commands {
    private record Group(String title, Class<?>... commands) {}

    private static final List<Group> GROUPS = List.of(
            new Group("Try it", DemoCommand.class, UpCommand.class, SandboxCommands.class),
            new Group(
                    "Payments",
                    CheckoutCommands.class,
                    BalanceCommand.class,
                    FundsCommands.class,
                    PayoutCommands.class,
                    EventsCommand.class,
                    WebhooksCommand.class),
            new Group(
                    "Finance",
                    LedgerCommands.class,
                    PayoutRunCommands.class,
                    PayoutHoldCommands.class,
                    SellerCommands.class,
                    ApprovalsCommand.class,
                    DestinationCommands.class,
                    ReconcileCommand.class,
                    BreaksCommand.class,
                    LateFactsCommand.class,
                    AuditCommand.class,
                    VerifyCommand.class),
            new Group(
                    "Run a cluster",
                    RehearsingNodeCommand.class,
                    TrainCommand.class,
                    InitCommand.class,
                    ClusterCommand.class,
                    ArchiveCommand.class,
                    CertsCommand.class,
                    KeysCommand.class,
                    GatewaysCommand.class,
                    RotateWebhookSecretCommand.class,
                    CheckGatewayCommand.class,
                    CheckStripeCommand.class,
                    StuckCommands.class,
                    IntakeCommand.Pause.class,
                    IntakeCommand.Resume.class,
                    BackupCommand.class,
                    RestoreCommand.class,
                    PromoteCommand.class,
                    RecoverCommand.class,
                    OpenPayoutsCommand.class),
            new Group(
                    "Measure",
                    BenchCommand.class,
                    LoadCommand.class,
                    AgeCommand.class,
                    GatewayCommand.class,
                    RelayCommand.class));

    private Commands() {}

    /** Adds only the command with this name, if there is one, since reading all their flags would slow every start. */
    static void addTo(CommandLine tpay, String name) {
        List<Class<?>> all = all();
        List<Class<?>> named =
                all.stream().filter(command -> nameOf(command).equals(name)).toList();
        (named.isEmpty() ? all : named).forEach(tpay::addSubcommand);
        tpay.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING, _ -> "");
        tpay.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, Commands::list);
    }

    static List<Class<?>> all() {
        return GROUPS.stream()
                .<Class<?>>flatMap(group -> List.of(group.commands).stream())
                .toList();
    }

    static String nameOf(Class<?> command) {
        return command.getAnnotation(Command.class).name();
    }

    /** Each command with the first sentence of its description. */
    private static String list(Help help) {
        StringBuilder text = new StringBuilder();
        for (Group group : GROUPS) {
            text.append("%n%s:%n".formatted(group.title));
            for (Class<?> command : group.commands) {
                String description = command.getAnnotation(Command.class).description()[0];
                text.append(
                        "  %-22s %s%n".formatted(nameOf(command), description.split("(?<=\\.) ", 2)[0]));
            }
        }
        return text.append("%nRun `tpay COMMAND --help` for more.%n".formatted())
                .toString();
    }
}
