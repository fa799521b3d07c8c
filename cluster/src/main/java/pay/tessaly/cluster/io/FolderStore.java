package pay.tessaly.cluster.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import pay.tessaly.cluster.host.ObjectStore;

/**
 * Objects as files, in a folder that several processes or machines may share. Each is written and synced under a hidden
 * name, and then renamed or linked. The folder itself is never made here: if it is missing, its volume may be, and that
 * must not read as "no such object".
 */
public final class FolderStore implements ObjectStore {
    private static final int THREADS = 16;

    /** The JDK copies through a native buffer of the transfer's size, and keeps that buffer for the thread. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    /** Opens a file or a folder for reading. */
    interface Opener {
        FileChannel open(Path path) throws IOException;
    }

    private final Path root;
    private final Opener opener;
    private final Set<Path> durableFolders = ConcurrentHashMap.newKeySet();
    private final StoreThreads threads = new StoreThreads(THREADS);
    private final StoreThreads rangeThreads = new StoreThreads(THREADS);

    public FolderStore(Path folder) {
        this(folder, FileChannel::open);
    }

    FolderStore(Path folder, Opener opener) {
        this.opener = opener;
        root = folder.toAbsolutePath().normalize();
        durableFolders.add(root);
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content) {
        return call("write", name, () -> publish(root.resolve(name), content, true))
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String name, byte[] content) {
        return call("write", name, () -> publish(root.resolve(name), content, false));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name) {
        return read(threads, name, 0, Integer.MAX_VALUE);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name, int from, int length) {
        return read(rangeThreads, name, from, length);
    }

    private CompletableFuture<Optional<byte[]>> read(StoreThreads readers, String name, int from, int length) {
        return call(readers, "read", name, () -> unlessAbsent(name, () -> read(root.resolve(name), from, length)));
    }

    private byte[] read(Path path, int from, int length) throws IOException {
        try (FileChannel file = opener.open(path)) {
            ByteBuffer content = ByteBuffer.allocate(Math.clamp(file.size() - from, 0, length));
            file.position(from);
            while (content.position() < content.capacity()) {
                if (file.read(nextPart(content)) < 0) {
                    throw new IOException("it shrank while it was read");
                }
            }
            return content.array();
        }
    }

    /**
     * A network file system remembers that a name was missing, and NFS does so for up to a minute. Opening a folder makes it ask the
     * server about that folder's names again. So a name counts as absent only after each folder above it was opened.
     */
    private <T> Optional<T> unlessAbsent(String name, StoreThreads.Io<T> reading) throws IOException {
        try {
            return Optional.of(reading.run());
        } catch (NoSuchFileException _) {
            try {
                Path folder = root;
                for (Path part : Path.of(name)) {
                    opener.open(folder).close();
                    folder = folder.resolve(part);
                }
                return Optional.of(reading.run());
            } catch (NoSuchFileException _) {
                requireRoot();
                return Optional.empty();
            }
        }
    }

    @Override
    public CompletableFuture<List<String>> list(String folder, String after) {
        return call(
                "list",
                folder,
                () -> unlessAbsent(folder, () -> namesIn(root.resolve(folder), after))
                        .orElse(List.of()));
    }

    private static List<String> namesIn(Path folder, String after) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            return children.map(child -> String.valueOf(child.getFileName()))
                    .filter(child -> !child.startsWith(".") && child.compareTo(after) > 0)
                    .sorted()
                    .toList();
        }
    }

    /** Until then a folder that has vanished is never made again, or uploads would go into the mount point of a lost volume. */
    @Override
    public void startAfresh(String folder) {
        Path top = root.resolve(folder);
        durableFolders.removeIf(inside -> inside.startsWith(top) && !inside.equals(top));
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return call("delete", name, () -> {
                    requireRoot();
                    return Files.deleteIfExists(root.resolve(name));
                })
                .thenAccept(_ -> {});
    }

    private boolean publish(Path path, byte[] content, boolean replaces) throws IOException {
        Path folder = requireNonNull(path.getParent());
        makeDurable(folder);
        Path draft = folder.resolve("." + UUID.randomUUID());
        boolean written = true;
        try {
            write(draft, content);
            if (replaces) {
                Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            } else {
                Files.createLink(path, draft);
            }
        } catch (FileAlreadyExistsException _) {
            written = false;
        } finally {
            Files.deleteIfExists(draft);
        }
        // Also for a name that was taken: its writer may have died before this step.
        sync(folder);
        return written;
    }

    private static void write(Path path, byte[] content) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            ByteBuffer rest = ByteBuffer.wrap(content);
            while (rest.position() < content.length) {
                file.write(nextPart(rest));
            }
            file.force(false);
        }
    }

    private static ByteBuffer nextPart(ByteBuffer buffer) {
        return buffer.limit(buffer.position() + Math.min(buffer.capacity() - buffer.position(), MAX_TRANSFER_BYTES));
    }

    private void makeDurable(Path folder) throws IOException {
        if (!durableFolders.contains(folder)) {
            Path parent = requireNonNull(folder.getParent());
            makeDurable(parent);
            try {
                Files.createDirectory(folder);
            } catch (FileAlreadyExistsException _) {
                // Whoever made it may not have synced it yet.
            }
            sync(parent);
            durableFolders.add(folder);
        }
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    private void requireRoot() throws IOException {
        if (!Files.isDirectory(root)) {
            throw new NoSuchFileException(root.toString());
        }
    }

    private <T> CompletableFuture<T> call(String verb, String name, StoreThreads.Io<T> io) {
        return call(threads, verb, name, io);
    }

    private <T> CompletableFuture<T> call(StoreThreads callers, String verb, String name, StoreThreads.Io<T> io) {
        return callers.call(verb + ' ' + root.resolve(name), () -> {
            try {
                return io.run();
            } catch (IOException | UncheckedIOException failure) {
                throw new IOException(causeOf(failure), failure);
            }
        });
    }

    private String causeOf(Exception failure) {
        if (!Files.isDirectory(root)) {
            return "there is no folder " + root + "; is it mounted?";
        }
        return switch (failure) {
            case NoSuchFileException _ -> root + " lacks a folder that it had before; is it mounted?";
            case AccessDeniedException denied -> "this user has no permission for " + denied.getFile();
            default -> failure.toString();
        };
    }
}
