package pay.tessaly.money.checkout;

import java.util.List;
import java.util.function.LongUnaryOperator;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashSlice;
import pay.tessaly.money.saga.Stored;

/** Both sides of a split, for what an {@link Orchestrator} holds. */
public record Handover(Orchestrator shard) {
    /** In the child: takes a copy of one of the parent's records. Returns false if it is nothing to the sagas. */
    public boolean inherit(int kind, String key, Decoder value) {
        boolean isCheckout = kind == Stored.CHECKOUT || kind == Stored.PARKED;
        if (isCheckout) {
            shard.checkouts().inherit(kind, key, value);
        }
        return isCheckout;
    }

    /** In the parent: gives up all that it has in memory of these ids. It keeps the outbox, which both shards relay. */
    public void give(HashSlice given, int ownStream, Encoder out) {
        shard.restoration().write(out);
        shard.checkouts().handOver(given::contains, out);
        shard.refunds().handOver(key -> given.contains(Stored.idIn(key)), out);
        List<String> watched =
                shard.watchedHolds().stream().filter(given::contains).toList();
        watched.forEach(shard.watchedHolds()::remove);
        out.list(watched, (id, to) -> to.text(id));
        shard.outbox().write(out.number(ownStream));
        out.number(shard.firstLevelEnd());
    }

    /** In the child, once it has all the records. Returns how many of the parent's parked holds are now its own.
     *
     * @param copiesFrom gives where the copies of the records from one of the parent's positions on begin
     */
    public long take(Decoder in, LongUnaryOperator copiesFrom) {
        shard.restoration().load(in);
        long parked = shard.checkouts().takeOver(in);
        shard.refunds().takeOver(in);
        shard.watchedHolds().addAll(in.list(Decoder::text));
        shard.outbox().share(in.count(), in);
        shard.endFirstLevelAt(copiesFrom.applyAsLong(in.number()));
        return parked;
    }
}
