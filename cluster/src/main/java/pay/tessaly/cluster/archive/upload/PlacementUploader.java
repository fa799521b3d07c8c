package pay.tessaly.cluster.archive.upload;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.StoredPlacement;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;

/**
 * Uploads the directory. A restore lays the shards out anew, so only a change of the settings, which hold the splits, is
 * waited for. Nodes can therefore be drained and removed while the store is down.
 */
final class PlacementUploader implements Uploader {
    private final Uplink uplink;
    private final Term term;
    private final Loop loop;
    private final StoreCalls calls;
    private @Nullable Placement uploaded;
    private long examined = NOTHING;
    private long archived = NOTHING;
    private boolean busy;

    PlacementUploader(Uplink uplink, Term term) {
        this.uplink = uplink;
        this.term = term;
        loop = term.reactor().loop();
        calls = uplink.calls(loop, term.isOn());
    }

    @Override
    public void add(LogItem item) {
        loop.execute(() -> term.guard().execute(this::tick));
    }

    @Override
    public void tick() {
        LogPosition applied = term.store().log().applied();
        long entry = applied.index();
        if (entry == examined) {
            return;
        }
        examined = entry;
        // The directory's image starts with its placement.
        Placement now = Placement.read(new Decoder(term.machine().toBytes()));
        ArchiveSetting setting = ArchiveSetting.latest(now);
        if (setting == null || setting.epoch() != uplink.setting().epoch()) {
            // The node has yet to follow it. As this epoch's newest, it would hide that the epoch was complete.
            return;
        }
        boolean hasSettings = uploaded != null && uploaded.settings().equals(now.settings());
        if (hasSettings && !busy) {
            count(entry);
        }
        if (!busy && !(hasSettings && hasMembers(now))) {
            busy = true;
            calls.put(
                    uplink.epoch().placement(now.version()),
                    new StoredPlacement(loop.wallMs(), applied, now).toBytes(),
                    () -> {
                        uplink.log.notePlacement(now.version());
                        uplink.onceInHead(loop, () -> onStored(now, entry));
                    });
        }
    }

    private void onStored(Placement placement, long entry) {
        uploaded = placement;
        uplink.noteStored(placement);
        busy = false;
        examined = NOTHING;
        count(entry);
        term.guard().execute(this::tick);
    }

    private boolean hasMembers(Placement now) {
        return uploaded != null && List.copyOf(uploaded.members()).equals(List.copyOf(now.members()));
    }

    private void count(long entry) {
        archived = Math.max(archived, entry);
        term.onStored().run();
    }

    @Override
    public long archived() {
        return archived;
    }

    @Override
    public long historyLeft() {
        return 0;
    }
}
