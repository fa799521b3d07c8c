package pay.tessaly.money.checkout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.money.part.CopiedPositions;
import pay.tessaly.money.part.Sections;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.Stored;

/** Both sides of a split, for what an {@link Orchestrator} holds. */
public final class Handover implements Splitting {
    private final Orchestrator shard;
    private final int ownStream;
    private long parkedHoldsTaken;

    Handover(Orchestrator shard, int ownStream) {
        this.shard = shard;
        this.ownStream = ownStream;
    }

    @Override
    public boolean inherit(int kind, String key, Decoder value) {
        boolean isCheckout = kind == Stored.CHECKOUT || Stored.isParked(kind);
        if (isCheckout) {
            boolean mayBeParked = !shard.level().atLeast(FeatureLevel.V0_7)
                    || Stored.isParked(kind)
                    || ParkedTimes.lastDueMs(Checkout.read(key, value.fork())) != ParkedTimes.NEVER_PARKED;
            shard.checkouts().inherit(kind, key, value, mayBeParked);
        }
        return isCheckout;
    }

    /** The parent keeps the outbox, which both shards relay. */
    @Override
    public void give(HashSlice given, Encoder out) {
        shard.restoration().write(out);
        shard.checkouts().handOver(given::contains, out);
        shard.refunds().handOver(key -> given.contains(Stored.idIn(key)), out);
        List<String> watched =
                shard.watchedHolds().stream().filter(given::contains).toList();
        watched.forEach(shard.watchedHolds()::remove);
        out.list(watched, (id, to) -> to.text(id));
        shard.outbox().write(out.number(ownStream));
        out.number(shard.firstLevelEnd());
        if (shard.level().atLeast(Sections.TAGGED_SINCE)) {
            shard.spoiledKeys().write(given::contains, out);
        }
        shard.heldEvents().handOver(given::contains, out);
    }

    @Override
    public void take(Decoder in, FeatureLevel written, CopiedPositions positions) {
        shard.restoration().load(in);
        parkedHoldsTaken = shard.checkouts().takeOver(in);
        shard.refunds().takeOver(in);
        shard.watchedHolds().addAll(in.list(Decoder::text));
        shard.outbox().share(in.count(), in);
        shard.endFirstLevelAt(positions.firstFrom(in.number()));
        if (written.atLeast(Sections.TAGGED_SINCE)) {
            shard.spoiledKeys().load(in);
        }
        if (written.atLeast(FeatureLevel.V0_6)) {
            shard.heldEvents().load(in);
        }
    }

    /** Within the command that takes over: how many of the parent's parked holds are now the child's. */
    public long parkedHoldsTaken() {
        return parkedHoldsTaken;
    }
}
