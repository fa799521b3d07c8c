package pay.tessaly.cli.remote;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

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
        printAll(path, Map.of(), name, columns);
    }

    /** A page may be empty while there is more, so only a list that is empty throughout says so. */
    protected final void printAll(String path, Map<String, Object> parameters, String name, String... columns)
            throws InterruptedException {
        boolean[] printed = {false};
        remote().pages(path, parameters, page -> {
            JsonNode json = page.json();
            if (!json.path(name).isEmpty() || !(printed[0] || json.path("more").asBoolean())) {
                output.list(json.path(name), columns);
                printed[0] = true;
            }
        });
    }
}
