package pay.tessaly.cli.local;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** One node of a local cluster: its process and its disk. Work on the disk holds the process's lock, as faults may overlap. */
public record LocalNode(Child process, URI url, Path data) {
    public String name() {
        return process.name();
    }

    /** Freezes the node while copying, so that the copy is what a crash at that moment would have left. */
    public Path copyDisk() throws IOException {
        Path copy =
                Files.createTempDirectory(data.getParent(), name() + "-copy-").resolve("data");
        synchronized (process) {
            process.pause();
            try {
                Folders.copy(data, copy);
            } finally {
                process.resume();
            }
        }
        return copy;
    }

    /** The node must be dead. */
    public void wipeDisk() throws IOException {
        synchronized (process) {
            Folders.delete(data);
            Files.createDirectory(data);
        }
    }

    /** The node must be dead. */
    public void restoreDisk(Path copy) throws IOException {
        synchronized (process) {
            Folders.delete(data);
            Files.move(copy, data);
        }
        Files.delete(copy.getParent());
    }
}
