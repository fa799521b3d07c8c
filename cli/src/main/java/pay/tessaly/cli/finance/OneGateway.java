package pay.tessaly.cli.finance;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Remote;
import tools.jackson.databind.JsonNode;

/** Picks one gateway's entries, breaks and late facts, or all of them. What names no gateway may be any one's. */
final class OneGateway {
    private final String name;

    /** A break's entries go by their break, which is read first. */
    private final Set<String> othersBreaks = new HashSet<>();

    private OneGateway(String name) {
        this.name = name;
    }

    /** @param given a name or a number, or null for all */
    static OneGateway named(@Nullable String given, Remote remote) throws InterruptedException {
        if (given == null) {
            return new OneGateway("");
        }
        List<String> names = remote.get("/v1/reconciliation")
                .path("feeds")
                .valueStream()
                .map(feed -> feed.path("gateway").asString())
                .toList();
        int place = names.contains(given) || !given.matches("[0-9]{1,4}")
                ? names.indexOf(given)
                : Integer.parseInt(given) - 1;
        if (place < 0 || place >= names.size()) {
            throw new CommandFailure("no gateway is called " + given + "; the cluster has " + String.join(", ", names));
        }
        return new OneGateway(names.get(place));
    }

    boolean has(JsonNode item) {
        if (name.isEmpty()) {
            return true;
        }
        JsonNode named = item.path(item.has("gateway_name") ? "gateway_name" : "gateway");
        boolean isOwn = !named.isString() || named.asString().equals(name);
        if (!isOwn && item.has("gateway_name")) {
            othersBreaks.add(item.path("id").asString());
        }
        return isOwn && !othersBreaks.contains(item.path("break").asString(""));
    }

    Consumer<JsonNode> only(Consumer<JsonNode> action) {
        return item -> {
            if (has(item)) {
                action.accept(item);
            }
        };
    }
}
