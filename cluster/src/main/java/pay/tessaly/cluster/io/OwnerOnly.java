package pay.tessaly.cluster.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps other users of the machine out of a data folder or a backup, which hold payment tokens and the books. */
final class OwnerOnly {
    private static final Logger LOG = LoggerFactory.getLogger(OwnerOnly.class);
    private static final Set<PosixFilePermission> OWNER = PosixFilePermissions.fromString("rwx------");

    static final FileAttribute<?> FOLDER = PosixFilePermissions.asFileAttribute(OWNER);
    static final FileAttribute<?> FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private OwnerOnly() {}

    /** Also all that is inside. A volume's mount point often belongs to root, and is then left as it is. */
    static void restrict(Path path) {
        try {
            Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(path));
            if (permissions.retainAll(OWNER)) {
                Files.setPosixFilePermissions(path, permissions);
            }
        } catch (IOException failure) {
            LOG.warn("other users may be able to open {}: {}", path, failure.toString());
        }
        if (Files.isDirectory(path) && Files.isReadable(path)) {
            try (Stream<Path> children = Files.list(path)) {
                children.filter(child -> !Files.isSymbolicLink(child)).forEach(OwnerOnly::restrict);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }
}
