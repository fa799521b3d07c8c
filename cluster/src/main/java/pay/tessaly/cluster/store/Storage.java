package pay.tessaly.cluster.store;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;

/** Opens a node's data at start, and hands each shard its part. */
public final class Storage {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
    private static final String SHARDS = "shards";

    /** Below this, new work is refused, so that open work has room to finish. */
    private static final long RESERVE_BYTES = 512L << 20;

    private final Host host;
    private final Wal wal;
    private final Map<Integer, Checkpoint> recovered = new ConcurrentHashMap<>();

    /** One for each shard, for good, so that a replica's deletion comes before the next one's creation. */
    private final Map<Integer, Executor> workers = new ConcurrentHashMap<>();

    public Storage(Host host, int segmentBytes) {
        this.host = host;
        for (String name : host.disk().list(SHARDS)) {
            int shard = Integer.parseInt(name);
            Decoder in = Format.CHECKPOINT.read(host.disk(), checkpointOf(shard));
            if (in == null) {
                LOG.warn("shard {} has no intact checkpoint, so it will be copied from its peers", shard);
                host.disk().delete(folderOf(shard));
            } else {
                recovered.put(shard, Checkpoint.read(in));
            }
        }
        List<Long> starts =
                recovered.values().stream().map(Checkpoint::walPosition).toList();
        wal = new Wal(host.disk(), host.logWriter(), segmentBytes, starts, (shard, position, record) -> {
            Checkpoint checkpoint = recovered.get(shard);
            if (checkpoint != null && position >= checkpoint.walPosition()) {
                checkpoint.log().replay(record);
            }
        });
        recovered.forEach((shard, checkpoint) -> wal.keep(shard, checkpoint.walPosition()));
    }

    /** The shards that were found on disk and haven't been opened. */
    public Set<Integer> unopened() {
        return new TreeSet<>(recovered.keySet());
    }

    /** The store must be loaded before use. It is empty, unless the shard was found on disk at start. */
    public ShardStore open(int shard, Loop loop, Consumer<CorruptException> onCorrupt) {
        Checkpoint checkpoint = recovered.remove(shard);
        Jobs jobs = new Jobs(workers.computeIfAbsent(shard, _ -> host.workers().get()), loop, onCorrupt);
        return new ShardStore(shard, host.disk(), wal, loop, jobs, checkpoint);
    }

    public boolean isNearlyFull() {
        return host.disk().freeBytes() < RESERVE_BYTES;
    }

    static String folderOf(int shard) {
        return SHARDS + '/' + shard;
    }

    static String checkpointOf(int shard) {
        return folderOf(shard) + "/checkpoint";
    }
}
