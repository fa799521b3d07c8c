package pay.tessaly.api.reconcile;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;

/** Names a break or a late fact: its shard, and its number there. */
record Numbered(Shard shard, int number) {
    private static final Pattern ID = Pattern.compile("([bf])([0-9]{1,9})-([0-9]{1,9})");

    static Optional<Numbered> parse(Exchange exchange, String letter, String id) {
        Matcher parts = ID.matcher(id);
        if (!parts.matches() || !parts.group(1).equals(letter)) {
            return Optional.empty();
        }
        int shard = Integer.parseInt(parts.group(2));
        if (shard >= exchange.placement().splits().workingCount() && !exchange.hasCurrentSettings()) {
            throw Problem.unavailable("this node is out of touch with the cluster, and may have missed a split");
        }
        return ShardKinds.shards(exchange.placement()).stream()
                .filter(each -> each.id() == shard)
                .findFirst()
                .map(each -> new Numbered(each, Integer.parseInt(parts.group(3))));
    }
}
