package pay.tessaly.api.reconcile;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.reconcile.Break;

/** Names a break or a late fact: its shard, its {@link Break#series}, and its number there. */
record Numbered(Shard shard, int series, int number) {
    private static final Pattern ID = Pattern.compile("([bf])([0-9]{1,9})-([0-9]{1,12})");

    static Optional<Numbered> parse(Exchange exchange, String letter, String id) {
        Matcher parts = ID.matcher(id);
        if (!parts.matches() || !parts.group(1).equals(letter)) {
            return Optional.empty();
        }
        long digits = Long.parseLong(parts.group(3));
        int shard = Integer.parseInt(parts.group(2));
        if (shard >= exchange.placement().splits().workingCount() && !exchange.hasCurrentSettings()) {
            throw Problem.unavailable("this node is out of touch with the cluster, and may have missed a split");
        }
        return ShardKinds.shards(exchange.placement()).stream()
                .filter(each -> each.id() == shard)
                .findFirst()
                .map(each ->
                        new Numbered(each, (int) (digits / Break.SERIES_UNIT), (int) (digits % Break.SERIES_UNIT)));
    }

    /** Gives the break that has this number, unless the id is of one that a restore has lost. */
    Break require(Break found) {
        if (found.series() != series) {
            throw Problem.notFound(
                    "there is no such break; one from before a restore comes back under another id, with its gateway_operation");
        }
        return found;
    }
}
