package pay.tessaly.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.cluster.store.SealedCopy;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.engine.backup.BackupSource;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.engine.recovery.LaterGateways;

/** Copies a running cluster into a folder. The folder is a backup only once it has its manifest, which comes last. */
public final class Backup {
    static final String MANIFEST = "manifest";

    /** Where the images wait for their histories, so that only a few are in memory at once. */
    private static final String IMAGES = "images";

    /** Nodes know this from V0_7 on. Base64 in JSON costs both ends more than all else does. */
    private static final String BINARY = "&format=binary";

    private static final int MAX_TRIES = 12;
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** Few, to leave the nodes' disks and network to payments. */
    private static final int STREAMS = 3;

    /** In each stream. One is then fetched while others are checked, compressed or synced. */
    private static final int SEGMENTS_AT_ONCE = 3;

    /** The call may work later, or at another replica. */
    private static final class Unavailable extends RuntimeException {
        Unavailable(String why) {
            super(why);
        }
    }

    private final List<AdminClient> nodes;

    /** The node in use. Any node serves any call, so the next takes over when one fails. */
    private final AtomicInteger inUse = new AtomicInteger();

    private final EarlierBackup earlier;

    public Backup(List<AdminClient> nodes) {
        this(nodes, EarlierBackup.none());
    }

    Backup(List<AdminClient> nodes, EarlierBackup earlier) {
        this.nodes = nodes;
        this.earlier = earlier;
    }

    public Manifest into(Path folder) throws IOException {
        requireNew(folder);
        try {
            return write(folder);
        } catch (UncheckedIOException e) {
            throw new CommandFailure("the backup failed: can't write to " + folder + ": " + e.getMessage(), e);
        }
    }

    private Manifest write(Path folder) throws IOException {
        Disk disk = create(folder);
        Manifest manifest;
        try {
            manifest = copyShards(disk, folder);
        } finally {
            disk.delete(IMAGES);
        }
        Encoder bytes = new Encoder();
        manifest.write(bytes);
        earlier.syncLinks();
        bytes.list(BackupFile.allIn(folder, earlier.taken()), BackupFile::write);
        Format.BACKUP.write(disk, MANIFEST, isSealed(manifest) ? FeatureLevel.V0_7 : FeatureLevel.V0_2, bytes);
        report(manifest);
        return manifest;
    }

    /** A leader that changes takes its image with it, so the images are fetched first and the slow histories after. */
    private Manifest copyShards(Disk disk, Path folder) {
        Manifest manifest = retry(_ -> {
            Manifest cut = Manifest.read(new Decoder(fetch("POST", "/v1/backup")));
            forEach(cut, part -> fetchImage(part, isSealed(cut), disk));
            return cut;
        });
        forEach(manifest, part -> {
            ShardFiles files = new ShardFiles(disk, part.shard());
            Pieces image = fetchedImage(part, disk);
            SealedCopy.Source replica = replicaOf(manifest.placement().shard(part.shard()), isSealed(manifest));
            if (isSealed(manifest)) {
                new SealedCopy(files, replica, NodeConfig.LOG_SEGMENT_BYTES, name -> earlier.take(name, folder))
                        .write(image, part.taken().historyEnd(), tasks -> atOnce(tasks, SEGMENTS_AT_ONCE));
            } else {
                files.write(image, part.taken().historyEnd(), replica);
            }
        });
        return manifest;
    }

    /** A cluster that may still go back to an earlier release gets a backup that that release can restore. */
    private static boolean isSealed(Manifest manifest) {
        return manifest.placement().featureLevel().atLeast(FeatureLevel.V0_7);
    }

    /** The backup is good whatever comes of this. At worst, the alert about an old one fires. */
    private void report(Manifest manifest) {
        try {
            String expects = LaterGateways.areExpected(manifest.placement()) ? "&expects_gateways=1" : "";
            retry(_ -> fetch("PUT", "/v1/backup/last?taken_at_ms=" + manifest.takenAtMs() + expects));
        } catch (CommandFailure e) {
            System.err.println("The backup is complete, but the cluster couldn't be told so: " + e.getMessage());
        }
    }

    static void requireNew(Path folder) {
        String[] inside = folder.toFile().list();
        if (Files.exists(folder) && (inside == null || inside.length > 0)) {
            throw new CommandFailure(folder + " must be a new or empty folder");
        }
    }

    /** Only its owner may read it, since it holds payment tokens. */
    static Disk create(Path folder) throws IOException {
        Files.setPosixFilePermissions(Files.createDirectories(folder), PosixFilePermissions.fromString("rwx------"));
        return FileDisk.failingWhenFull(folder);
    }

    private void fetchImage(Manifest.Part part, boolean isSealed, Disk disk) {
        Disk.File file = disk.open(IMAGES + '/' + part.shard());
        try {
            file.truncate(0);
            int size = 0;
            byte[] piece;
            do {
                piece = fetch(
                        "GET",
                        "/v1/backup/" + part.shard() + "/image?cut=" + part.cut() + "&from=" + size
                                + (isSealed ? BINARY : ""));
                file.write(size, piece, piece.length);
                size += piece.length;
            } while (piece.length > 0 && size < part.taken().imageBytes());
        } finally {
            file.close();
        }
        if (!part.taken().describes(fetchedImage(part, disk))) {
            throw new Unavailable("shard " + part.shard() + " changed its leader");
        }
    }

    /** It stays on the disk, since a node's heap may be far larger than this command's. */
    private static Pieces fetchedImage(Manifest.Part part, Disk disk) {
        String name = IMAGES + '/' + part.shard();
        return Pieces.readBy(Math.toIntExact(disk.size(name)), (from, length) -> disk.read(name, from, length));
    }

    /** Stays with one replica until it fails. */
    private SealedCopy.Source replicaOf(Shard shard, boolean isSealed) {
        AtomicInteger working = new AtomicInteger(shard.id() % shard.replicas());
        return new BackupSource(shard.id(), target -> {
            int first = working.get();
            return retry(tries -> {
                int replicaId = (first + tries) % shard.replicas();
                byte[] data = fetch("GET", target + "&slot=" + replicaId + (isSealed ? BINARY : ""));
                working.compareAndSet(first, replicaId);
                return data;
            });
        });
    }

    private static void forEach(Manifest manifest, Consumer<Manifest.Part> action) {
        atOnce(manifest.parts().stream().map(part -> () -> action.accept(part)), STREAMS);
    }

    private static void atOnce(Stream<Runnable> tasks, int most) {
        tasks.gather(Gatherers.mapConcurrent(most, task -> {
                    task.run();
                    return task;
                }))
                .forEach(_ -> {});
    }

    private byte[] fetch(String method, String path) {
        try {
            int node = inUse.get();
            List<byte[]> bytes = new ArrayList<>();
            AdminClient.Answer answer = path.endsWith(BINARY)
                    ? nodes.get(node).download(path, bytes::add)
                    : nodes.get(node).send(method, path, "");
            if (answer.isOk()) {
                return bytes.isEmpty() ? answer.json().path("data").binaryValue() : bytes.getFirst();
            }
            inUse.compareAndSet(node, (node + 1) % nodes.size());
            throw answer.isRetriable() ? new Unavailable(answer.detail()) : new CommandFailure(answer.detail());
        } catch (InterruptedException e) {
            throw new CommandFailure("interrupted", e);
        }
    }

    private static <T> T retry(IntFunction<T> attempt) {
        for (int tries = 0; ; tries++) {
            try {
                return attempt.apply(tries);
            } catch (Unavailable e) {
                if (tries == MAX_TRIES) {
                    throw new CommandFailure("the backup failed: " + e.getMessage(), e);
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }
}
