package pay.tessaly.money.legacy;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.Stored;

/**
 * Finds the {@link Correction}s of a checkout shard. The upgrade from release 0.2 sees only a leg's last totals, and release
 * 0.3 could give a chargeback the wrong break. The history has the rest, so this reads it in small steps: once for the legs
 * that were charged back, and once more for their totals.
 */
public final class ConversionCheck {
    private final ShardHistory history;
    private final Orchestrator shard;
    private final Map<String, ConvertedLeg> legs = new LinkedHashMap<>();
    private final Map<String, Break> breakByChargeback = new HashMap<>();

    /** By number, what each leg's break has added to the clearing account, as far as the history is read. */
    private final Map<Integer, Map<String, Long>> breakAmounts = new HashMap<>();

    private ConvertedLeg.@Nullable ChangedBreak justChanged;
    private boolean knowsLegs;
    private int settledLegs;
    private long position;

    public ConversionCheck(ShardHistory history, Orchestrator shard) {
        this.history = history;
        this.shard = shard;
    }

    /** Reads up to this many records. Returns whether it has read all that it needs. */
    public boolean read(int records) {
        int[] left = {records};
        history.scan(position, item -> {
            if (isAtEndOfPass(item.position())) {
                return false;
            }
            if (knowsLegs) {
                follow(item);
                justChanged = item.kind() == Stored.BREAK ? followBreak(Break.read(item.value())) : null;
            } else {
                find(item);
            }
            position = item.next();
            return --left[0] > 0;
        });
        if (left[0] == 0) {
            return false;
        }
        if (knowsLegs) {
            return true;
        }
        knowsLegs = true;
        position = 0;
        return legs.isEmpty();
    }

    private boolean isAtEndOfPass(long at) {
        return knowsLegs ? settledLegs == legs.size() : at >= shard.firstLevelEnd();
    }

    private void find(ShardHistory.Item item) {
        if (item.kind() == Stored.LATE_FACT) {
            Booked fact = LateFact.read(item.value()).booked();
            if (shard.ownership().owns(fact.checkout())) {
                ConvertedLeg leg = legOf(fact);
                legs.putIfAbsent(leg.key(), leg);
            }
        } else if (item.kind() == Stored.BREAK) {
            Break found = Break.read(item.value());
            if (found.difference().cause() == Difference.Cause.OVER_REFUNDED) {
                breakByChargeback.putIfAbsent(found.difference().either().id(), found);
            }
        }
    }

    private static ConvertedLeg legOf(Booked fact) {
        return new ConvertedLeg(fact.checkout(), fact.seller(), fact.movement().currency());
    }

    private ConvertedLeg.@Nullable ChangedBreak followBreak(Break now) {
        Map<String, Long> before = now.difference().isOfLeg()
                ? breakAmounts.put(now.number(), now.difference().amounts())
                : null;
        return before == null ? null : new ConvertedLeg.ChangedBreak(now.number(), before);
    }

    private void follow(ShardHistory.Item item) {
        if (item.kind() == Stored.REFUNDABLE) {
            ConvertedLeg leg = legs.get(item.key());
            if (leg != null && !leg.isSettled()) {
                leg.addTotals(item.value(), justChanged);
                settledLegs += leg.isSettled() ? 1 : 0;
            }
        } else if (item.kind() == Stored.LATE_FACT && item.position() < shard.firstLevelEnd()) {
            Booked fact = LateFact.read(item.value()).booked();
            ConvertedLeg leg = legs.get(legOf(fact).key());
            Break own = breakByChargeback.get(fact.movement().id());
            if (leg != null) {
                leg.addChargeback(
                        fact.movement().amount(),
                        own == null ? 0 : own.difference().either().amount(),
                        own == null ? 0 : own.number());
            }
        }
    }

    /** Once it has {@link #read} all. */
    public List<Correction> corrections() {
        return legs.values().stream()
                .filter(ConvertedLeg::isComplete)
                .map(ConvertedLeg::correction)
                .filter(Objects::nonNull)
                .toList();
    }
}
