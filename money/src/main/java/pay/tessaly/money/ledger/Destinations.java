package pay.tessaly.money.ledger;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * The {@link Destination}s of one shard's sellers. They are kept in the history, so they take no memory.
 *
 * @param hasOpenPayout tests a seller
 */
public record Destinations(ShardHistory history, Predicate<String> hasOpenPayout) {
    public @Nullable Destination find(String seller) {
        ShardHistory.Item item = history.find(keyOf(seller));
        return item == null ? null : Destination.read(item.value());
    }

    /** Empty if the seller has none. */
    String accountOf(String seller) {
        Destination found = find(seller);
        return found == null ? "" : found.account();
    }

    /** A change names the version that it replaces, or a copy that arrives late would send the seller's money to an old account. */
    Reply set(LedgerCommand.SetDestination asked, long nowMs, Effects effects) {
        Destination known = find(asked.seller());
        if (known != null && known.account().equals(asked.account())) {
            return Reply.of(known);
        }
        if (asked.ifVersion() != (known == null ? 0 : known.version())) {
            return Verdict.DESTINATION_CHANGED;
        }
        if (hasOpenPayout.test(asked.seller())) {
            return Verdict.PAYOUT_OPEN;
        }
        var next = new Destination(asked.account(), asked.ifVersion() + 1, asked.keyName(), nowMs);
        history.append(Stored.DESTINATION, keyOf(asked.seller()), next);
        effects.accepted(Act.of("destination.set", asked.account()).about("", asked.seller()));
        return Reply.of(next);
    }

    private static String keyOf(String seller) {
        return "^destination:" + seller;
    }
}
