package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.store.Format;

/**
 * An operator's word that halted shards may go on from whatever their replicas still have. A halt is logged with a name
 * that only this run of the node has, and that name counts only at the next start. So it can't accept a later loss.
 */
public final class LossConsent {
    private static final String FILE = "last-run";

    private final String name;
    private final ForcedStart forcedStart = new ForcedStart();
    private final Set<Integer> shards = ConcurrentHashMap.newKeySet();

    /** @param name what accepts, at the next start, a loss that this run finds */
    public LossConsent(String name) {
        this.name = name;
    }

    /** Whether the last run's name is among these. It is replaced on the disk, which uses it up. */
    public boolean redeem(Disk disk, List<String> accepted) {
        Decoder last = Format.RUN.read(disk, FILE);
        Format.RUN.write(disk, FILE, new Encoder().text(name));
        return last != null && accepted.contains(last.text());
    }

    /** Before the node starts. Only the assignments that it had in its last run can have been halted then. */
    public void grant(View saved, String node) {
        if (saved.hasPlacement()) {
            saved.placement().shards().stream()
                    .filter(shard -> shard.involves(node))
                    .forEach(shard -> shards.add(shard.id()));
        }
    }

    /** True once for each shard at most, since a replica that starts again has met another fault. */
    boolean take(int shard) {
        return shards.remove(shard);
    }

    /** The lesser consent, which a running node can be given. */
    public ForcedStart forcedStart() {
        return forcedStart;
    }

    String name() {
        return name;
    }
}
