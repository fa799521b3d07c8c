package pay.tessaly.cluster.io;

import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.objects.ArchiveKey;
import pay.tessaly.cluster.objects.EncryptedStore;

/** Opens the real store at an address, once. That does no I/O. */
public final class Archives implements Function<String, ObjectStore> {
    private final ArchiveKey key;
    private final Path home;
    private final Map<String, ObjectStore> open = new ConcurrentHashMap<>();
    private final Executor workers = Executors.newFixedThreadPool(
            Math.max(2, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("cipher").daemon().factory());

    /** @param home what an address that starts with {@code ../} goes from. For a node that is its data folder */
    public Archives(ArchiveKey key, Path home) {
        this.home = home;
        this.key = key;
    }

    /** @throws IllegalArgumentException if it isn't the address of a store */
    @Override
    public ObjectStore apply(String url) {
        return open.computeIfAbsent(
                url,
                _ -> new EncryptedStore(
                        url.startsWith("s3:") ? new BucketStore(url, System.getenv()) : new FolderStore(folderAt(url)),
                        key,
                        workers));
    }

    private Path folderAt(String url) {
        if (url.startsWith("file:/")) {
            return Path.of(URI.create(url));
        }
        if (url.startsWith("/") || url.startsWith("../")) {
            return home.resolve(url);
        }
        throw new IllegalArgumentException(
                "an archive's address is a bucket's, which starts with s3://, or the full path of a folder that all nodes share, not "
                        + url);
    }
}
