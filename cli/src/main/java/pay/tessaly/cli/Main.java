package pay.tessaly.cli;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.Stream;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.CpuSet;
import pay.tessaly.cli.remote.NodeAccess;
import pay.tessaly.cli.remote.Output;
import pay.tessaly.daemon.RootCommand;
import pay.tessaly.load.LoadFailure;
import pay.tessaly.load.workload.InvalidWorkloadException;
import picocli.CommandLine;

/** The entry point of every process but a node's, which is {@link pay.tessaly.daemon.NodeMain}. */
public final class Main {
    private Main() {}

    public static void main(String[] given) {
        String[] arguments = withHelpAsFlag(given);
        RootCommand.prepareProcess(arguments);
        int status = RootCommand.parser(tpay -> Commands.addTo(tpay, arguments.length == 0 ? "" : arguments[0]))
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

    private static int explain(Exception failure, CommandLine command) throws Exception {
        String cause = switch (failure) {
            case CommandFailure _, InvalidWorkloadException _, LoadFailure _ -> failure.getMessage();
            case IOException _ -> failure.toString();
            default -> throw failure;
        };
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + cause);
        return failure instanceof CommandFailure known ? known.exitStatus() : 1;
    }
}
