package pay.tessaly.money.checkout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.part.CopiedPositions;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;

/**
 * Records the event of a release on its checkout's shard, so that all of a checkout's events are in one history and have one
 * order. It keeps nothing but those records.
 */
public record ReleaseEvents(ShardHistory history, Orchestrator shard) implements Part, Splitting {
    private static final char KEY_SIGN = '+';

    /** The only command, which may be repeated. The reply says for each release whether it has its event now. */
    public static Encodable announce(List<Funds> released) {
        return PartTag.RELEASES.address(out -> out.list(released, Funds::write));
    }

    public static List<Funds> read(Decoder command) {
        return command.list(Funds::read);
    }

    @Override
    public PartTag tag() {
        return PartTag.RELEASES;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        List<Boolean> recorded = read(command).stream().map(this::record).toList();
        return Reply.of(out -> out.list(recorded, (each, to) -> to.flag(each)));
    }

    private boolean record(Funds released) {
        if (!shard.ownership().owns(released.checkout()) || awaitsSale(released)) {
            return false;
        }
        String key = released.leg().key(KEY_SIGN);
        if (history.find(key) == null) {
            history.append(Stored.RELEASE_EVENT, key, released::writeEvent);
        }
        return true;
    }

    /** A checkout stays in memory while the ledger has yet to acknowledge an entry of it. */
    private boolean awaitsSale(Funds released) {
        return shard.isInMemory(released.checkout())
                && shard.find(released.checkout()) instanceof Checkout checkout
                && awaitsEventOfSale(checkout, released.seller());
    }

    /** The ledger has a sale before its checkout's shard hears so, and only then does the sale have an event. */
    public static boolean awaitsEventOfSale(Checkout checkout, String seller) {
        int leg = checkout.order().legOf(seller);
        return leg >= 0 && checkout.isSold(leg) && !checkout.hasEnded(leg);
    }

    @Override
    public void write(Encoder out) {}

    @Override
    public void load(Decoder section) {}

    @Override
    public Splitting splitting() {
        return this;
    }

    @Override
    public void give(HashSlice given, Encoder out) {}

    @Override
    public void take(Decoder in, FeatureLevel written, CopiedPositions positions) {}

    @Override
    public boolean childNeeds(ShardHistory.Item record, HashSlice given) {
        return record.kind() == Stored.RELEASE_EVENT
                && given.contains(LegId.inKey(record.key()).checkout());
    }
}
