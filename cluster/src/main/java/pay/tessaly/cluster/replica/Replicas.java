package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.archive.upload.Archiver;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.statemachine.Arbiter;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.OldFolder;
import pay.tessaly.cluster.store.Storage;

/** The replicas on one reactor. It makes them as the placement says, deletes them once they are replaced, and hands them their messages. */
public final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    private static final long TICK_MS = 100;
    private static final long SUMMARY_EVERY_MS = 500;

    /**
     * What the replicas of one node share.
     *
     * @param imports limits how many of them copy state at once, to leave the disk and the network to live traffic
     * @param moves the same for the slow copies of moves, which mustn't hold up a replica that a majority needs
     */
    public record Shared(
            String node,
            String address,
            LossConsent lossConsent,
            Storage storage,
            StateMachine.Factory stateMachines,
            Arbiter arbiter,
            FeatureLevel build,
            Semaphore imports,
            Semaphore moves,
            Departure departure,
            WarmUp warmUp,
            LineageCheck lineage,
            OldFolder folder,
            Rollbacks rollbacks,
            Rivalry rivalry,
            Archiver archiver) {
        boolean isListedElsewhere(Reactor reactor) {
            Member listed = requireNonNull(reactor.view().settings().newest()).member(node);
            return listed != null && !listed.address().equals(address);
        }
    }

    private final Reactor reactor;
    private final Shared shared;
    private final Replays replays;
    private final Map<Integer, Replica> byShard = new ConcurrentHashMap<>();
    private final Set<Integer> reopening = new HashSet<>();

    public Replicas(Reactor reactor, Shared shared) {
        this.reactor = reactor;
        this.shared = shared;
        replays = new Replays(reactor.loop());
        reactor.bulkhead().onStrayFailure(() -> byShard.values().forEach(Replica::stepDown));
    }

    public void start() {
        reactor.loop().every(TICK_MS, () -> byShard.keySet().forEach(this::tick));
        if (reactor.index() == 0) {
            reactor.loop().every(SUMMARY_EVERY_MS, shared.storage::summarize);
        }
    }

    private void tick(int shard) {
        with(shard, Replica::tick);
        Replica replica = byShard.get(shard);
        if (replica != null && replica.isReplacedElsewhere()) {
            LOG.info("shard {} has moved away and its replicas have all that was here, so this copy is deleted", shard);
            byShard.remove(shard);
            replica.delete();
        }
    }

    /** Follows the current placement for one shard. */
    public void place(int shard) {
        if (!byShard.containsKey(shard)
                && !reopening.contains(shard)
                && (reactor.view().placement().shard(shard).involves(shared.node)
                        || shared.storage.unopened().contains(shard))) {
            open(shard, null);
        }
        with(shard, Replica::place);
    }

    private void open(int shard, @Nullable CorruptException damage) {
        Replica replica = new Replica(reactor, shared, replays, shard, found -> reopen(shard, found));
        byShard.put(shard, replica);
        replica.load(damage);
    }

    public void deliver(String from, Message message) {
        if (message.type() == Message.Type.PEER) {
            with(message.target(), replica -> replica.onPeer(message.body()));
            return;
        }
        Consumer<Answer> reply = reactor.router().replyTo(from, message.body());
        if (byShard.containsKey(message.target())) {
            with(message.target(), replica -> replica.onCall(message, reply));
        } else {
            reply.accept(Replica.notHere(message, Shard.NO_REPLICA_ID));
        }
    }

    public void onConnectionClosed(String address) {
        byShard.values().forEach(replica -> replica.onConnectionClosed(address));
    }

    /** How long the oldest batch that a follower has yet to apply has waited, to within a tick. */
    public long applyLagMs() {
        return TICK_MS
                * byShard.values().stream()
                        .mapToLong(Replica::applyLagTicks)
                        .max()
                        .orElse(0);
    }

    public @Nullable Inspection inspect(int shard) {
        Replica replica = byShard.get(shard);
        return replica == null ? null : replica.inspect();
    }

    private void with(int shard, Consumer<Replica> action) {
        Replica replica = byShard.get(shard);
        if (replica != null) {
            replica.guarded(() -> action.accept(replica));
        }
    }

    private void reopen(int shard, CorruptException damage) {
        reopening.add(shard);
        requireNonNull(byShard.remove(shard)).close();
        boolean setAside = damage.part() == CorruptException.Part.WHOLE_COPY;
        String outcome = switch (damage.part()) {
            case HISTORY, INDEX, KEYS -> "stops until that is repaired";
            case WHOLE_COPY -> "is set aside, and a new one will be made from its peers";
            case STATE_MACHINE -> "halts until its node starts again";
        };
        LOG.error("{}. This copy of shard {} {}", damage.getMessage(), shard, outcome, damage.getCause());
        shared.storage.reopen(shard, setAside, reactor.loop(), () -> {
            reopening.remove(shard);
            open(shard, damage);
        });
    }
}
