package pay.tessaly.cluster.directory;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Format;

/**
 * A data folder can't tell that it is an old copy, but the other nodes often can. Each remembers how far its peers said that their
 * write-ahead logs were synced, and tells one that starts. It runs on reactor 0. Since V0_6.
 */
public final class FolderWitness {
    private static final Logger LOG = LoggerFactory.getLogger(FolderWitness.class);
    private static final String FILE = "witnessed";
    private static final long SAVE_EVERY_MS = 1000;
    private static final long LOOK_EVERY_MS = 10;

    /** In the file, in place of a node's name. */
    private static final String BASE = "";

    private final Reactor reactor;
    private final String self;
    private final Disk disk;
    private final Executor worker;
    private final BiConsumer<String, Gossip> send;
    private final Map<String, Long> positions = new TreeMap<>();
    private final AtomicBoolean isSaving = new AtomicBoolean();
    private LongSupplier synced = () -> 0;

    /** Added to the log's position, so that a folder which has caught up is beyond all that any peer remembers of an earlier one. */
    private long base;

    private long furthestWitnessed;
    private long startedAt;
    private long nextSaveMs;
    private boolean isUnsaved;
    private boolean hasCaughtUp;
    private boolean isLookDue;
    private volatile boolean isOld;

    FolderWitness(Reactor reactor, String self, Disk disk, Executor worker, BiConsumer<String, Gossip> send) {
        this.reactor = reactor;
        this.self = self;
        this.disk = disk;
        this.worker = worker;
        this.send = send;
        nextSaveMs = reactor.loop().nowMs();
        Decoder saved = Format.WITNESSED.read(disk, FILE);
        if (saved != null) {
            isOld = saved.flag();
            while (saved.remaining() > 0) {
                positions.put(saved.text(), saved.number());
            }
            base = requireNonNullElse(positions.remove(BASE), 0L);
        }
    }

    /** Before the node starts. */
    public void watch(LongSupplier syncedPosition) {
        synced = () -> base + syncedPosition.getAsLong();
        startedAt = synced.getAsLong();
    }

    /** Whether this node's folder is known to have gone back, and has yet to catch up. Any thread may ask. */
    public boolean isOld() {
        return isOld;
    }

    void tick(List<String> peers) {
        if (!reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_6)) {
            return;
        }
        noteCatchingUp();
        var progress = new Gossip.Synced(self, hasCaughtUp ? synced.getAsLong() : Gossip.Synced.STARTING);
        peers.forEach(peer -> send.accept(peer, progress));
    }

    /** An operator may take the next disk out as soon as this node is current, so an old folder looks often. */
    private void noteCatchingUp() {
        if (!hasCaughtUp && areReplicasCurrent()) {
            hasCaughtUp = true;
            setOld(false);
        }
        if (hasCaughtUp && furthestWitnessed > synced.getAsLong()) {
            base = furthestWitnessed;
            isUnsaved = true;
        }
        saveIfDue();
        if (isOld && !isLookDue) {
            isLookDue = true;
            reactor.loop().schedule(LOOK_EVERY_MS, () -> {
                isLookDue = false;
                noteCatchingUp();
            });
        }
    }

    private boolean areReplicasCurrent() {
        return reactor.view().placement().shards().stream()
                .filter(shard -> shard.involves(self))
                .map(shard -> reactor.view().replicas().get(shard.id()))
                .allMatch(replica -> replica != null && replica.state() == ReplicaStatus.State.CURRENT);
    }

    void hear(String from, Gossip.Synced news) {
        Long known = positions.get(news.node());
        if (news.position() != Gossip.Synced.STARTING) {
            isUnsaved |= known == null || known != news.position();
            positions.put(news.node(), news.position());
        }
        if (known != null && known > news.position()) {
            send.accept(from, new Gossip.Witnessed(news.node(), known));
        }
    }

    void hear(Gossip.Witnessed word) {
        if (word.node().equals(self)) {
            furthestWitnessed = Math.max(furthestWitnessed, word.position());
        }
        if (!hasCaughtUp && !isOld && word.node().equals(self) && word.position() > startedAt) {
            LOG.warn("this node's data folder is empty or an old copy, so it will catch up from its peers");
            setOld(true);
        }
    }

    /** It is saved, since the log's position jumps ahead with each start. */
    private void setOld(boolean old) {
        if (old != isOld) {
            isOld = old;
            isUnsaved = true;
            nextSaveMs = reactor.loop().nowMs();
        }
    }

    private void saveIfDue() {
        if (isUnsaved && reactor.loop().nowMs() >= nextSaveMs && isSaving.compareAndSet(false, true)) {
            isUnsaved = false;
            nextSaveMs = reactor.loop().nowMs() + SAVE_EVERY_MS;
            positions.keySet().removeIf(node -> reactor.view().newest().member(node) == null);
            Encoder file = new Encoder().flag(isOld).text(BASE).number(base);
            positions.forEach((node, position) -> file.text(node).number(position));
            worker.execute(() -> {
                Format.WITNESSED.write(disk, FILE, file);
                isSaving.set(false);
            });
        }
    }
}
