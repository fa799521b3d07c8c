package pay.tessaly.cli;

import java.time.Duration;
import java.util.concurrent.Callable;
import pay.tessaly.cli.local.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "events",
        description =
                "Print events, one JSON object a line, and then on standard error the cursor to go on from. Needs a key in TPAY_ADMIN_KEY.")
final class EventsCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(500);

    @Mixin
    private NodeAccess access;

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Where to start: a cursor, or 'now'. Default: the first event.")
    private String after = "";

    @Option(names = "--follow", description = "Keep printing new events.")
    private boolean follow;

    @Override
    public Integer call() throws InterruptedException {
        AdminClient node = access.client();
        try {
            do {
                after = Pages.forEach(node, "/v1/events?limit=1000", after, "events", System.out::println);
                if (follow) {
                    Thread.sleep(POLL);
                }
            } while (follow && !System.out.checkError());
        } finally {
            System.err.println("next: " + after);
        }
        return 0;
    }
}
