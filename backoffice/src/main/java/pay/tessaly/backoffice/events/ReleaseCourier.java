package pay.tessaly.backoffice.events;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.ReleaseEvents;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.pending.UntoldReleases;
import pay.tessaly.money.saga.Reply;

/** A ledger shard's leader, as it carries {@link UntoldReleases} to their checkouts' shards. Its successor may repeat the last ones. */
public final class ReleaseCourier implements Duty {
    /** If a shard that is down holds this many back, the later releases of all shards wait for it. */
    private static final int MAX_CARRIED = 20_000;

    /** Sales lie between the releases, and a busy shard appends a third of this. */
    private static final int MAX_RECORDS_PER_TICK = 30_000;

    private static final int MAX_PER_COMMAND = 4000;

    private static final class Carried {
        final long position;
        final Funds released;
        boolean hasEvent;

        Carried(long position, Funds released) {
            this.position = position;
            this.released = released;
        }
    }

    private final Reactor reactor;
    private final Leader leader;
    private final UntoldReleases untold;

    /** In order, those that are read and may lack their events. */
    private final ArrayDeque<Carried> carried = new ArrayDeque<>();

    private final Set<Integer> busyShards = new HashSet<>();
    private long readUpTo;
    private long proposedUpTo;

    public ReleaseCourier(Reactor reactor, Leader leader, UntoldReleases untold) {
        this.reactor = reactor;
        this.leader = leader;
        this.untold = untold;
        readUpTo = untold.toldUpTo();
        proposedUpTo = readUpTo;
    }

    @Override
    public void tick() {
        carried.removeIf(each -> each.hasEvent);
        long toldUpTo = carried.isEmpty() ? readUpTo : carried.getFirst().position;
        if (toldUpTo > Math.max(proposedUpTo, untold.toldUpTo())) {
            proposedUpTo = toldUpTo;
            leader.propose(UntoldReleases.told(toldUpTo));
        }
        if (carried.size() < MAX_CARRIED) {
            readUpTo = untold.read(
                    readUpTo,
                    MAX_RECORDS_PER_TICK,
                    (released, position) -> carried.add(new Carried(position, released)));
        }
        Placement placement = reactor.view().placement();
        Map<Integer, List<Carried>> byShard = new TreeMap<>();
        for (Carried each : carried) {
            int shard = placement
                    .owner(ShardKinds.CHECKOUT, each.released.checkout())
                    .id();
            if (!busyShards.contains(shard)) {
                byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(each);
            }
        }
        byShard.forEach((shard, its) -> send(shard, its.subList(0, Math.min(its.size(), MAX_PER_COMMAND))));
    }

    /** What isn't taken goes out again at a later tick. */
    private void send(int shard, List<Carried> batch) {
        busyShards.add(shard);
        List<Funds> released = batch.stream().map(each -> each.released).toList();
        // Every release before the first one that is carried has its event.
        Encodable command = reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_7)
                ? ReleaseEvents.announce(released, carried.getFirst().released.lastEntryMs())
                : ReleaseEvents.announce(released);
        leader.gate()
                .whenArchived(() -> reactor.router().write(shard, command, answer -> {
                    busyShards.remove(shard);
                    if (answer instanceof Answer.Ok ok) {
                        List<Boolean> recorded = Reply.valueOf(ok.body()).list(Decoder::flag);
                        for (int each = 0; each < batch.size(); each++) {
                            batch.get(each).hasEvent = recorded.get(each);
                        }
                    }
                }));
    }

    @Override
    public Decision admit(Decoder command) {
        throw new MalformedException("only a shard's own leader says how far its releases are told");
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        throw new MalformedException("releases take no queries");
    }

    @Override
    public void end() {}
}
