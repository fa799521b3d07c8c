package pay.tessaly.cli.payments;

import static pay.tessaly.cli.remote.Output.OUT;

import java.util.Stack;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Output;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import tools.jackson.databind.JsonNode;

@Command(
        name = "events",
        description = "Print events, one JSON object a line. The cursor to go on from follows on standard error.")
public final class EventsCommand extends RemoteCommand implements Callable<Integer> {
    private static final int PAGE_EVENTS = 1000;

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            parameterConsumer = AnyText.class,
            description = "Where to start: a cursor, or 'now'. Default: the first event.")
    private volatile String after = "";

    @Option(names = "--types", paramLabel = "TYPE,TYPE", description = "Only events of these types.")
    private @Nullable String types;

    @Option(names = "--parts", paramLabel = "N", description = "How many readers share the feed.")
    private @Nullable Integer parts;

    @Option(names = "--part", paramLabel = "N", description = "Which of them this is, from 0.")
    private @Nullable Integer part;

    @Option(names = "--follow", description = "Keep printing new events.")
    private boolean follow;

    /** A cursor may begin as an option does, with {@code -h}. */
    static final class AnyText implements IParameterConsumer {
        @Override
        @SuppressWarnings("JdkObsolete") // It is picocli's own type.
        public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
            if (arguments.isEmpty()) {
                throw new ParameterException(command.commandLine(), "--after needs a cursor");
            }
            option.setValue(arguments.pop());
        }
    }

    @Override
    public Integer call() throws InterruptedException {
        if ((parts == null) != (part == null)) {
            throw CommandFailure.misuse("--parts and --part go together");
        }
        // Events carry no cursor, so it is printed however the command ends: also by a failure or a signal.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> System.err.println("next: " + after)));
        while (true) {
            JsonNode page = remote().get(
                            "/v1/events",
                            Remote.fields(
                                    "after",
                                    after,
                                    "limit",
                                    PAGE_EVENTS,
                                    "types",
                                    types,
                                    "parts",
                                    parts,
                                    "part",
                                    part));
            page.path("events").forEach(OUT::println);
            Output.requireWritten();
            after = page.path("next").asString();
            if (!page.path("more").asBoolean()) {
                if (!follow) {
                    return 0;
                }
                Thread.sleep(Remote.POLL);
            }
        }
    }
}
