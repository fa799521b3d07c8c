package pay.tessaly.cluster.store;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;

/**
 * Records the inode of the log's newest file, by which a folder notices that this file was put back from a copy. A tool that skips
 * unchanged files leaves the folder's own seal alone if the copy is under a second old, but no write is lost unless it replaces this file.
 *
 * <p>The record is written before the file is, and needs no sync, since a copy reads it from the page cache. Whatever a power cut
 * leaves of it is either damaged or true of an earlier file.
 */
public final class LogSeal {
    private static final String FILE = "seal-log";

    private final Disk disk;
    private final Disk.File file;

    LogSeal(Disk disk) {
        this.disk = disk;
        file = disk.open(FILE);
    }

    void renew(String logFile) {
        Disk.Inode inode = disk.inode(logFile);
        Encoder record = new Encoder()
                .checked(new Encoder().text(logFile).fixed64(inode.number()).fixed32(inode.generation()));
        file.write(0, record.array(), record.size());
    }

    /** Before a file is deleted whose name will be used again. A power cut could otherwise bring back its record, which wouldn't fit the new file. */
    static void forget(Disk disk) {
        disk.delete(FILE);
    }

    /**
     * Before the log is opened.
     *
     * @param onCopy must leave a durable trace, since the record is then deleted
     */
    public static void check(Disk disk, Runnable onCopy) {
        byte[] saved = disk.read(FILE);
        Decoder record = saved == null || saved.length == 0 ? null : new Decoder(saved).checked();
        if (record == null) {
            return;
        }
        Disk.Inode found = disk.inode(record.text());
        if (!found.equals(Disk.Inode.NONE) && found.differsFrom(new Disk.Inode(record.fixed64(), record.fixed32()))) {
            onCopy.run();
            disk.delete(FILE);
        }
    }
}
