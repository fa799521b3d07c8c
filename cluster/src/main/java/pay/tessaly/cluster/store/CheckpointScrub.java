package pay.tessaly.cluster.store;

import java.util.zip.CRC32C;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Disk;

/**
 * Reads a replica's checkpoint again and again, a stretch at a time. A quiet shard keeps one for long, and needs it only at a restart, when
 * the state that could have replaced it is gone. Only the shard's worker uses it.
 */
final class CheckpointScrub {
    /** The file's header, and the payload's checksum and length. */
    private static final int START_BYTES = 64;

    private final Disk disk;
    private final String name;
    private final CRC32C checksum = new CRC32C();
    private int expected;
    private long offset;
    private long end;

    CheckpointScrub(Disk disk, int shard) {
        this.disk = disk;
        name = Storage.checkpointOf(shard);
    }

    String name() {
        return name;
    }

    /** For a file that has been replaced. */
    void restart() {
        offset = end;
    }

    /** Returns false if it has found the file damaged or missing. */
    boolean step(int bytes) {
        if (offset == end && !begin()) {
            return false;
        }
        int wanted = (int) Math.min(bytes, end - offset);
        byte[] read = disk.read(name, offset, wanted);
        checksum.update(read);
        offset = read.length < wanted ? end : offset + wanted;
        return offset < end || (int) checksum.getValue() == expected;
    }

    private boolean begin() {
        byte[] start = disk.read(name, 0, START_BYTES);
        Decoder in = new Decoder(start);
        if (!Format.CHECKPOINT.readHeader(in, name)) {
            return false;
        }
        try {
            expected = in.fixed32();
            int length = in.count();
            offset = (long) start.length - in.remaining();
            end = offset + length;
            checksum.reset();
            return length > 0;
        } catch (MalformedException _) {
            return false;
        }
    }
}
