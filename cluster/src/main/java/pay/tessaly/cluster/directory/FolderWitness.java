package pay.tessaly.cluster.directory;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.cluster.store.OldFolder;

/**
 * A data folder can't tell that it is an old copy, but the other nodes often can. Each remembers how far its peers said that their
 * write-ahead logs were synced, and tells one that starts. It runs on reactor 0. Since V0_6.
 */
public final class FolderWitness implements OldFolder {
    private static final Logger LOG = LoggerFactory.getLogger(FolderWitness.class);
    private static final String FILE = "witnessed";
    private static final long SAVE_EVERY_MS = 1000;

    /** In the file, in place of a node's name. */
    private static final String BASE = "";

    /** @param refilled the shards that have caught up since the folder was found to be old */
    private record Mark(boolean isOld, List<Integer> refilled) {
        static final Mark NONE = new Mark(false, List.of());

        boolean covers(int shard) {
            return isOld && !refilled.contains(shard);
        }
    }

    private final Reactor reactor;
    private final String self;
    private final Disk disk;
    private final Executor worker;
    private final BiConsumer<String, Gossip> send;
    private final Map<String, Long> positions = new TreeMap<>();
    private LongSupplier logPosition = () -> 0;

    /** Added to the log's position, so that a folder which was found to be old is beyond all that any peer remembers of an earlier one. */
    private long base;

    private long savedBase;
    private long startedAt;
    private long nextSaveMs;
    private boolean isUnsaved;
    private boolean isSaving;
    private boolean hasCaughtUp;

    /** Whether a peer has said in this run that the folder went back. */
    private boolean wasFoundOld;

    private Mark mark = Mark.NONE;

    /** Bad news counts at once, and good news once it is saved. So no crash makes a replica look old that has passed for current. */
    private volatile Mark inForce;

    FolderWitness(Reactor reactor, String self, Disk disk, Executor worker, BiConsumer<String, Gossip> send) {
        this.reactor = reactor;
        this.self = self;
        this.disk = disk;
        this.worker = worker;
        this.send = send;
        nextSaveMs = reactor.loop().nowMs();
        Decoder saved = Format.WITNESSED.read(disk, FILE);
        if (saved != null) {
            mark = new Mark(saved.flag(), saved.list(Decoder::count));
            while (saved.remaining() > 0) {
                positions.put(saved.text(), saved.number());
            }
            base = requireNonNullElse(positions.remove(BASE), 0L);
        }
        inForce = mark;
    }

    /** Before the node starts. */
    public void watch(LongSupplier syncedPosition) {
        logPosition = syncedPosition;
        savedBase = base;
        startedAt = base + logPosition.getAsLong();
    }

    @Override
    public boolean isOld(int shard) {
        return inForce.covers(shard);
    }

    @Override
    public void onRefilled(int shard) {
        reactor.loop().execute(() -> {
            if (mark.covers(shard)) {
                change(new Mark(
                        true,
                        Stream.concat(mark.refilled.stream(), Stream.of(shard)).toList()));
            }
        });
    }

    /** It goes before each ping. No replica takes part until one of those is answered, so none catches up unmarked. */
    void ask(String peer) {
        if (!hasCaughtUp && isInUse()) {
            send.accept(peer, new Gossip.Synced(self, Gossip.Synced.STARTING));
        }
    }

    private boolean isInUse() {
        return reactor.view().hasPlacement()
                && reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_6);
    }

    void tick(List<String> peers) {
        if (!isInUse()) {
            return;
        }
        if (!hasCaughtUp && areReplicasCurrent()) {
            hasCaughtUp = true;
            change(Mark.NONE);
        }
        saveIfDue();
        if (hasCaughtUp && savedBase == base) {
            var progress = new Gossip.Synced(self, base + logPosition.getAsLong());
            peers.forEach(peer -> send.accept(peer, progress));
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
        if (!word.node().equals(self) || !reactor.view().hasPlacement()) {
            return;
        }
        boolean isNews = !hasCaughtUp && !wasFoundOld && word.position() > startedAt;
        if (isNews) {
            LOG.warn("this node's data folder is empty or an old copy, so it will catch up from its peers");
            wasFoundOld = true;
            inForce = new Mark(true, List.of());
        }
        if (isNews || word.position() > base + logPosition.getAsLong()) {
            base = word.position();
            change(isNews ? inForce : mark);
        }
    }

    /** It is saved, since the log's position jumps ahead with each start. */
    private void change(Mark next) {
        mark = next;
        isUnsaved = true;
        nextSaveMs = reactor.loop().nowMs();
        saveIfDue();
    }

    private void saveIfDue() {
        if (isUnsaved && reactor.loop().nowMs() >= nextSaveMs && !isSaving) {
            isSaving = true;
            isUnsaved = false;
            nextSaveMs = reactor.loop().nowMs() + SAVE_EVERY_MS;
            positions.keySet().removeIf(node -> reactor.view().newest().member(node) == null);
            Mark saved = mark;
            long newBase = base;
            Encoder file = new Encoder()
                    .flag(saved.isOld)
                    .list(saved.refilled, (shard, to) -> to.number(shard))
                    .text(BASE)
                    .number(base);
            positions.forEach((node, position) -> file.text(node).number(position));
            worker.execute(() -> {
                Format.WITNESSED.write(disk, FILE, file);
                reactor.loop().execute(() -> {
                    isSaving = false;
                    savedBase = newBase;
                    inForce = saved.equals(mark) ? saved : inForce;
                    saveIfDue();
                });
            });
        }
    }
}
