package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Letter;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.cluster.store.Storage;

/** The replicas on one lane. It makes and deletes them as the placement says, and hands them their letters. */
public final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    private static final long TICK_MS = 100;

    /**
     * What the replicas of one node share.
     *
     * @param imports limits how many of them copy state at once, to leave the disk and the network to live traffic
     */
    public record Shared(
            String node,
            LossConsent lossConsent,
            Storage storage,
            Service.Factory services,
            Semaphore imports,
            Departure departure) {}

    private final Lane lane;
    private final Shared shared;
    private final Map<Integer, Replica> byShard = new ConcurrentHashMap<>();

    public Replicas(Lane lane, Shared shared) {
        this.lane = lane;
        this.shared = shared;
    }

    public void start() {
        lane.loop().every(TICK_MS, () -> byShard.keySet().forEach(shard -> with(shard, Replica::tick)));
    }

    /** Follows the current placement for one shard. */
    public void place(int shard) {
        boolean wanted = lane.view().placement().shard(shard).involves(shared.node);
        Replica replica = byShard.get(shard);
        if (replica == null && (wanted || shared.storage.unopened().contains(shard))) {
            replica = new Replica(lane, shared, shard, damage -> rebuild(shard, damage));
            byShard.put(shard, replica);
            if (wanted) {
                replica.load();
            }
        }
        if (wanted) {
            with(shard, Replica::place);
        } else if (replica != null) {
            LOG.info("shard {} has moved away, so its data here is deleted", shard);
            byShard.remove(shard);
            replica.delete();
        }
    }

    public void deliver(String from, Letter letter) {
        if (letter.type() == Letter.Type.PEER) {
            with(letter.target(), replica -> replica.onPeer(letter.body()));
            return;
        }
        Consumer<Answer> reply = lane.router().replyTo(from, letter.body());
        if (byShard.containsKey(letter.target())) {
            with(letter.target(), replica -> replica.onCall(letter, reply));
        } else {
            reply.accept(Replica.notHere(letter, Shard.NO_SLOT));
        }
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

    private void rebuild(int shard, CorruptException damage) {
        LOG.error(
                "{}. This copy of shard {} is deleted, and will be copied from its peers", damage.getMessage(), shard);
        requireNonNull(byShard.remove(shard)).delete();
        place(shard);
    }
}
