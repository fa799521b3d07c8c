package pay.tessaly.cluster.host;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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

    /** After a crash the file has either its old content or this one; on return, this one. */
    void replace(String name, byte[] content);

    /** Durable on return. */
    void rename(String from, String to);

    /** The names directly inside a folder. */
    List<String> list(String folder);

    /** Deletes a file or folder, if it is there. */
    void delete(String name);

    Index openIndex(String folder);

    /** May be a second old. */
    long freeBytes();

    /** From now on, this is told how many microseconds each sync of a file took, on the thread that waited. */
    void timeSyncs(LongConsumer observer);

    /** Reads and writes may come from different threads. */
    interface File {
        long size();

        /** Returns fewer bytes at the end of the file. */
        byte[] read(long position, int length);

        void write(long position, byte[] bytes, int length);

        void truncate(long size);

        void sync();

        void close();
    }

    /** A map from keys to positions in a history. A crash may undo the latest calls of {@link #add}, each as a whole. */
    interface Index {
        long MISSING = -1;

        /** @throws CorruptException if the index is damaged */
        long find(String key);

        void add(KeyPositions positions, long coveredUpTo);

        /** The last value given to {@link #add}, or 0. */
        long coveredUpTo();

        void close();
    }
}
