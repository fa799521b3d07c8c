package pay.tessaly.api.reconcile;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.api.Exchange;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;

/** Names a break or a late fact: its shard, and its number there. */
record Numbered(Shard shard, int number) {
    private static final Pattern ID = Pattern.compile("([bf])([0-9]{1,9})-([0-9]{1,9})");

    static Optional<Numbered> parse(Exchange exchange, String letter, String id) {
        Matcher parts = ID.matcher(id);
        return parts.matches() && parts.group(1).equals(letter)
                ? ShardKinds.shards(exchange.placement()).stream()
                        .filter(shard -> shard.id() == Integer.parseInt(parts.group(2)))
                        .findFirst()
                        .map(shard -> new Numbered(shard, Integer.parseInt(parts.group(3))))
                : Optional.empty();
    }
}
