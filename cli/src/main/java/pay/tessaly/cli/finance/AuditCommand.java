package pay.tessaly.cli.finance;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "List who did what, oldest first.")
public final class AuditCommand extends RemoteCommand implements Callable<Integer> {
    @Option(names = "--from", paramLabel = "DATE", description = "The first UTC day, or a time.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "DATE", description = "The last UTC day, or a time to stop before.")
    private @Nullable String to;

    @Option(names = "--key", paramLabel = "NAME", description = "Only what the key of this name did.")
    private @Nullable String key;

    @Option(names = "--actor", paramLabel = "TEXT", description = "Only what was done for this person.")
    private @Nullable String actor;

    @Override
    public Integer call() throws InterruptedException {
        printAll(
                "/v1/audit",
                Remote.fields("from", from, "to", to, "key", key, "actor", actor),
                "events",
                "timestamp",
                "type",
                "key",
                "actor",
                "subject",
                "checkout",
                "seller",
                "currency",
                "amount");
        return 0;
    }
}
