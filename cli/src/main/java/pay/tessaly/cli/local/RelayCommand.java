package pay.tessaly.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@link Relays} for scripts that start their own nodes. */
@Command(
        name = "relay",
        description = {
            "Pass on the traffic between local nodes, and cut one off. Node N must listen on PORT+200+N and advertise"
                    + " PORT+300+N, on 127.0.0.1.",
            "Each line of input is the number of the node to cut off from then on, or 0 for none. It ends with its input."
        })
public final class RelayCommand implements Callable<Integer> {
    @Option(names = "--first-port", required = true, paramLabel = "PORT", description = "Where the ports start.")
    private int firstPort;

    @Parameters(
            arity = "2..100",
            paramLabel = "PID_FILE",
            description = "For each node, a file with its process id. It is read at each connection.")
    private List<Path> pidFiles;

    @Override
    public Integer call() throws IOException {
        List<Supplier<Optional<Long>>> pids = pidFiles.stream()
                .<Supplier<Optional<Long>>>map(file -> () -> pidIn(file))
                .toList();
        try (Relays relays = new Relays(new Ports(firstPort, pids.size()), pids)) {
            int cutOff = 0;
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                int next = nodeNumber(line.strip());
                if (next > 0) {
                    relays.isolate(next - 1);
                }
                if (cutOff > 0) {
                    relays.reconnect(cutOff - 1);
                }
                cutOff = next;
            }
        }
        return 0;
    }

    private int nodeNumber(String line) {
        if (!line.matches("\\d{1,3}") || Integer.parseInt(line) > pidFiles.size()) {
            throw new CommandFailure("expected a number from 0 to " + pidFiles.size() + ", but found " + line);
        }
        return Integer.parseInt(line);
    }

    private static Optional<Long> pidIn(Path file) {
        try {
            return Optional.of(Long.parseLong(Files.readString(file).strip()));
        } catch (IOException | NumberFormatException notStartedYet) {
            return Optional.empty();
        }
    }
}
