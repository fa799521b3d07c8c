package pay.tessaly.cluster.host;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Pieces;

/**
 * A node's data folder. Names may contain slashes. A write waits while the disk is full. A sector that can't be read
 * reads as zeros, which no checksum accepts, so it is repaired like any other damage. Any other failure, and above all a
 * failed sync, throws and so stops the node.
 */
public interface Disk {
    /** Opens a file, making it if it is missing. Its name is durable on return. */
    File open(String name);

    /** The whole of a file, or null if there is none. */
    byte @Nullable [] read(String name);

    /** A part of a file that isn't kept open. It returns fewer bytes at the file's end, and none if there is no file. */
    byte[] read(String name, long position, int length);

    /** After a crash the file has either its old content or this one; on return, this one. */
    void replace(String name, Pieces content);

    default void replace(String name, byte[] content) {
        replace(name, Pieces.of(content));
    }

    /** Of a file or a folder. Durable on return. */
    void rename(String from, String to);

    /** Tells a file from any copy of it. It survives renaming, a change of owner, and a snapshot of the volume. 0 if there is no file. */
    long identity(String name);

    /** @param generation changes when the number is given to another file. It is 0 where the file system doesn't tell it */
    record Inode(long number, int generation) {
        public static final Inode NONE = new Inode(0, 0);

        public boolean differsFrom(Inode other) {
            return number != other.number
                    || (generation != other.generation && generation != 0 && other.generation != 0);
        }
    }

    /** Like {@link #identity}, for a file that is still written to. It needs no time of creation, which some file systems lack. */
    Inode inode(String name);

    /** The length of a file, or 0 if there is none. */
    long size(String name);

    /** The names directly inside a folder. */
    List<String> list(String folder);

    /** Deletes a file or folder, if it is there. */
    void delete(String name);

    /** May be a second old. */
    long freeBytes();

    /** How much memory all that its files {@linkplain File#load load} may take together. */
    default long spareMemoryBytes() {
        return Long.MAX_VALUE;
    }

    /** From now on, this is told how many microseconds each sync of a file took, on the thread that waited. */
    void timeSyncs(LongConsumer observer);

    /** Reads and writes may come from different threads. */
    interface File {
        long size();

        /** Returns fewer bytes at the end of the file. */
        byte[] read(long position, int length);

        /** A stretch that is never written again, as memory that the page cache backs. It may be used until the file is closed. */
        MemorySegment map(long position, long length);

        /** Like {@link #map}, but no access ever waits for the disk. */
        default MemorySegment load(long position, long length) {
            return map(position, length);
        }

        /** For a file that is never written again. Says whether a stretch is in the page cache, and if not, starts to read it. It never waits. */
        default boolean prefetch(long position, int length) {
            return true;
        }

        void write(long position, byte[] bytes, int length);

        void truncate(long size);

        /** Gives a stretch's space back, if the file system can. It then reads as zeros, and the file keeps its size. */
        void punchHole(long position, long length);

        void sync();

        void close();
    }
}
