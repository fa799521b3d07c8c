package pay.tessaly.cluster.directory;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.cluster.store.LogSeal;
import pay.tessaly.cluster.store.OldFolder;

/**
 * Notices that this node's data folder has gone back. Each node remembers how far its peers said that their write-ahead logs were
 * synced, and tells one that starts (since V0_6). A copy of the folder's files also breaks its {@link FolderSeal} (since V0_7). It runs on reactor 0.
 */
public final class FolderWitness implements OldFolder {
    private static final Logger LOG = LoggerFactory.getLogger(FolderWitness.class);
    private static final String FILE = "witnessed";
    private static final long SAVE_EVERY_MS = 1000;

    /** In the file, in place of a node's name. */
    private static final String BASE = "";

    /** @param refilled the shards that have caught up since the folder was found to be old */
    private record Mark(FolderState state, List<Integer> refilled) {
        static final Mark NONE = new Mark(FolderState.UNDOUBTED, List.of());

        boolean isOld() {
            return state != FolderState.UNDOUBTED;
        }

        boolean covers(int shard) {
            return isOld() && !refilled.contains(shard);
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
    private FolderSeal seal = FolderSeal.NONE;

    /** Bad news counts at once, and good news once it is saved. So no crash makes a replica look old that has passed for current. */
    private volatile Mark inForce;

    FolderWitness(Reactor reactor, String self, Disk disk, Executor worker, BiConsumer<String, Gossip> send) {
        this.reactor = reactor;
        this.self = self;
        this.disk = disk;
        this.worker = worker;
        this.send = send;
        nextSaveMs = reactor.loop().nowMs();
        Format.Versioned saved = Format.WITNESSED.readVersioned(disk, FILE);
        if (saved != null) {
            load(saved.payload(), saved.level().atLeast(FeatureLevel.V0_7));
        }
        LogSeal.check(disk, () -> FolderSeal.destroy(disk));
        if (!seal.fits(disk)) {
            LOG.warn("this node's data folder is a copy, so it is doubted until it has caught up from its peers");
            mark = new Mark(FolderState.COPY, List.of());
        }
        inForce = mark;
    }

    private void load(Decoder saved, boolean isSealed) {
        seal = isSealed ? FolderSeal.read(saved) : FolderSeal.NONE;
        FolderState doubt = isSealed && saved.flag() ? FolderState.COPY : FolderState.OLD;
        mark = new Mark(saved.flag() ? doubt : FolderState.UNDOUBTED, saved.list(Decoder::count));
        while (saved.remaining() > 0) {
            positions.put(saved.text(), saved.number());
        }
        base = requireNonNullElse(positions.remove(BASE), 0L);
    }

    /** Before the node starts. */
    public void watch(LongSupplier syncedPosition) {
        logPosition = syncedPosition;
        savedBase = base;
        startedAt = base + logPosition.getAsLong();
    }

    @Override
    public FolderState stateOf(int shard) {
        Mark current = inForce;
        return current.covers(shard) ? current.state : FolderState.UNDOUBTED;
    }

    @Override
    public void onRefilled(int shard) {
        reactor.loop().execute(() -> {
            if (mark.covers(shard)) {
                change(new Mark(
                        mark.state,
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
            inForce = new Mark(mark.isOld() ? mark.state : FolderState.OLD, List.of());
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

    private boolean keepsSeal() {
        return !seal.equals(FolderSeal.NONE)
                || reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_7);
    }

    private void saveIfDue() {
        if ((isUnsaved || keepsSeal()) && reactor.loop().nowMs() >= nextSaveMs && !isSaving) {
            isSaving = true;
            isUnsaved = false;
            nextSaveMs = reactor.loop().nowMs() + SAVE_EVERY_MS;
            positions.keySet().removeIf(node -> reactor.view().newest().member(node) == null);
            Mark saved = mark;
            long newBase = base;
            Map<String, Long> heard = new TreeMap<>(positions);
            heard.put(BASE, base);
            FolderSeal last = keepsSeal() ? seal : null;
            worker.execute(() -> {
                FolderSeal renewed = save(saved, heard, last);
                reactor.loop().execute(() -> {
                    seal = renewed;
                    isSaving = false;
                    savedBase = newBase;
                    inForce = saved.equals(mark) ? saved : inForce;
                    saveIfDue();
                });
            });
        }
    }

    /** The doubt and the seal that no longer shows it are saved in one file, so no crash makes a copy pass for an original. */
    private FolderSeal save(Mark saved, Map<String, Long> heard, @Nullable FolderSeal last) {
        if (last == null) {
            Format.WITNESSED.write(disk, FILE, append(new Encoder(), saved, heard));
            return FolderSeal.NONE;
        }
        return last.renew(disk, next -> {
            Encoder file = new Encoder();
            next.write(file);
            file.flag(saved.state == FolderState.COPY);
            Format.WITNESSED.write(disk, FILE, FeatureLevel.V0_7, append(file, saved, heard));
        });
    }

    private static Encoder append(Encoder file, Mark saved, Map<String, Long> heard) {
        file.flag(saved.isOld()).list(saved.refilled, (shard, to) -> to.number(shard));
        heard.forEach((node, position) -> file.text(node).number(position));
        return file;
    }
}
