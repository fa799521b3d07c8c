package pay.tessaly.cli.bench;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cluster.directory.Membership;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.IndexPadding;
import pay.tessaly.engine.shard.ShardKinds;

/** Gives a test cluster the indexes of a long history. See {@link IndexPadding}. */
final class Aging {
    private static final long MAX_CHECKOUTS = 10_000_000_000L;
    private static final int DISK_BYTES_A_KEY = 19;
    private static final long SPARE_DISK_BYTES = 1L << 30;
    private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(3);

    /** For each checkout of {@code sale-real.json}, on the shards of each kind together. */
    private static final Map<String, Double> KEYS_A_CHECKOUT =
            Map.of(ShardKinds.CHECKOUT, 1.08, ShardKinds.LEDGER, 0.22);

    static final Aging NONE = new Aging("", 0);

    private final long checkouts;

    Aging(String flag, long checkouts) {
        if (checkouts < 0 || checkouts > MAX_CHECKOUTS) {
            throw CommandFailure.misuse(flag + " must be from 0 to " + MAX_CHECKOUTS + ", not " + checkouts);
        }
        this.checkouts = checkouts;
    }

    /** Stops all nodes meanwhile. */
    void pad(LocalCluster cluster) throws InterruptedException {
        if (checkouts == 0) {
            return;
        }
        cluster.nodes().parallelStream().forEach(node -> node.process().terminate());
        pad(cluster.nodes().stream().map(LocalNode::data).toList());
        cluster.nodes().forEach(node -> node.process().start());
        Founding founding = new Founding(RESTART_TIMEOUT, () -> {}, System.out::println);
        for (LocalNode node : cluster.nodes()) {
            founding.awaitReady(cluster.admin(node));
        }
    }

    void pad(List<Path> folders) {
        for (Path folder : folders) {
            if (!Files.isDirectory(folder.resolve("shards"))) {
                throw CommandFailure.misuse(folder + " isn't the data folder of a node that has shards");
            }
        }
        folders.forEach(this::pad);
    }

    private void pad(Path folder) {
        FileDisk disk = open(folder);
        try {
            Map<Integer, Long> keys = keysByShard(disk, folder);
            long total = keys.values().stream().mapToLong(Long::longValue).sum();
            if (total > 0 && total * DISK_BYTES_A_KEY + SPARE_DISK_BYTES > disk.freeBytes()) {
                throw new CommandFailure(String.format(
                        Locale.ROOT,
                        "padding %s takes %.1f GB, and its disk has %.1f GB free",
                        folder,
                        total * DISK_BYTES_A_KEY / 1e9,
                        disk.freeBytes() / 1e9));
            }
            keys.entrySet().parallelStream().forEach(shard -> {
                IndexPadding.write(disk, shard.getKey(), shard.getValue());
                // A real index of this size would have left the page cache long ago.
                disk.dropFromCache(IndexPadding.nameOf(shard.getKey()));
            });
            System.out.printf(Locale.ROOT, "%s: the indexes are padded with %,d keys%n", folder, total);
        } finally {
            disk.unlock();
        }
    }

    private static FileDisk open(Path folder) {
        try {
            return FileDisk.failingWhenFull(folder);
        } catch (IllegalArgumentException inUse) {
            throw new CommandFailure(inUse.getMessage() + "; stop its node first", inUse);
        }
    }

    private Map<Integer, Long> keysByShard(FileDisk disk, Path folder) {
        Placement placement = Membership.savedIn(disk);
        if (placement == null) {
            throw new CommandFailure(folder + " doesn't say which cluster it belongs to; start its node once");
        }
        List<Integer> present = IndexPadding.shardsIn(disk);
        Map<Integer, Long> keys = new TreeMap<>();
        KEYS_A_CHECKOUT.forEach((kind, each) -> placement.shards(kind).stream()
                .filter(shard -> present.contains(shard.id()))
                .forEach(shard -> keys.put(shard.id(), (long)
                        (each * checkouts / placement.shards(kind).size()))));
        return keys;
    }
}
