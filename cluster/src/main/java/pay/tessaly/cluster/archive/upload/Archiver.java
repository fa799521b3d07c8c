package pay.tessaly.cluster.archive.upload;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;

/** Keeps one node's {@link Uplink} as the cluster's settings say. Any reactor may ask for it. */
public final class Archiver {
    private record Known(
            @Nullable Placement placement, @Nullable Uplink uplink) {}

    private final Host host;
    private final Reactor first;
    private volatile Known known = new Known(null, null);

    /** The shards that have a gate on this node. */
    final Set<Integer> gates = ConcurrentHashMap.newKeySet();

    private Runnable onSwitchSeen = () -> {};

    public Archiver(Host host, Reactor first) {
        this.host = host;
        this.first = first;
    }

    /** Must be called before the node starts. The listener runs on the first reactor, once a settlement feed shows that payments have stopped waiting. */
    public void onSwitchSeen(Runnable listener) {
        onSwitchSeen = listener;
    }

    void noteSwitchSeen() {
        first.loop().execute(onSwitchSeen);
    }

    /** Null if the cluster has no archive. */
    public @Nullable Uplink uplink(Loop caller) {
        Known last = known;
        return !first.view().hasPlacement() || last.placement == first.view().newest() ? last.uplink : follow(caller);
    }

    /** A gate reports at its own tick. While the operator waits for all to open, one that has yet to report counts as unsettled. */
    public List<Uplink.Progress> progress(Uplink uplink) {
        if (uplink.setting().stage() != ArchiveSetting.Stage.OPEN) {
            return uplink.progress();
        }
        return gates.stream()
                .map(shard -> uplink.progress.getOrDefault(shard, new Uplink.Progress(shard, false, false, 0, 0, 0)))
                .toList();
    }

    /** Whether current settings show a split's child that has had no work, and so has nothing in the archive. */
    public boolean isNewChild(int shard, long nowMs) {
        return first.view().settings().isValid(nowMs)
                && first.view().newest().splits().isNew(shard);
    }

    private synchronized @Nullable Uplink follow(Loop caller) {
        Placement placement = first.view().newest();
        ArchiveSetting setting = ArchiveSetting.of(placement);
        Uplink uplink = known.uplink;
        if (uplink != null
                && (setting == null || setting.epoch() != uplink.setting().epoch())) {
            uplink.close();
            uplink = null;
        }
        if (setting != null && uplink == null) {
            uplink = new Uplink(host, first, setting, caller.random().nextLong());
            uplink.start();
        } else if (setting != null && uplink != null) {
            uplink.follow(setting);
        }
        known = new Known(placement, uplink);
        return uplink;
    }
}
