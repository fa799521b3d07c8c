package pay.tessaly.money.checkout;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.pending.Funds;

/**
 * Which of one ledger shard's releases have their events: all before a time that the ledger has named, and the later ones that are
 * listed here. It goes by time because a ledger that has lost data would use its positions again.
 */
final class RecentReleases implements Encodable {
    private final NavigableMap<Long, Set<LegId>> byTime = new TreeMap<>();
    private long toldBeforeMs;

    /** Returns whether it is new. */
    boolean add(Funds released) {
        return released.releasedAtMs() >= toldBeforeMs
                && byTime.computeIfAbsent(released.releasedAtMs(), _ -> new LinkedHashSet<>())
                        .add(released.leg());
    }

    void forgetBefore(long timeMs) {
        toldBeforeMs = Math.max(toldBeforeMs, timeMs);
        byTime.headMap(toldBeforeMs).clear();
    }

    @Override
    public void write(Encoder out) {
        out.number(toldBeforeMs).number(byTime.size());
        for (Map.Entry<Long, Set<LegId>> each : byTime.entrySet()) {
            out.number(each.getKey()).list(each.getValue(), LegId::write);
        }
    }

    void load(Decoder in) {
        toldBeforeMs = in.number();
        for (int left = in.count(); left > 0; left--) {
            byTime.put(in.number(), new LinkedHashSet<>(in.list(LegId::read)));
        }
    }
}
