package pay.tessaly.cluster.archive.control;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.StoredPlacement;
import pay.tessaly.cluster.archive.upload.Archiver;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.ArchiveSetting.Stage;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.LogPosition;

/**
 * One node's part in running the archive, on its first reactor. The node that leads the directory takes the archive
 * through its stages, cuts one that nobody waits for, and deletes old objects.
 *
 * <p>The gates shut only when every shard has a base, so that no payment waits for old history. The archive is on when
 * two surveys in a row have found every member with its gates shut, and every shard stored up to that moment. After the
 * first, no leader lets anything out early. The second then shows that what went out before is stored.
 */
public final class ArchiveControl {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveControl.class);
    private static final int LOG_SEGMENTS_PER_HISTORY_SEGMENT = 4;

    private final Reactor reactor;
    private final Loop loop;
    private final String self;
    private final int segmentBytes;
    private final Function<String, ObjectStore> stores;
    private final Archiver archiver;
    private final ScatterGather scatterGather;
    private final Survey survey = new Survey();
    private final StoreCheck check;

    /** By epoch, all for one uplink. */
    private final Map<Integer, Sweeper> sweepers = new TreeMap<>();

    private @Nullable ArchiveSetting lastFoundWell;
    private boolean stepping;
    private @Nullable CutPlan plan;
    private volatile @Nullable Cutter cutter;

    public ArchiveControl(NodeConfig config, Host host, Reactor first, Archiver archiver, ScatterGather scatterGather) {
        reactor = first;
        loop = first.loop();
        self = config.self().name();
        segmentBytes = config.logSegmentBytes() / LOG_SEGMENTS_PER_HISTORY_SEGMENT;
        stores = host.archives();
        this.archiver = archiver;
        this.scatterGather = scatterGather;
        check = new StoreCheck(first, self, stores, scatterGather);
        scatterGather.offer(survey);
        scatterGather.offer(check);
    }

    /** Must be called before the node starts. */
    public void cutBy(CutPlan shards) {
        plan = shards;
    }

    /** Called about twice a second. */
    public void tick() {
        Uplink uplink = archiver.uplink(loop);
        ReplicaStatus directory = reactor.view().replicas().get(Shard.DIRECTORY_ID);
        if (uplink == null || directory == null || !directory.leading()) {
            cutter = null;
            return;
        }
        sweep(uplink);
        boolean hasCut = cut(uplink);
        Placement read = reactor.view().newest();
        ArchiveSetting setting = ArchiveSetting.of(read);
        if (setting == null || stepping) {
            return;
        }
        switch (setting.stage()) {
            case COPYING, CLOSING, OPENING -> {
                stepping = true;
                survey(read, status -> step(read, status));
            }
            case CLOSED -> moveOnceRecorded(uplink, read, setting, Stage.ON);
            case OPEN -> moveOnceRecorded(uplink, read, setting, Stage.CATCHING_UP);
            case CATCHING_UP -> {
                if (hasCut) {
                    moveOnceRecorded(uplink, read, setting, Stage.TRAILING);
                }
            }
            case OFF, ON, TRAILING -> {}
        }
    }

    private void moveOnceRecorded(Uplink uplink, Placement read, ArchiveSetting from, Stage to) {
        if (uplink.hasRecorded(from)) {
            move(read, from, to);
        }
    }

    /** Returns whether this node has stored a cut. */
    private boolean cut(Uplink uplink) {
        Cutter last = cutter;
        if (!uplink.setting().stage().takesCuts()) {
            cutter = null;
            return false;
        }
        Cutter current = last != null && last.isFor(uplink) ? last : new Cutter(reactor, uplink, requireNonNull(plan));
        cutter = current;
        current.tick();
        return current.hasCut();
    }

    /** How much a restore would lose, if this node takes the cuts. Any reactor may ask. */
    public OptionalLong cutAgeMs(long nowMs) {
        Cutter current = cutter;
        return current == null ? OptionalLong.empty() : OptionalLong.of(current.ageMs(nowMs));
    }

    private void sweep(Uplink uplink) {
        int current = uplink.setting().epoch();
        if (!sweepers.containsKey(current)) {
            sweepers.clear();
        }
        for (int epoch = uplink.setting().stage().protects() ? 1 : current; epoch <= current; epoch++) {
            sweepers.computeIfAbsent(
                            epoch,
                            each -> new Sweeper(loop, uplink, uplink.names().epoch(each), each < current))
                    .tick(reactor.view().newest().shards().size());
        }
    }

    private void step(Placement read, @Nullable ArchiveStatus status) {
        if (status == null || !status.isAllWell()) {
            lastFoundWell = null;
            stepping = false;
            return;
        }
        ArchiveSetting well = status.setting();
        boolean isSecond = well.equals(lastFoundWell);
        lastFoundWell = well;
        if (well.stage() == Stage.COPYING) {
            move(read, well, Stage.CLOSING);
        } else if (well.stage() == Stage.CLOSING && isSecond) {
            move(read, well, Stage.CLOSED);
        } else if (well.stage() == Stage.OPENING
                && (isSecond || status.nodesLeft().isEmpty())) {
            move(read, well, Stage.OPEN);
        } else {
            stepping = false;
        }
    }

    private void move(Placement read, ArchiveSetting from, Stage to) {
        stepping = true;
        ArchiveSetting next = from.at(to);
        LOG.info("the archive at {} goes from {} to {}", from.url(), from.stage(), to);
        var change = new DirectoryCommand.Revise(
                loop.random().nextLong(),
                ArchiveSetting.NAME,
                read.settingsUnder(ArchiveSetting.NAME),
                Map.of(ArchiveSetting.NAME, next.value()));
        reactor.router().write(Shard.DIRECTORY_ID, change, _ -> stepping = false);
    }

    /** Any thread may ask. The answer comes on the first reactor, and is null if the cluster has no archive. */
    public void status(Consumer<@Nullable ArchiveStatus> then) {
        loop.execute(() -> survey(reactor.view().newest(), then));
    }

    private void survey(Placement placement, Consumer<@Nullable ArchiveStatus> then) {
        ArchiveSetting setting = ArchiveSetting.of(placement);
        if (setting == null) {
            then.accept(null);
        } else {
            scatterGather.ask(
                    survey, _ -> {}, result -> then.accept(ArchiveStatus.of(placement, setting, result.answer())));
        }
    }

    /**
     * Makes a store ready to be this cluster's archive, if every node can use it. Any thread may ask.
     *
     * @param then is given what stands in the way, or null, on the first reactor
     */
    public void open(String url, Consumer<StoreCheck.@Nullable Obstacle> then) {
        loop.execute(() -> check.open(url, then));
    }

    /** The setting that starts a new epoch in a store that has been {@linkplain #open opened}. */
    public ArchiveSetting newEpoch(Placement placement, String url, boolean waits) {
        ArchiveSetting last = ArchiveSetting.latest(placement);
        return new ArchiveSetting(
                placement.clusterId(),
                last == null ? 1 : last.epoch() + 1,
                waits ? Stage.COPYING : Stage.CATCHING_UP,
                // Outlines name the segments that they stand for.
                last == null ? segmentBytes : last.segmentBytes(),
                url);
    }

    /**
     * Tries once to tell a store that the cluster has moved on from it. Its newest placement then shows an archive that
     * isn't on, so no restore takes it for complete.
     */
    public void abandon(ArchiveSetting old, Placement next, long wallMs) {
        ArchiveSetting now = ArchiveSetting.of(next);
        if (now != null && !now.stage().isComplete() && !now.url().equals(old.url())) {
            var _ = stores.apply(old.url())
                    .put(
                            new Names(old.clusterId()).epoch(now.epoch()).placement(next.version()),
                            new StoredPlacement(wallMs, LogPosition.EMPTY, next).toBytes());
        }
    }

    /** Null if the cluster has no archive. */
    public @Nullable Uplink uplink(Loop caller) {
        return archiver.uplink(caller);
    }

    private final class Survey implements NodeReports.Question {
        @Override
        public String name() {
            return "archive";
        }

        @Override
        public List<Part<NodeReports>> parts(Decoder question) {
            Uplink uplink = archiver.uplink(loop);
            if (uplink == null) {
                return List.of();
            }
            long nowMs = loop.nowMs();
            var report = new NodeReports.Report(
                    self,
                    uplink.setting().value(),
                    uplink.problem(nowMs),
                    Math.max(uplink.lagMs(nowMs), cutAgeMs(nowMs).orElse(0)),
                    uplink.progress());
            return List.of(then -> then.accept(NodeReports.of(report)));
        }
    }
}
