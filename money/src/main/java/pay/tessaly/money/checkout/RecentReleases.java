package pay.tessaly.money.checkout;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.pending.Funds;

/**
 * Which of one ledger shard's releases have their events: all before a time that the ledger has named, and the later ones that are
 * listed here. It goes by time because a ledger that has lost data would use its positions again.
 */
final class RecentReleases implements Encodable {
    /** The legs of one moment. They are bytes, since a sale has thousands here whenever the collector pauses. */
    private static final class Legs {
        final Encoder forms = new Encoder();
        /** Where each starts, under its hash or the next free number. */
        final Int2IntOpenHashMap starts = new Int2IntOpenHashMap();

        boolean add(LegId leg) {
            int from = forms.size();
            leg.write(forms);
            Text form = new Text(forms.array(), from, forms.size() - from);
            int hash = (int) ByteHash.of(form, 0);
            for (; starts.containsKey(hash); hash++) {
                if (LegId.read(new Decoder(forms.array(), starts.get(hash), from))
                        .equals(leg)) {
                    forms.cutTo(from);
                    return false;
                }
            }
            starts.put(hash, from);
            return true;
        }
    }

    private final NavigableMap<Long, Legs> byTime = new TreeMap<>();
    private long toldBeforeMs;

    /** Returns whether it is new. */
    boolean add(Funds released) {
        return released.releasedAtMs() >= toldBeforeMs
                && byTime.computeIfAbsent(released.releasedAtMs(), _ -> new Legs())
                        .add(released.leg());
    }

    void forgetBefore(long timeMs) {
        toldBeforeMs = Math.max(toldBeforeMs, timeMs);
        byTime.headMap(toldBeforeMs).clear();
    }

    @Override
    public void write(Encoder out) {
        out.number(toldBeforeMs).number(byTime.size());
        byTime.forEach(
                (timeMs, legs) -> out.number(timeMs).number(legs.starts.size()).raw(legs.forms));
    }

    void load(Decoder in) {
        toldBeforeMs = in.number();
        for (int left = in.count(); left > 0; left--) {
            Legs legs = new Legs();
            byTime.put(in.number(), legs);
            in.list(LegId::read).forEach(legs::add);
        }
    }
}
