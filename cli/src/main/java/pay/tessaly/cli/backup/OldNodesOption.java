package pay.tessaly.cli.backup;

import static pay.tessaly.cli.remote.Remote.fields;

import java.util.List;
import java.util.Map;
import pay.tessaly.cli.local.CommandFailure;
import picocli.CommandLine.Option;

/** What shows that the nodes of a lost cluster can move no more money. */
final class OldNodesOption {
    private static final String OLD_KEYS = "TPAY_OLD_GATEWAY_KEYS";

    @Option(
            names = "--old-nodes-destroyed",
            description = "No old node can ever start again. Otherwise " + OLD_KEYS
                    + " must have their gateway keys, parted by spaces, and the gateways must refuse those.")
    private boolean areDestroyed;

    /** The request's field for it. Empty if neither is given. */
    Map<String, Object> ifGiven() {
        String oldKeys = System.getenv().getOrDefault(OLD_KEYS, "").strip();
        if (oldKeys.isEmpty()) {
            return fields("old_nodes", areDestroyed ? "destroyed" : null);
        }
        if (areDestroyed) {
            throw needsOne();
        }
        return fields("old_keys", List.of(oldKeys.split("\\s+", -1)));
    }

    Map<String, Object> required() {
        Map<String, Object> given = ifGiven();
        if (given.isEmpty()) {
            throw needsOne();
        }
        return given;
    }

    private static CommandFailure needsOne() {
        return CommandFailure.misuse(
                "either set " + OLD_KEYS + " to the revoked gateway keys, or give --old-nodes-destroyed");
    }
}
