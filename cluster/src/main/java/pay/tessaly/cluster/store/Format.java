package pay.tessaly.cluster.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Disk;

/**
 * The header that every stored file starts with. Its version is the number of the feature level whose form the file
 * has, and every version up to this build's can be read.
 */
public enum Format {
    NODE,
    LOG,
    /** The shard's state inside it has a level of its own. */
    CHECKPOINT,
    HISTORY,
    BACKUP,
    RUN,
    LOG_SUMMARY,
    COPY_ID,
    LAST_TIME,
    /** How far a restore from an archive has come with a shard. */
    RESTORE,
    INDEX,
    OUTLINE,
    WITNESSED,
    ACT,
    SEGMENT;

    /** A file from a later release. The node refuses to start, and changes nothing. */
    public static final class UnknownVersionException extends RuntimeException {
        UnknownVersionException(String message) {
            super(message);
        }
    }

    /** A file's payload, and the level whose form it has. */
    public record Versioned(FeatureLevel level, Decoder payload) {}

    Encoder header() {
        return header(FeatureLevel.V0_2);
    }

    Encoder header(FeatureLevel level) {
        return header(level, _ -> {});
    }

    /** @param note is skipped by every reader that doesn't know it, in any release */
    Encoder header(FeatureLevel level, Encodable note) {
        Encoder header = new Encoder().text(name()).number(level.number());
        note.write(header);
        return new Encoder().checked(header);
    }

    /** Returns false if the header is damaged. */
    boolean readHeader(Decoder in, String file) {
        return readLevel(in, file) != null;
    }

    /** Returns null if the header is damaged. */
    @Nullable
    FeatureLevel readLevel(Decoder in, String file) {
        Versioned header = readNoted(in, file);
        return header == null ? null : header.level;
    }

    /** The header's level, and its note as the payload. Null if it is damaged. */
    @Nullable
    Versioned readNoted(Decoder in, String file) {
        Decoder header = in.checked();
        byte[] expected = new Encoder().text(name()).toBytes();
        // An intact record that says something else was meant for another place.
        if (header == null
                || header.remaining() <= expected.length
                || !Arrays.equals(header.take(expected.length).rest(), expected)) {
            return null;
        }
        long version = header.number();
        if (version < 1 || version > FeatureLevel.LATEST.number()) {
            throw new UnknownVersionException(
                    "%s is in the format %s version %d, but this release reads %s up to version %d. Run the release that wrote it, or a later one."
                            .formatted(file, name(), version, name(), FeatureLevel.LATEST.number()));
        }
        return new Versioned(FeatureLevel.of(version), header);
    }

    /** Replaces a file whose one payload has had the same form in every release. */
    public void write(Disk disk, String file, Encoder payload) {
        write(disk, file, FeatureLevel.V0_2, payload);
    }

    /** Replaces a file that has one payload. Builds below the level can no longer open it. */
    public void write(Disk disk, String file, FeatureLevel level, Encoder payload) {
        write(disk, file, level, Pieces.restOf(new Decoder(payload.array(), 0, payload.size())));
    }

    /** The payload goes to the disk a stretch at a time, so it is never in memory twice. */
    void write(Disk disk, String file, FeatureLevel level, Pieces payload) {
        disk.replace(file, Pieces.of(out -> payload.writeChecked(out.raw(header(level)))));
    }

    /** The payload that {@link #write} wrote, or null if the file is missing or damaged. */
    public @Nullable Decoder read(Disk disk, String file) {
        Versioned found = readVersioned(disk, file);
        return found == null ? null : found.payload;
    }

    /** Like {@link #read}, for a payload whose form depends on its level. */
    public @Nullable Versioned readVersioned(Disk disk, String file) {
        byte[] content = disk.read(file);
        if (content == null) {
            return null;
        }
        Decoder in = new Decoder(content);
        FeatureLevel level = readLevel(in, file);
        Decoder payload = level == null ? null : in.checked();
        return level == null || payload == null ? null : new Versioned(level, payload);
    }
}
