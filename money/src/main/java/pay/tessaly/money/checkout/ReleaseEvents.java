package pay.tessaly.money.checkout;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Deferral;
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
 * order. A release may be announced many times. Below V0_7 its event's key tells a repeat, and from then on {@link RecentReleases} does.
 */
public final class ReleaseEvents implements Part, Splitting {
    private static final char KEY_SIGN = '+';

    private final ShardHistory history;
    private final Orchestrator shard;

    /** One for each ledger shard, and none below V0_7. */
    private List<RecentReleases> recent = List.of();

    /** Whether any event may have been recorded below V0_7. It only saves look-ups. */
    private boolean hasKeys = true;

    public ReleaseEvents(ShardHistory history, Orchestrator shard) {
        this.history = history;
        this.shard = shard;
    }

    /** The only command, which may be repeated. The reply says for each release whether it has its event now. */
    public static Encodable announce(List<Funds> released) {
        return PartTag.RELEASES.address(out -> out.list(released, Funds::write));
    }

    /**
     * The same for some releases of one ledger shard. Since V0_7.
     *
     * @param toldBeforeMs all of that shard's releases before this time have their events
     */
    public static Encodable announce(List<Funds> released, long toldBeforeMs) {
        return PartTag.RELEASES.address(out -> out.list(released, Funds::write).number(toldBeforeMs));
    }

    public static List<Funds> read(Decoder command) {
        return command.list(Funds::read);
    }

    /** The keys that an announcement looks up, for those of its releases that are from before a time. */
    public Stream<String> keysOf(List<Funds> released, long beforeMs) {
        return released.stream()
                .filter(each -> hasKeys && each.releasedAtMs() < beforeMs)
                .map(each -> each.leg().key(KEY_SIGN));
    }

    @Override
    public PartTag tag() {
        return PartTag.RELEASES;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        List<Funds> released = read(command);
        if (command.remaining() > 0 && !recent.isEmpty() && !released.isEmpty()) {
            recentBeside(released.getFirst()).forgetBefore(command.number());
        }
        List<Boolean> recorded = released.stream().map(this::record).toList();
        return Reply.of(out -> out.list(recorded, (each, to) -> to.flag(each)));
    }

    private boolean record(Funds released) {
        String checkout = released.checkout();
        if (!shard.ownership().owns(checkout) || awaitsSale(checkout, released)) {
            return false;
        }
        LegId leg = released.leg();
        if (hasKeys && history.find(leg.key(KEY_SIGN)) != null) {
            return true;
        }
        if (!recent.isEmpty() && !recentBeside(released).add(released)) {
            return true;
        }
        if (recent.isEmpty() || !released.deferral().hasTime()) {
            history.append(Stored.RELEASE_EVENT, leg.key(KEY_SIGN), released::writeEvent);
        } else {
            history.append(Stored.RELEASE_EVENT, ShardHistory.NO_KEY, out -> {
                leg.write(out);
                released.writeEvent(out);
            });
        }
        return true;
    }

    /**
     * Whether a sold leg's funds are pending until a call. That call reads the checkout, which therefore stays on the disk. Only the
     * events of such legs still have keys, to tell this.
     */
    static boolean awaitsCall(Checkout checkout, Predicate<String> hasRecord) {
        Order order = checkout.order();
        for (int leg = 0; leg < order.legCount(); leg++) {
            if (Deferral.UNTIL_RELEASE.equals(order.deferral(leg))
                    && checkout.isSold(leg)
                    && !hasRecord.test(
                            new LegId(checkout.key(), order.legs().get(leg).seller()).key(KEY_SIGN))) {
                return true;
            }
        }
        return false;
    }

    /** Whether {@link #awaitsCall} looks for this event. */
    static boolean endsWaitForCall(ShardHistory.Item event) {
        return !event.key().isEmpty() && !Funds.in(event).deferral().hasTime();
    }

    private RecentReleases recentBeside(Funds released) {
        return recent.get(released.leg().ledgerShard(recent.size()));
    }

    /** A checkout stays in memory, and isn't packed, while the ledger has yet to acknowledge an entry of it. */
    private boolean awaitsSale(String id, Funds released) {
        Checkout checkout = shard.checkouts().findActive(id);
        return checkout != null && awaitsEventOfSale(checkout, released.seller());
    }

    /** The ledger has a sale before its checkout's shard hears so, and only then does the sale have an event. */
    public static boolean awaitsEventOfSale(Checkout checkout, String seller) {
        int leg = checkout.order().legOf(seller);
        return leg >= 0 && checkout.isSold(leg) && !checkout.hasEnded(leg);
    }

    @Override
    public void upgrade(FeatureLevel level) {
        if (level.atLeast(FeatureLevel.V0_7) && recent.isEmpty()) {
            Outbox outbox = shard.outbox();
            recent = Stream.generate(RecentReleases::new)
                    .limit(outbox.ledgerShards())
                    .toList();
            hasKeys = IntStream.range(0, outbox.ledgerShards()).anyMatch(each -> outbox.made(each) > 0);
        }
    }

    @Override
    public void write(Encoder out) {
        if (!recent.isEmpty()) {
            out.flag(hasKeys);
            recent.forEach(each -> each.write(out));
        }
    }

    @Override
    public void load(Decoder section) {
        if (!recent.isEmpty()) {
            hasKeys = section.flag();
            recent.forEach(each -> each.load(section));
        }
    }

    @Override
    public Splitting splitting() {
        return this;
    }

    @Override
    public void give(HashSlice given, Encoder out) {
        write(out);
    }

    @Override
    public void take(Decoder in, FeatureLevel written, CopiedPositions positions) {
        hasKeys = true;
        if (written.atLeast(FeatureLevel.V0_7)) {
            load(in);
        }
    }

    @Override
    public boolean childNeeds(ShardHistory.Item record, HashSlice given) {
        return record.kind() == Stored.RELEASE_EVENT
                && !record.key().isEmpty()
                && given.contains(LegId.inKey(record.key()).checkout());
    }
}
