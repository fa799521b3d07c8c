package pay.tessaly.simulation.world;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Disk;

/** A data folder that keeps no more than {@link Disk} promises. */
public final class MemoryDisk implements Disk {
    static final class FailedSync extends UncheckedIOException {
        FailedSync() {
            super(new IOException("Input/output error"));
        }
    }

    private static final long ROOMY_BYTES = 1L << 40;

    private final Timeline time;
    private long syncUs;
    private final NavigableMap<String, MemoryFile> files = new TreeMap<>();
    private final NavigableMap<String, Long> identities = new TreeMap<>();
    private long lastIdentity = 1;
    private @Nullable NodeProcess user;
    private @Nullable LongUnaryOperator syncCostUs;
    private int stepsToPowerCut;
    private boolean failsNextSync;
    private boolean nearlyFull;
    private double coldShare;

    MemoryDisk(Timeline time) {
        this.time = time;
        syncUs = time.between(100, 4000);
    }

    /** An empty disk for a tool to write to, at no cost in time. */
    public static MemoryDisk spare(Timeline time) {
        MemoryDisk disk = new MemoryDisk(time);
        disk.mount(new NodeProcess(time, "a tool"));
        return disk;
    }

    void mount(NodeProcess process) {
        user = process;
    }

    void losePower() {
        files.values().forEach(file -> file.losePower(time));
    }

    /** The power fails in the middle of a later write, sync or deletion. 0 calls it off. */
    public void cutPowerAtStep(int steps) {
        stepsToPowerCut = steps;
    }

    public void failNextSync(boolean fails) {
        failsNextSync = fails;
    }

    /** From now on, this share of the looks into the page cache finds nothing there. */
    public void setColdShare(double share) {
        coldShare = share;
    }

    public void setNearlyFull(boolean full) {
        nearlyFull = full;
    }

    /** Damages one file, and returns its name. The few large files are as likely as the many log segments. */
    public String flipBit() {
        String kind = time.any(List.of("", "history", "segments", "checkpoint", "index"));
        List<String> names = files.keySet().stream()
                .filter(name -> name.endsWith(kind) || name.contains(kind + '/'))
                .toList();
        String name = names.isEmpty() ? "nothing" : time.any(names);
        Optional.ofNullable(files.get(name)).ifPresent(file -> file.flipBit(time));
        return name;
    }

    /** A wrong or misplaced write, or with zeros an unreadable sector. Returns false if the file has no such stretch. */
    public boolean damage(String name, long position, byte[] bytes) {
        MemoryFile file = files.get(name);
        return file != null && file.damage((int) position, bytes);
    }

    /** The file is gone, as after a repair of the file system. */
    public void lose(String name) {
        files.remove(name);
    }

    /** Whether a file that is in use still holds damage. */
    public boolean isDamaged() {
        return files.keySet().stream().anyMatch(name -> !name.startsWith("set-aside/") && isDamaged(name));
    }

    public boolean isDamaged(String name) {
        MemoryFile file = files.get(name);
        return file != null && file.isDamaged();
    }

    /** What {@code du} says of a folder: its files, without their holes. */
    public long allocatedBytes(String folder) {
        return files.subMap(folder + '/', folder + '0').values().stream()
                .mapToLong(MemoryFile::allocatedBytes)
                .sum();
    }

    /** A snapshot of the volume. */
    public MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk(time);
        files.forEach((name, file) -> copy.files.put(name, file.copy()));
        copy.identities.putAll(identities);
        copy.lastIdentity = lastIdentity;
        return copy;
    }

    /** What {@code cp} or {@code tar} makes: the same bytes in other files. */
    public MemoryDisk copyFiles() {
        MemoryDisk copy = copy();
        copy.identities.replaceAll((_, _) -> ++copy.lastIdentity);
        return copy;
    }

    /** What a slow {@code cp} makes, which comes to the files with these names only when the disk has become the later one. */
    public MemoryDisk copyFiles(Predicate<String> names, MemoryDisk later) {
        MemoryDisk copy = copy();
        copy.files.keySet().removeIf(names);
        copy.identities.keySet().removeIf(names);
        later.files.keySet().stream().filter(names).forEach(name -> {
            copy.files.put(name, requireNonNull(later.files.get(name)).copy());
            copy.identities.put(name, 0L);
        });
        return copy.copyFiles();
    }

    /** Like {@link #copy}, with what only the page cache has. */
    public MemoryDisk copyAsRead() {
        MemoryDisk copy = copy();
        copy.files.forEach((name, file) -> {
            byte[] content = requireNonNull(read(name));
            file.write(0, content, content.length);
            file.sync();
        });
        return copy;
    }

    /** What {@code rsync --delete} makes of this disk from a copy: it replaces only the files that have changed. */
    public MemoryDisk syncedFrom(MemoryDisk earlier) {
        MemoryDisk synced = earlier.copy();
        synced.lastIdentity = Math.max(lastIdentity, earlier.lastIdentity);
        synced.identities.replaceAll(
                (name, _) -> Arrays.equals(read(name), earlier.read(name)) ? identity(name) : ++synced.lastIdentity);
        return synced;
    }

    private void step() {
        if (stepsToPowerCut > 0 && --stepsToPowerCut == 0) {
            time.count("power cuts inside a disk operation", 1);
            requireNonNull(user).die();
            losePower();
            throw new NodeProcess.Death();
        }
    }

    /** From now on, a sync takes from half to twice this. */
    public void setSyncUs(long typicalUs) {
        syncUs = typicalUs;
    }

    /** From now on, a sync of so many bytes of a file takes so many microseconds longer. */
    public void chargeForSyncs(LongUnaryOperator costUs) {
        syncCostUs = costUs;
    }

    private void waitForDevice() {
        step();
        requireNonNull(user).block(time.random().nextLong(syncUs / 2, 2 * syncUs));
    }

    @Override
    public File open(String name) {
        step();
        if (!files.containsKey(name)) {
            identities.put(name, ++lastIdentity);
        }
        File file = new OpenFile(files.computeIfAbsent(name, _ -> new MemoryFile()));
        syncFolder();
        return file;
    }

    /** Where syncs nest, these would only add to the others' error. */
    private void syncFolder() {
        if (time.ownStacks != null) {
            waitForDevice();
        }
    }

    @Override
    public byte @Nullable [] read(String name) {
        MemoryFile file = files.get(name);
        return file == null ? null : file.read(0, file.size());
    }

    @Override
    public byte[] read(String name, long position, int length) {
        MemoryFile file = files.get(name);
        return file == null ? new byte[0] : file.read(position, length);
    }

    @Override
    public void replace(String name, Pieces content) {
        waitForDevice();
        MemoryFile file = new MemoryFile();
        content.forEachStretch(file::write);
        file.sync();
        files.put(name, file);
        identities.put(name, ++lastIdentity);
        waitForDevice();
    }

    @Override
    public void rename(String from, String to) {
        step();
        List<String> inside = List.copyOf(files.subMap(from + '/', from + '0').keySet());
        for (String name : inside.isEmpty() ? List.of(from) : inside) {
            files.put(to + name.substring(from.length()), Objects.requireNonNull(files.remove(name)));
            identities.put(to + name.substring(from.length()), Objects.requireNonNullElse(identities.remove(name), 1L));
        }
        waitForDevice();
    }

    @Override
    public long size(String name) {
        MemoryFile file = files.get(name);
        return file == null ? 0 : file.size();
    }

    @Override
    public long identity(String name) {
        return files.containsKey(name) ? identities.getOrDefault(name, 1L) : 0;
    }

    @Override
    public Inode inode(String name) {
        return new Inode(identity(name), 0);
    }

    @Override
    public List<String> list(String folder) {
        return files.subMap(folder + '/', folder + '0').keySet().stream()
                .map(name -> name.substring(folder.length() + 1))
                .map(name -> name.indexOf('/') < 0 ? name : name.substring(0, name.indexOf('/')))
                .distinct()
                .toList();
    }

    @Override
    public void delete(String name) {
        list(name).forEach(child -> delete(name + '/' + child));
        step();
        identities.remove(name);
        if (files.remove(name) != null) {
            syncFolder();
        }
    }

    @Override
    public void timeSyncs(LongConsumer observer) {}

    @Override
    public long freeBytes() {
        return nearlyFull ? 1 << 24 : ROOMY_BYTES;
    }

    private final class OpenFile implements File {
        private final MemoryFile file;
        private boolean closed;

        OpenFile(MemoryFile file) {
            this.file = file;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public byte[] read(long position, int length) {
            Violation.unless(!closed, "a closed file is read, which would stop a real node");
            return file.read(position, length);
        }

        @Override
        public MemorySegment map(long position, long length) {
            return file.map(position, length);
        }

        @Override
        public void write(long position, byte[] bytes, int length) {
            file.write(position, bytes, length);
            step();
        }

        @Override
        public boolean prefetch(long position, int length) {
            Violation.unless(!closed, "a closed file is asked about, which would stop a real node");
            boolean isCold = coldShare > 0 && time.chance(coldShare);
            if (isCold) {
                time.count("pages that weren't cached", 1);
            }
            return !isCold;
        }

        @Override
        public void truncate(long size) {
            file.truncate(size);
            step();
        }

        @Override
        public void punchHole(long position, long length) {
            int zeros = (int) Math.min(length, size() - position);
            if (zeros > 0) {
                file.punchHole((int) position, zeros);
                step();
            }
        }

        @Override
        public void sync() {
            waitForDevice();
            if (failsNextSync) {
                failsNextSync = false;
                time.count("failed syncs", 1);
                file.losePower(time);
                throw new FailedSync();
            }
            if (syncCostUs != null) {
                requireNonNull(user).blockForDevice(syncCostUs.applyAsLong(file.unsyncedBytes()));
            }
            file.sync();
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}
