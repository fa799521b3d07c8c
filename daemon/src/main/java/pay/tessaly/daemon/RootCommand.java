package pay.tessaly.daemon;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import pay.tessaly.http.Hosts;
import pay.tessaly.http.Proxies;
import pay.tessaly.http.Trust;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The command {@code tpay} itself: what a node and every other command do alike before they start. */
@Command(
        name = "tpay",
        description = "Tessaly Pay, a sharded payment backbone.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = RootCommand.Version.class)
public final class RootCommand {
    private static final int HELP_COLUMNS = 100;

    private RootCommand() {}

    /** Applies the environment's proxies and certificate authority. Exits if that authority or the arguments are unusable. */
    public static void prepareProcess(String[] arguments) {
        requireReadable(arguments);
        Hosts.followDnsChanges();
        Proxies.install(System.getenv());
        trustAuthority();
    }

    /** @param addCommands is called first, since picocli passes a setting only to the commands that it has by then */
    public static CommandLine parser(Consumer<CommandLine> addCommands) {
        CommandLine tpay = new CommandLine(new RootCommand());
        addCommands.accept(tpay);
        return tpay.setExpandAtFiles(false)
                .setUsageHelpWidth(HELP_COLUMNS)
                .setParameterExceptionHandler((misuse, _) -> explain(misuse))
                .registerConverter(long.class, RootCommand::wholeNumber)
                .registerConverter(Long.class, RootCommand::wholeNumber);
    }

    /** The JVM puts this character in place of bytes that the locale can't decode, and the text is then lost. */
    private static void requireReadable(String[] arguments) {
        if (Arrays.stream(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
            System.err.println("tpay: an argument isn't text in this locale's encoding, "
                    + System.getProperty("native.encoding") + "; set LC_ALL, as to C.UTF-8");
            System.exit(CommandLine.ExitCode.USAGE);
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

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Tessaly Pay " + RootCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
