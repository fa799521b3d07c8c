package pay.tessaly.cli.payments;

import static pay.tessaly.cli.remote.Output.OUT;

import java.util.concurrent.Callable;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "events",
        description = "Print events, one JSON object a line. The cursor to go on from follows on standard error.")
public final class EventsCommand extends RemoteCommand implements Callable<Integer> {
    private static final int PAGE_EVENTS = 1000;

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Where to start: a cursor, or 'now'. Default: the first event.")
    private String after = "";

    @Option(names = "--follow", description = "Keep printing new events.")
    private boolean follow;

    @Override
    public Integer call() throws InterruptedException {
        while (true) {
            after = remote().follow("/v1/events", after, PAGE_EVENTS, "events", OUT::println);
            if (!follow || OUT.checkError()) {
                System.err.println("next: " + after);
                return 0;
            }
            Thread.sleep(Remote.POLL);
        }
    }
}
