package pay.tessaly.cluster.archive.control;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.upload.Archiver;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.ArchiveSetting.Stage;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.SettingsLease;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;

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
    private final LeftStores left;
    private final Archiver archiver;
    private final ScatterGather scatterGather;
    private final Survey survey = new Survey();
    private final StoreCheck check;

    /** By epoch, all for one uplink. */
    private final Map<Integer, Sweeper> sweepers = new TreeMap<>();

    private @Nullable MarkScrub marks;
    private @Nullable ArchiveSetting lastFoundWell;
    private long wellSinceMs;
    private boolean stepping;
    private @Nullable CutPlan plan;
    private volatile @Nullable Cutter cutter;

    public ArchiveControl(NodeConfig config, Host host, Reactor first, Archiver archiver, ScatterGather scatterGather) {
        reactor = first;
        loop = first.loop();
        self = config.self().name();
        segmentBytes = config.logSegmentBytes() / LOG_SEGMENTS_PER_HISTORY_SEGMENT;
        left = new LeftStores(loop, host.archives());
        this.archiver = archiver;
        this.scatterGather = scatterGather;
        check = new StoreCheck(first, self, segmentBytes, host.archives(), scatterGather);
        scatterGather.offer(survey);
        scatterGather.offer(check);
        archiver.onSwitchSeen(() -> revise(first.view().newest(), ArchiveMove.SEEN));
    }

    /** Must be called before the node starts. */
    public void cutBy(CutPlan shards) {
        plan = shards;
    }

    /** Called about twice a second. */
    public void tick() {
        Uplink uplink = archiver.uplink(loop);
        ReplicaStatus directory = reactor.view().replicas().get(Shard.DIRECTORY_ID);
        boolean leads = directory != null && directory.leading();
        if (leads) {
            left.tell(reactor.view().newest());
        }
        if (uplink == null || !leads) {
            cutter = null;
            return;
        }
        keepHouse(uplink);
        boolean hasCut = cut(uplink);
        Placement read = reactor.view().newest();
        ArchiveSetting setting = ArchiveSetting.of(read);
        if (setting == null || stepping) {
            return;
        }
        Map<String, String> notes = isSwitchSeenNow(uplink, read, setting) ? ArchiveMove.SEEN : notesFor(read);
        if (!notes.isEmpty()) {
            revise(read, notes);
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

    /** A store that was replaced may never return, so it is enough that its successor protects the cluster. */
    private boolean isSwitchSeenNow(Uplink uplink, Placement read, ArchiveSetting setting) {
        return ArchiveMove.isSwitchUnseen(read)
                && (setting.stage().protects() || (uplink.hasRecorded(setting) && left.allKnow(read)));
    }

    private Map<String, String> notesFor(Placement read) {
        Cutter current = cutter;
        return left.anyDone(read)
                .map(url -> ArchiveMove.doneWith(url, read))
                .orElseGet(() -> current == null ? Map.of() : current.noteFor(read));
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

    private void keepHouse(Uplink uplink) {
        int current = uplink.setting().epoch();
        if (marks == null || !sweepers.containsKey(current)) {
            sweepers.clear();
            marks = new MarkScrub(loop, uplink);
        }
        marks.tick(reactor.view().newest());
        for (int epoch = uplink.setting().stage().protects() ? 1 : current; epoch <= current; epoch++) {
            sweepers.computeIfAbsent(
                            epoch,
                            each -> new Sweeper(loop, uplink, uplink.names().epoch(each), each < current))
                    .tick(reactor.view().newest().splits().workingCount());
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
        wellSinceMs = isSecond ? wellSinceMs : loop.nowMs();
        if (well.stage() == Stage.COPYING) {
            move(read, well, Stage.CLOSING);
        } else if (well.stage() == Stage.CLOSING && isSecond) {
            move(read, well, Stage.CLOSED);
        } else if (well.stage() == Stage.OPENING && mayOpen(read, status)) {
            ArchiveSetting upcoming = ArchiveMove.upcoming(read);
            move(read, well, upcoming == null ? Stage.OPEN : upcoming.stage());
        } else {
            stepping = false;
        }
    }

    /** A member that didn't answer may still start to upload to the last epoch, for as long as it relies on its old settings. */
    private boolean mayOpen(Placement read, ArchiveStatus status) {
        return (status.nodesLeft().isEmpty() && left.allKnow(read))
                || loop.nowMs() - wellSinceMs >= SettingsLease.EXPIRED_EVERYWHERE_MS;
    }

    private void move(Placement read, ArchiveSetting from, Stage to) {
        LOG.info("the archive at {} goes from {} to {}", from.url(), from.stage(), to);
        ArchiveSetting next = from.at(to);
        Map<String, String> changes =
                from.stage() == Stage.OPEN ? ArchiveMove.continuing(next) : ArchiveSetting.SETTING.to(next);
        revise(read, to.protects() ? ArchiveMove.endingWait(changes, read) : changes);
    }

    private void revise(Placement read, Map<String, String> changes) {
        stepping = true;
        var change = new DirectoryCommand.Revise(
                loop.random().nextLong(), ArchiveSetting.PREFIX, read.settingsUnder(ArchiveSetting.PREFIX), changes);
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
     * @param apartFrom a store that it must not turn out to be
     * @param then is given what stands in the way, or null, on the first reactor
     */
    public void open(String url, @Nullable String apartFrom, Consumer<StoreCheck.@Nullable Obstacle> then) {
        loop.execute(() -> check.open(url, apartFrom, then));
    }

    /** Gives the folders of the clusters that have used a store, or why it can't. It answers on the first reactor. */
    public void listClusters(String url, Consumer<List<String>> then, Consumer<String> failed) {
        check.listClusters(url, then, failed);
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

    /** Tries once, from any thread. The directory's leader goes on trying, unless it runs a release before 0.6. */
    public void tellLeftStores() {
        loop.execute(() -> left.tell(reactor.view().newest()));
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
                    uplink.complaint(nowMs),
                    Math.max(uplink.lagMs(nowMs), cutAgeMs(nowMs).orElse(0)),
                    archiver.progress(uplink));
            return List.of(then -> then.accept(NodeReports.of(report)));
        }
    }
}
