package pay.tessaly.cli.remote;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command, or a group of them, that calls a running cluster and prints its answers. */
public abstract class RemoteCommand {
    @Mixin
    protected Output output;

    @Mixin
    private NodeAccess access;

    private @Nullable Remote remote;

    protected final Remote remote() {
        if (remote == null) {
            remote = access.connect();
        }
        return remote;
    }

    /** Prints the list called {@code name} from every page. */
    protected final void printAll(String path, String name, String... columns) throws InterruptedException {
        remote().pages(path, Map.of(), page -> output.list(page.json().path(name), columns));
    }
}
