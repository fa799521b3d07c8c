package pay.tessaly.node.restore;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.restore.Replay;
import pay.tessaly.cluster.restore.RestoreException;
import pay.tessaly.cluster.restore.ShardReplay;
import pay.tessaly.engine.backup.CutOrder;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.split.SplitState;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Outbox;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.saga.Ownership;

/**
 * The replayed shards, taken together. Nothing leaves a shard before it is stored, so at every moment an archive has, for each
 * checkout shard and ledger shard, <em>dropped &le; posted &le; made</em>: the ledger has every entry that the outbox has
 * dropped, and none that it has yet to make. If that fails, an object is missing, and the ledger would hide it.
 */
final class Cut {
    private static final int MAX_POST_ENTRIES = 2000;

    private final Placement placement;
    private final Replay<OfflineShard> replay;
    private final List<ShardReplay<OfflineShard>> ledgers;
    private final List<ShardReplay<OfflineShard>> checkouts;
    private final long nowMs;

    /** @param nowMs the date of what it posts. That is by the cluster's clocks, since nothing vouches for this machine's */
    Cut(Placement placement, Replay<OfflineShard> replay, long nowMs) {
        this.placement = placement;
        this.replay = replay;
        this.nowMs = nowMs;
        ledgers = replaysOf(ShardKinds.LEDGER);
        checkouts = replaysOf(ShardKinds.CHECKOUT);
    }

    private List<ShardReplay<OfflineShard>> replaysOf(String kind) {
        return placement.shards(kind).stream().map(Shard::id).map(replay::shard).toList();
    }

    /**
     * A running cluster's archive can't be read at one moment. So the shards are read on in the {@link CutOrder}, and what the
     * outboxes would drop meanwhile is posted here first.
     *
     * @param reaches for each group, and each found after the one before
     */
    void align(List<Replay.Reach> reaches) {
        Iterator<Replay.Reach> reach = reaches.iterator();
        for (List<Shard> group : CutOrder.of(placement)) {
            Consumer<ShardReplay<OfflineShard>> post =
                    group.getFirst().kind().equals(ShardKinds.CHECKOUT) ? this::postOwed : _ -> {};
            checkouts.forEach(post);
            replay.catchUp(group.stream().map(Shard::id).map(replay::shard).toList(), reach.next(), post);
        }
    }

    private void postOwed(ShardReplay<OfflineShard> checkout) {
        Outbox outbox = outboxOf(checkout);
        for (int ledger = 0; ledger < ledgers.size(); ledger++) {
            for (long posted = posted(checkout, ledger);
                    outbox.acknowledged(ledger) <= posted && posted < outbox.made(ledger);
                    posted = posted(checkout, ledger)) {
                apply(
                        ledgers.get(ledger),
                        outbox.next(checkout.shard().index(), ledger, posted, posted, MAX_POST_ENTRIES));
            }
        }
    }

    /** @throws RestoreException if the shards can't have been so at once */
    void check() {
        for (ShardReplay<OfflineShard> checkout : checkouts) {
            checkSplit(checkout);
            Outbox outbox = outboxOf(checkout);
            for (int ledger = 0; ledger < ledgers.size(); ledger++) {
                long posted = posted(checkout, ledger);
                if (posted < outbox.acknowledged(ledger) || posted > outbox.made(ledger)) {
                    throw disagreement(
                            "shard %d has made %d entries for shard %d and knows %d to be posted, but that has %d"
                                    .formatted(
                                            checkout.shard().id(),
                                            outbox.made(ledger),
                                            ledgers.get(ledger).shard().id(),
                                            outbox.acknowledged(ledger),
                                            posted));
                }
            }
        }
    }

    private void checkSplit(ShardReplay<OfflineShard> checkout) {
        int id = checkout.shard().id();
        Ownership ownership = checkout.machine().state().ownership();
        int heir = ownership.lastHeir();
        if (heir >= placement.workingShards().size()
                || (heir != Ownership.NO_SHARD && replay.shard(heir).lacksBase())) {
            throw disagreement("shard " + id + " has given ids to shard " + heir + ", which isn't there");
        }
        Split origin = placement.splits().thatMade(id);
        if (origin != null
                && (checkout.machine().state().part(SplitState.class).copiedUpTo()
                                > replay.shard(origin.parent()).historyEnd()
                        || (origin.stage() == Split.Stage.OWNING && ownership.isFilling()))) {
            throw disagreement("shard " + id + " and shard " + origin.parent() + " differ on their split");
        }
    }

    private static RestoreException disagreement(String what) {
        return RestoreException.incomplete("the archive lacks its last objects: " + what);
    }

    /** A completed checkout may be shown before its acknowledgement is stored, and mustn't read as open again. */
    void acknowledge() {
        for (ShardReplay<OfflineShard> checkout : checkouts) {
            for (int ledger = 0; ledger < ledgers.size(); ledger++) {
                apply(checkout, new CheckoutCommand.Posted(ledger, posted(checkout, ledger)));
            }
        }
    }

    /** A child's entries are in its parent's stream until the ledger has all that the two share. */
    private long posted(ShardReplay<OfflineShard> checkout, int ledger) {
        long own = ledgers.get(ledger)
                .machine()
                .state()
                .part(Ledger.class)
                .postedUpTo(checkout.shard().index());
        Split origin = placement.splits().thatMade(checkout.shard().id());
        return own > 0 || origin == null
                ? own
                : Math.min(
                        posted(replay.shard(origin.parent()), ledger),
                        outboxOf(checkout).sharedUpTo(ledger));
    }

    private static Outbox outboxOf(ShardReplay<OfflineShard> checkout) {
        return checkout.machine().state().part(Orchestrator.class).outbox();
    }

    private void apply(ShardReplay<OfflineShard> shard, Encodable command) {
        shard.machine().apply(new Decoder(command.toBytes()), nowMs, null);
    }
}
