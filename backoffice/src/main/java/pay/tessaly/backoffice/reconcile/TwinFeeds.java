package pay.tessaly.backoffice.reconcile;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.OperationRef;

/**
 * An account that has two names shows each row in both feeds, and only one of them may count.
 *
 * @param names see {@link pay.tessaly.engine.gateway.AccountReader#namesOf}
 */
record TwinFeeds(IntFunction<List<Integer>> names, MatchKeys keys, List<FeedCursor> cursors) {
    /** Whether another feed, which can be read, answers for this row: that of its payment's gateway, or else the account's first. */
    boolean isEcho(Settlements.Row row, @Nullable OperationRef ref) {
        int place = keys.gatewayOf(row);
        List<Integer> all = names.apply(place);
        if (all.size() == 1) {
            return false;
        }
        int own = ref == null ? -1 : keys.books().gatewayOf(ref).place(ref.owner(), keys.founded());
        int judge = all.contains(own) ? own : all.getFirst();
        return judge != place
                && judge < cursors.size()
                && cursors.get(judge).problem.isEmpty();
    }

    boolean isBookedUnderOtherName(Settlements.Row row, ShardHistory history) {
        int place = keys.gatewayOf(row);
        return row.type().isStandalone()
                && names.apply(place).stream()
                        .anyMatch(other -> other != place
                                && LateFact.find(
                                                history,
                                                row.movement(),
                                                other,
                                                keys.books().level())
                                        != null);
    }

    /** Whether this name books the account's fees and bank transfers. */
    boolean isFirst(int place) {
        return names.apply(place).getFirst() == place;
    }
}
