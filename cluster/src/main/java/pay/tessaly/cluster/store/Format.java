package pay.tessaly.cluster.store;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;

/** The header that every stored file starts with. */
public enum Format {
    NODE(1),
    LOG(1),
    /** Also covers the binary form of the shard's state, and of the commands in its log. */
    CHECKPOINT(1),
    /** Also covers the index, which is made from it. */
    HISTORY(1),
    BACKUP(1),
    RUN(1);

    /** A file from another release. The node refuses to start, and changes nothing. */
    public static final class UnknownVersionException extends RuntimeException {
        UnknownVersionException(String message) {
            super(message);
        }
    }

    private final int version;

    Format(int version) {
        this.version = version;
    }

    Encoder header() {
        return new Encoder().checked(new Encoder().text(name()).number(version));
    }

    /** Returns false if the header is damaged. */
    boolean readHeader(Decoder in, String file) {
        Decoder header = in.checked();
        if (header == null) {
            return false;
        }
        String found = header.text() + " version " + header.number();
        String expected = name() + " version " + version;
        if (!found.equals(expected)) {
            throw new UnknownVersionException(
                    "%s is in the format %s, but this release reads %s. Run the release that wrote it, or a later one."
                            .formatted(file, found, expected));
        }
        return true;
    }

    /** Replaces a file that has one payload. */
    public void write(Disk disk, String file, Encoder payload) {
        disk.replace(file, header().checked(payload).toBytes());
    }

    /** The payload that {@link #write} wrote, or null if the file is missing or damaged. */
    public @Nullable Decoder read(Disk disk, String file) {
        byte[] content = disk.read(file);
        if (content == null) {
            return null;
        }
        Decoder in = new Decoder(content);
        return readHeader(in, file) ? in.checked() : null;
    }
}
