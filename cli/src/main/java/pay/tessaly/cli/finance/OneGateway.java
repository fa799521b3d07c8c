package pay.tessaly.cli.finance;

import static pay.tessaly.cli.remote.Remote.fields;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.HashRange;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.settlement.ClearingPosting;
import pay.tessaly.cli.settlement.FileCheck;
import tools.jackson.databind.JsonNode;

/** Picks one gateway's entries, breaks and late facts, or all of them. What names no gateway may be any one's, unless its late fact does. */
final class OneGateway {
    private final String name;

    /** A break's entries go by their break, which is read first. */
    private final Set<String> othersBreaks = new HashSet<>();

    /** How many of its fees and bank transfers with these terms have yet to meet their entries. Null with one gateway. */
    private @Nullable Long2IntOpenHashMap standalone;

    /** The ids of the fees and bank transfers that release 0.3 booked, which may be any gateway's. */
    private final Set<String> unplaced = new HashSet<>();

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
        var own = new OneGateway(names.get(place));
        if (names.size() > 1) {
            own.readStandaloneFacts(remote);
        }
        return own;
    }

    private void readStandaloneFacts(Remote remote) throws InterruptedException {
        var counts = new Long2IntOpenHashMap();
        remote.pages(
                "/v1/late-facts",
                fields(),
                page -> page.json()
                        .path("late_facts")
                        .valueStream()
                        .filter(fact -> ClearingPosting.isStandalone(fact) && has(fact))
                        .forEach(fact -> {
                            counts.addTo(termsOf(fact, fact.path("amount").asLong()), 1);
                            if (!fact.has("gateway")) {
                                unplaced.add(fact.path("gateway_operation").asString());
                            }
                        }));
        standalone = counts;
    }

    /** A file that lacks such a row may be true or false, so there is no verdict. */
    void requireAllPlaced(List<FileCheck.Difference> differences) {
        for (FileCheck.Difference each : differences) {
            if (unplaced.contains(each.operation())) {
                throw new CommandFailure(
                        ("release 0.3 booked %s without its gateway, so nothing tells whether the file of %s should"
                                        + " have it; give all gateways' files of this period together, without --gateway")
                                .formatted(each.operation(), name));
            }
        }
    }

    private static long termsOf(JsonNode item, long amount) {
        return HashRange.hash(item.path("gateway_operation").asString("")
                + ' '
                + item.path("currency").asString()
                + Math.abs(amount));
    }

    /** Such an entry from before 0.5 names no gateway. */
    private boolean lacksOwnFact(JsonNode entry) {
        JsonNode posting = entry.at("/postings/0");
        return standalone != null
                && !posting.isMissingNode()
                && ClearingPosting.isStandalone(entry)
                && standalone.addTo(
                                termsOf(
                                        entry,
                                        posting.path("debit").asLong()
                                                + posting.path("credit").asLong()),
                                -1)
                        <= 0;
    }

    boolean includes(String gateway) {
        return name.isEmpty() || name.equals(gateway);
    }

    boolean has(JsonNode item) {
        if (name.isEmpty()) {
            return true;
        }
        JsonNode named = item.path(item.has("gateway_name") ? "gateway_name" : "gateway");
        boolean isOwn = named.isString() ? named.asString().equals(name) : !lacksOwnFact(item);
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
