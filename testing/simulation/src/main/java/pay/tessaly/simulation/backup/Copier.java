package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.store.SealedCopy;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.engine.backup.BackupSource;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.simulation.restore.TotalLoss;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Takes backups through the API, one after another, whatever fails meanwhile. */
final class Copier implements Copies {
    record Copy(Manifest manifest, Map<Integer, byte[]> images) {}

    private final World world;
    private final List<Copy> copies = new ArrayList<>();

    Copier(World world) {
        this.world = world;
    }

    void start() {
        later();
    }

    /** Lets time pass until it has one. */
    Copy takeOne() {
        start();
        Violation.unless(world.time().passUntil(() -> !copies.isEmpty(), 60_000), "no backup is taken");
        return copies.getFirst();
    }

    List<Copy> copies() {
        return copies;
    }

    @Override
    public int count() {
        return copies.size();
    }

    @Override
    public Runnable pick() {
        List<Copy> midSplit = copies.stream()
                .filter(each -> TotalLoss.isSplitting(each.manifest().placement()))
                .toList();
        world.time().count("restores from the middle of a split", midSplit.isEmpty() ? 0 : 1);
        Copy copy = world.time().any(midSplit.isEmpty() ? copies : midSplit);
        Disk backup = write(copy);
        return () -> new RestoreSteps(world).startAndPromote(copy, backup);
    }

    private void begin() {
        if (world.isFaulty() || copies.isEmpty()) {
            fetch("POST", "/v1/backup", this::fetchImages);
        }
    }

    /** Takes the first one now, and through this node. */
    void startAt(Machine machine) {
        world.client().call(machine, "POST", "/v1/backup", "", reply -> take(reply, this::fetchImages));
    }

    private void fetchImages(byte[] manifest) {
        fetchImages(new Copy(Manifest.read(new Decoder(manifest)), new HashMap<>()));
    }

    private void later() {
        world.time().afterMs(world.time().between(1, 1500), this::begin);
    }

    /** These images are smaller than one piece. */
    private void fetchImages(Copy copy) {
        if (copy.images.size() == copy.manifest.parts().size()) {
            copies.add(copy);
            world.time().count("backups", 1);
            later();
            return;
        }
        Manifest.Part part = copy.manifest.parts().get(copy.images.size());
        fetch("GET", "/v1/backup/" + part.shard() + "/image?cut=" + part.cut(), image -> {
            if (part.taken().describes(Pieces.of(image))) {
                copy.images.put(part.shard(), image);
                fetchImages(copy);
            } else {
                later();
            }
        });
    }

    private void fetch(String method, String target, Consumer<byte[]> then) {
        world.client().call(method, target, "", reply -> take(reply, then));
    }

    private void take(Reply reply, Consumer<byte[]> then) {
        if (reply.isSuccess()) {
            then.accept(reply.body().path("data").binaryValue());
        } else {
            Violation.unless(reply.isRetriable(), "a backup failed: %s", reply);
            world.time().count("backups given up", 1);
            later();
        }
    }

    /** Adds the histories, which can be fetched at any later time. */
    Disk write(Copy copy) {
        Disk none = MemoryDisk.spare(world.time());
        return write(
                copy, isSealed(copy) && copies.size() > 1 ? write(world.time().any(copies), none) : none);
    }

    private static boolean isSealed(Copy copy) {
        return copy.manifest.placement().featureLevel().atLeast(FeatureLevel.V0_7);
    }

    /** @param other an earlier backup, whose segments it takes */
    Disk write(Copy copy, Disk other) {
        Disk disk = MemoryDisk.spare(world.time());
        for (Manifest.Part part : copy.manifest.parts()) {
            String slot = "&slot=" + world.time().random().nextLong(3);
            var source = new BackupSource(
                    part.shard(),
                    target -> world.client().get(target + slot).path("data").binaryValue());
            ShardFiles files = new ShardFiles(disk, part.shard());
            Pieces image = Pieces.of(requireNonNull(copy.images.get(part.shard())));
            if (isSealed(copy)) {
                new SealedCopy(files, source, world.shape().logSegmentBytes(), name -> share(name, other, disk))
                        .write(image, part.taken().historyEnd(), tasks -> tasks.forEach(Runnable::run));
            } else {
                files.write(image, part.taken().historyEnd(), source);
            }
        }
        return disk;
    }

    private boolean share(String name, Disk from, Disk to) {
        byte[] file = from.read(name);
        if (file != null) {
            to.replace(name, file);
            world.time().count("segments that backups share", 1);
        }
        return file != null;
    }
}
