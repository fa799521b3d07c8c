package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;

/**
 * The record of an empty file by which a data folder notices that it was copied: the copy of that file has another
 * {@link Disk#identity}. The file is replaced every second, so that an old record which is copied over the live folder doesn't fit
 * either. Two names take turns, so a crash at any point leaves the file that the saved record names.
 */
record FolderSeal(boolean isSecond, long identity) implements Encodable {
    /** A new or restored folder has no seal, nor has one from below V0_7. */
    static final FolderSeal NONE = new FolderSeal(true, 0);

    boolean fits(Disk disk) {
        return equals(NONE) || disk.identity(fileOf(isSecond)) == identity;
    }

    /** From now on no record fits, but {@link #NONE}. */
    static void destroy(Disk disk) {
        List.of(true, false).forEach(either -> disk.delete(fileOf(either)));
    }

    /**
     * Waits for the disk, so no event loop may call it.
     *
     * @param save returns once the new record is durable
     */
    FolderSeal renew(Disk disk, Consumer<FolderSeal> save) {
        String file = fileOf(!isSecond);
        disk.replace(file, new byte[0]);
        FolderSeal next = new FolderSeal(!isSecond, disk.identity(file));
        save.accept(next);
        disk.delete(fileOf(isSecond));
        return next;
    }

    private static String fileOf(boolean isSecond) {
        return isSecond ? "seal-b" : "seal-a";
    }

    @Override
    public void write(Encoder out) {
        out.flag(isSecond).number(identity);
    }

    static FolderSeal read(Decoder in) {
        return new FolderSeal(in.flag(), in.number());
    }
}
