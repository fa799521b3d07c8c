package pay.tessaly.daemon.rehearsal;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Disk;

/** A data folder in the heap, so that a rehearsal neither takes a real disk's time nor leaves anything on it. */
final class HeapDisk implements Disk {
    private static final long FREE_BYTES = 1L << 40;
    private static final long MAP_ALIGNMENT = 64;

    private final Map<String, HeapFile> files = new ConcurrentHashMap<>();

    @Override
    public File open(String name) {
        return files.computeIfAbsent(name, _ -> new HeapFile());
    }

    @Override
    public byte @Nullable [] read(String name) {
        return files.containsKey(name) ? read(name, 0, Integer.MAX_VALUE) : null;
    }

    @Override
    public byte[] read(String name, long position, int length) {
        return files.getOrDefault(name, new HeapFile()).read(position, length);
    }

    @Override
    public void replace(String name, Pieces content) {
        var file = new HeapFile();
        content.forEachStretch(file::write);
        files.put(name, file);
    }

    @Override
    public void rename(String from, String to) {
        files.forEach((name, file) -> {
            if (isWithin(name, from) && files.remove(name, file)) {
                files.put(to + name.substring(from.length()), file);
            }
        });
    }

    /** Its files are never copied. */
    @Override
    public long size(String name) {
        byte[] content = read(name);
        return content == null ? 0 : content.length;
    }

    @Override
    public Inode inode(String name) {
        return Inode.NONE;
    }

    @Override
    public long identity(String name) {
        return read(name) == null ? 0 : 1;
    }

    @Override
    public List<String> list(String folder) {
        String prefix = folder.isEmpty() ? "" : folder + '/';
        return files.keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .toList();
    }

    @Override
    public void delete(String name) {
        files.keySet().removeIf(each -> isWithin(each, name));
    }

    private static boolean isWithin(String name, String fileOrFolder) {
        return name.equals(fileOrFolder) || name.startsWith(fileOrFolder + '/');
    }

    @Override
    public long freeBytes() {
        return FREE_BYTES;
    }

    @Override
    public void timeSyncs(LongConsumer observer) {}

    private static final class HeapFile implements File {
        /** All beyond the size is zeros. */
        private byte[] content = new byte[0];

        private int size;

        @Override
        public synchronized long size() {
            return size;
        }

        @Override
        public synchronized byte[] read(long position, int length) {
            return Arrays.copyOfRange(content, Math.clamp(position, 0, size), Math.clamp(position + length, 0, size));
        }

        @Override
        public MemorySegment map(long position, long length) {
            return Arena.ofAuto()
                    .allocate(length, MAP_ALIGNMENT)
                    .copyFrom(MemorySegment.ofArray(read(position, Math.toIntExact(length))));
        }

        @Override
        public synchronized void write(long position, byte[] bytes, int length) {
            size = Math.max(size, Math.toIntExact(position + length));
            if (size > content.length) {
                content = Arrays.copyOf(content, size + size / 2);
            }
            System.arraycopy(bytes, 0, content, (int) position, length);
        }

        @Override
        public synchronized void truncate(long newSize) {
            punchHole(newSize, size);
            size = Math.clamp(newSize, 0, size);
        }

        @Override
        public synchronized void punchHole(long position, long length) {
            Arrays.fill(content, Math.clamp(position, 0, size), Math.clamp(position + length, 0, size), (byte) 0);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
