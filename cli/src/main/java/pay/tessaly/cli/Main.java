package pay.tessaly.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.CpuSet;
import pay.tessaly.cli.remote.NodeAccess;
import pay.tessaly.cli.remote.Output;
import pay.tessaly.http.Hosts;
import pay.tessaly.http.Proxies;
import pay.tessaly.http.Trust;
import pay.tessaly.load.LoadFailure;
import pay.tessaly.load.workload.InvalidWorkloadException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of every process. */
@Command(
        name = "tpay",
        description = "Tessaly Pay, a sharded payment backbone.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = Main.Version.class)
public final class Main {
    private static final int HELP_COLUMNS = 100;

    private Main() {}

    public static void main(String[] given) {
        String[] arguments = withHelpAsFlag(given);
        requireReadable(arguments);
        Hosts.followDnsChanges();
        useProxies();
        trustAuthority();
        CommandLine tpay = new CommandLine(new Main());
        Commands.addTo(tpay, arguments.length == 0 ? "" : arguments[0]);
        int status = tpay.setExpandAtFiles(false)
                .setUsageHelpWidth(HELP_COLUMNS)
                .setParameterExceptionHandler((misuse, _) -> explain(misuse))
                .registerConverter(long.class, Main::wholeNumber)
                .registerConverter(Long.class, Main::wholeNumber)
                .registerConverter(CpuSet.class, CpuSet::parse)
                .setExecutionExceptionHandler((failure, command, parsed) -> explain(failure, command))
                .execute(arguments);
        if (status == 0 && Output.OUT.checkError()) {
            CommandFailure lost = CommandFailure.outputLost();
            System.err.println("tpay: " + lost.getMessage());
            status = lost.exitStatus();
        }
        NodeAccess.closeAll();
        System.exit(status);
    }

    /** {@code tpay help checkout get} means {@code tpay checkout get --help}. */
    private static String[] withHelpAsFlag(String[] arguments) {
        return arguments.length > 0 && arguments[0].equals("help")
                ? Stream.concat(Arrays.stream(arguments).skip(1), Stream.of("--help"))
                        .toArray(String[]::new)
                : arguments;
    }

    /** The JVM puts this character in place of bytes that the locale can't decode, and the text is then lost. */
    private static void requireReadable(String[] arguments) {
        if (Arrays.stream(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
            System.err.println("tpay: an argument isn't text in this locale's encoding, "
                    + System.getProperty("native.encoding") + "; set LC_ALL, as to C.UTF-8");
            System.exit(CommandLine.ExitCode.USAGE);
        }
    }

    private static void useProxies() {
        try {
            Proxies.install(System.getenv());
        } catch (IllegalArgumentException wrong) {
            System.err.println("tpay: " + wrong.getMessage());
            System.exit(1);
        }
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

    /** Nearly all of these are amounts. */
    private static long wholeNumber(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            throw new CommandLine.TypeConversionException("'" + text
                    + "' is not a whole number of up to 18 digits; an amount is in minor units, such as cents");
        }
    }

    /** The cause alone, since a page of usage would push it off the screen. A bare group gets its list of commands. */
    private static int explain(ParameterException misuse) {
        CommandLine command = misuse.getCommandLine();
        String name = command.getCommandSpec().qualifiedName();
        if (!command.getSubcommands().isEmpty()
                && command.getUnmatchedArguments().isEmpty()) {
            command.usage(command.getErr());
        }
        command.getErr().println(name + ": " + misuse.getMessage());
        UnmatchedArgumentException.printSuggestions(misuse, command.getErr());
        command.getErr().println("See `" + name + " --help`.");
        return CommandLine.ExitCode.USAGE;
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
