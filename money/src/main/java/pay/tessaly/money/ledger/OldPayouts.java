package pay.tessaly.money.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/** Indexes the payouts and returns from before V0_5, in one pass over the history. Its place is kept there too. Since V0_6. */
public record OldPayouts(ShardHistory history, Ledger ledger, Returns returns) {
    /** @param payout like {@code operation}, it is the gateway's id */
    public record Return(String operation, String seller, String payout) {}

    public interface Returns {
        /** Null for any late fact but a return from before V0_5, which doesn't name its payout. */
        @Nullable
        Return read(Decoder lateFact);
    }

    private static final String PLACE = "!old-payouts";

    /** Most are entries, and passing these takes a millisecond or two. */
    private static final int MAX_STEP_RECORDS = 20_000;

    private static final int MAX_STEP_PAYOUTS = 200;

    private static final long OVER = 0;

    /** From V0_7 this reads nothing, since the history's start may have left the disk. */
    public boolean areIndexed() {
        return ledger.level().atLeast(FeatureLevel.V0_7)
                ? ledger.journal().quarterHours().countsAll() || ledger.hasIndexedOldPayouts
                : isOver();
    }

    /** Without a place, it tries the first step. That ends at once in a ledger that began with 0.5 or later. */
    private boolean isOver() {
        ShardHistory.Item place = history.find(PLACE);
        List<Runnable> found = new ArrayList<>();
        return place == null
                ? scan(0, found) == OVER && found.isEmpty()
                : place.value().number() == OVER;
    }

    void step() {
        if (areIndexed()) {
            return;
        }
        if (!isOver()) {
            ShardHistory.Item place = history.find(PLACE);
            List<Runnable> found = new ArrayList<>();
            long next = scan(place == null ? 0 : place.value().number(), found);
            found.forEach(Runnable::run);
            history.append(Stored.LATE_FACT_INDEX, PLACE, out -> out.number(next));
        }
        ledger.hasIndexedOldPayouts = ledger.level().atLeast(FeatureLevel.V0_7) && isOver();
    }

    /** Returns where to go on. */
    private long scan(long from, List<Runnable> found) {
        long[] next = {OVER};
        int[] left = {MAX_STEP_RECORDS};
        var _ = history.scan(from, item -> {
            // No release before 0.5 kept quarter hours.
            if (item.kind() == Stored.QUARTER_HOUR) {
                return false;
            }
            if (left[0]-- == 0 || found.size() == MAX_STEP_PAYOUTS) {
                next[0] = item.position();
                return false;
            }
            if (item.kind() == Stored.PAYOUT) {
                Payout payout = Payout.read(item.key(), item.value());
                found.add(() -> index(payout.step().operation(), payout.key()));
            } else if (item.kind() == Stored.LATE_FACT) {
                Return fact = returns.read(item.value());
                if (fact != null) {
                    found.add(() -> index(fact));
                }
            }
            return true;
        });
        return next[0];
    }

    private void index(Return fact) {
        keysWith(fact.payout).stream()
                .filter(key -> Saga.ownerOf(key).equals(fact.seller))
                .findFirst()
                .ifPresent(key -> index(fact.operation, key));
    }

    private void index(String operation, String key) {
        if (!keysWith(operation).contains(key)) {
            ledger.index(operation, key);
        }
    }

    private List<String> keysWith(String operation) {
        List<String> keys = new ArrayList<>();
        ledger.payoutsWith(operation).forEach(link -> keys.add(link.text()));
        return keys;
    }
}
