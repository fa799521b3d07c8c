package pay.tessaly.cluster.io;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Disk;

/** A data folder on a real file system, locked against other processes and closed to other users. */
public final class FileDisk implements Disk {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    private static final long FULL_BYTES = 1 << 20;
    private static final long SECOND_NS = 1_000_000_000;

    /** The JDK copies a write through a native buffer of its size, and keeps that buffer for the thread. */
    private static final int MAX_WRITE_BYTES = 1 << 20;

    private static final long LEAST_SPARE_BYTES = 64 << 20;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int SECTOR_BYTES = 512;
    private static final Set<StandardOpenOption> FOR_WRITING =
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);

    private interface Io<T> {
        T run() throws IOException;
    }

    private final Path root;
    private final FileStore volume;

    /** Null if the folder is only read. */
    private final @Nullable FileLock lock;

    private final boolean waitsForRoom;

    private volatile LongConsumer syncObserver = _ -> {};
    private volatile long freeBytes;
    private volatile long freeBytesAtNs = System.nanoTime() - 2 * SECOND_NS;

    /** For a node: a write to a full volume waits until there is room. */
    public FileDisk(Path folder) {
        this(folder, true, true);
    }

    /** For a command: a write to a full volume fails. */
    public static FileDisk failingWhenFull(Path folder) {
        return new FileDisk(folder, true, false);
    }

    /** Takes no lock and makes no file, so the folder may be on a read-only volume. */
    public static FileDisk readOnly(Path folder) {
        return new FileDisk(folder, false, false);
    }

    private FileDisk(Path folder, boolean writable, boolean waitsForRoom) {
        this.waitsForRoom = waitsForRoom;
        root = folder.toAbsolutePath();
        makeFolders(root);
        volume = io(() -> Files.getFileStore(root));
        FileLock taken = !writable
                ? null
                : io(() -> FileChannel.open(root.resolve("lock"), FOR_WRITING, OwnerOnly.FILE)
                        .tryLock());
        if (writable && taken == null) {
            throw new IllegalArgumentException("another process is using the data folder " + root);
        }
        lock = taken;
        if (writable) {
            OwnerOnly.restrict(root);
        }
    }

    @Override
    public File open(String name) {
        Path path = root.resolve(name);
        if (lock == null) {
            return new OpenFile(path, io(() -> FileChannel.open(path, StandardOpenOption.READ)));
        }
        File file = openForWriting(path);
        syncFolder(folderOf(path));
        return file;
    }

    /** A new file's name isn't durable yet. */
    private File openForWriting(Path path) {
        return new OpenFile(path, whenRoom(() -> {
            makeFolders(folderOf(path));
            return FileChannel.open(path, FOR_WRITING, OwnerOnly.FILE);
        }));
    }

    @Override
    public byte @Nullable [] read(String name) {
        Path path = root.resolve(name);
        try (FileChannel channel = FileChannel.open(path)) {
            return new OpenFile(path, channel).read(0, Math.toIntExact(channel.size()));
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public byte[] read(String name, long position, int length) {
        Path path = root.resolve(name);
        try (FileChannel channel = FileChannel.open(path)) {
            return new OpenFile(path, channel).read(position, length);
        } catch (NoSuchFileException _) {
            return new byte[0];
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void replace(String name, Pieces content) {
        File draft = openForWriting(root.resolve(name + ".new"));
        // An empty file has only its name, which the renaming makes durable.
        if (draft.size() > 0 || content.size() > 0) {
            draft.truncate(0);
            content.forEachStretch(draft::write);
            draft.sync();
        }
        draft.close();
        rename(name + ".new", name);
    }

    @Override
    public void rename(String from, String to) {
        whenRoom(() -> {
            makeFolders(folderOf(root.resolve(to)));
            return Files.move(root.resolve(from), root.resolve(to), StandardCopyOption.ATOMIC_MOVE);
        });
        syncFolder(folderOf(root.resolve(to)));
    }

    /** A copy may get the number of a deleted inode, but no tool can set the time at which an inode was made. */
    @Override
    public long size(String name) {
        return root.resolve(name).toFile().length();
    }

    @Override
    public long identity(String name) {
        try {
            Map<String, Object> file = Files.readAttributes(root.resolve(name), "unix:ino,creationTime");
            FileTime made = (FileTime) requireNonNull(file.get("creationTime"));
            return (made.to(TimeUnit.NANOSECONDS) + 31 * (Long) requireNonNull(file.get("ino"))) & Long.MAX_VALUE;
        } catch (NoSuchFileException _) {
            return 0;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public Inode inode(String name) {
        Path path = root.resolve(name);
        return Files.exists(path)
                ? new Inode((Long) io(() -> Files.getAttribute(path, "unix:ino")), Libc.generationOf(path))
                : Inode.NONE;
    }

    @Override
    public List<String> list(String folder) {
        try (Stream<Path> children = Files.list(root.resolve(folder))) {
            return children.map(child -> String.valueOf(child.getFileName())).toList();
        } catch (NoSuchFileException | NotDirectoryException _) {
            return List.of();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void delete(String name) {
        list(name).forEach(child -> delete(name + '/' + child));
        if (io(() -> Files.deleteIfExists(root.resolve(name)))) {
            syncFolder(folderOf(root.resolve(name)));
        }
    }

    @Override
    public void timeSyncs(LongConsumer observer) {
        syncObserver = observer;
    }

    @Override
    public long freeBytes() {
        if (System.nanoTime() - freeBytesAtNs > SECOND_NS) {
            freeBytes = io(volume::getUsableSpace);
            freeBytesAtNs = System.nanoTime();
        }
        return freeBytes;
    }

    /** Half of what the heap leaves of the machine or the container. The JVM's own needs and the page cache have the rest. */
    @Override
    public long spareMemoryBytes() {
        long total =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.max(LEAST_SPARE_BYTES, (total - Runtime.getRuntime().maxMemory()) / 2);
    }

    /** Has the page cache forget a file, so that the next reads of it wait for the disk. */
    public void dropFromCache(String name) {
        Libc.dropFromCache(root.resolve(name));
    }

    /** Leaves the folder to other processes. This one must not use it again. */
    public void unlock() {
        FileLock held = requireNonNull(lock);
        io(() -> {
            held.channel().close();
            return held;
        });
    }

    private static void waitForRoom() {
        LOG.warn("the disk is full; waiting for room");
        LockSupport.parkNanos(SECOND_NS);
    }

    private <T> T whenRoom(Io<T> write) {
        while (true) {
            try {
                return io(write);
            } catch (UncheckedIOException failure) {
                if (!waitsForRoom
                        || (io(volume::getUsableSpace) > FULL_BYTES
                                && !String.valueOf(failure.getMessage()).contains("No space left"))) {
                    throw failure;
                }
                waitForRoom();
            }
        }
    }

    private static void makeFolders(Path folder) {
        if (!Files.isDirectory(folder)) {
            makeFolders(folderOf(folder));
            io(() -> Files.createDirectories(folder, OwnerOnly.FOLDER));
            syncFolder(folderOf(folder));
        }
    }

    private static Path folderOf(Path path) {
        return requireNonNull(path.getParent());
    }

    private static void syncFolder(Path folder) {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static <T> T io(Io<T> action) {
        try {
            return action.run();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private final class OpenFile implements File {
        private final Path path;
        private final FileChannel channel;
        private @Nullable Arena mappings;
        private @Nullable MemorySegment whole;
        private boolean hasWarnedOfHoles;

        OpenFile(Path path, FileChannel channel) {
            this.path = path;
            this.channel = channel;
        }

        @Override
        public long size() {
            return io(channel::size);
        }

        @Override
        public byte[] read(long position, int length) {
            ByteBuffer buffer = ByteBuffer.allocate(length);
            try {
                fill(buffer, position);
            } catch (IOException failure) {
                if (!channel.isOpen() || !Files.isRegularFile(path)) {
                    throw new UncheckedIOException(failure);
                }
                LOG.warn("{} has a sector that can't be read: {}", path, failure.getMessage());
                fillBySector(buffer, position);
            }
            return buffer.position() < length ? Arrays.copyOf(buffer.array(), buffer.position()) : buffer.array();
        }

        @Override
        public MemorySegment map(long position, long length) {
            MemorySegment mapped = io(() -> channel.map(FileChannel.MapMode.READ_ONLY, position, length, arena()));
            Libc.adviseRandomAccess(mapped);
            return mapped;
        }

        @Override
        public MemorySegment load(long position, long length) {
            MemorySegment loaded = arena().allocate(length, CACHE_LINE_BYTES);
            for (long done = 0; done < length; done += MAX_WRITE_BYTES) {
                loaded.asSlice(done).copyFrom(MemorySegment.ofArray(read(position + done, (int)
                        Math.min(MAX_WRITE_BYTES, length - done))));
            }
            return loaded.asReadOnly();
        }

        /** The mapping is only asked about, and never read. */
        @Override
        public boolean prefetch(long position, int length) {
            MemorySegment all = whole == null ? map(0, size()) : whole;
            whole = all;
            long start = Math.min(position, all.byteSize());
            MemorySegment stretch = all.asSlice(start, Math.min(length, all.byteSize() - start));
            if (stretch.byteSize() == 0 || stretch.isLoaded()) {
                return true;
            }
            Libc.readAhead(stretch);
            return false;
        }

        @SuppressWarnings("MustBeClosedChecker") // It is closed with the file.
        private Arena arena() {
            if (mappings == null) {
                mappings = Arena.ofShared();
            }
            return mappings;
        }

        private void fill(ByteBuffer buffer, long start) throws IOException {
            int got = 0;
            while (buffer.hasRemaining() && got >= 0) {
                got = channel.read(buffer, start + buffer.position());
            }
        }

        private void fillBySector(ByteBuffer buffer, long start) {
            int end = Math.clamp(size() - start, 0, buffer.capacity());
            while (buffer.position() < end) {
                long inSector = SECTOR_BYTES - (start + buffer.position()) % SECTOR_BYTES;
                buffer.limit((int) Math.min(end, buffer.position() + inSector));
                try {
                    fill(buffer, start);
                } catch (IOException _) {
                    // It stays zeros.
                }
                buffer.position(buffer.limit());
            }
        }

        @Override
        public void write(long position, byte[] bytes, int length) {
            int written = 0;
            while (written < length) {
                int from = written;
                written += whenRoom(() -> channel.write(
                        ByteBuffer.wrap(bytes, from, Math.min(length - from, MAX_WRITE_BYTES)), position + from));
            }
        }

        @Override
        public void truncate(long size) {
            io(() -> channel.truncate(size));
        }

        @Override
        public void punchHole(long position, long length) {
            if (!Libc.punchHole(path, position, length) && !hasWarnedOfHoles) {
                hasWarnedOfHoles = true;
                LOG.warn(
                        "{} keeps the space of its sealed and evicted history, since no hole could be punched in it; use ext4 or XFS",
                        path);
            }
        }

        /** Never tried twice: after a failure the kernel may have dropped the pages, and would report success. */
        @Override
        public void sync() {
            long startNs = System.nanoTime();
            io(() -> {
                channel.force(false);
                return channel;
            });
            syncObserver.accept((System.nanoTime() - startNs) / 1000);
        }

        @Override
        public void close() {
            if (mappings != null) {
                mappings.close();
            }
            io(() -> {
                channel.close();
                return channel;
            });
        }
    }
}
