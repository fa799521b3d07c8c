package pay.tessaly.cli;

import java.net.URI;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Secrets;
import picocli.CommandLine.Option;

/** How an operator's command reaches a running node. */
final class NodeAccess {
    @Option(names = "--url", required = true, paramLabel = "URL", description = "Any node's client address.")
    private URI url;

    AdminClient client() {
        String key = System.getenv(Secrets.ADMIN_KEY_VARIABLE);
        if (key == null || key.isBlank()) {
            throw new CommandFailure("set " + Secrets.ADMIN_KEY_VARIABLE + " to the key that the nodes were given");
        }
        return new AdminClient(url, key);
    }
}
