package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.objects.ArchiveKey;
import pay.tessaly.cluster.objects.EncryptedStore;

/** A bucket. Calls take a while and overtake each other, and one that has left takes effect even if its sender dies. */
public final class MemoryStore {
    public static final String URL = "/archive";

    /** That of a second store, to which an archive can be moved. */
    public static final String OTHER_URL = "/other-archive";

    /** For second copies. Its objects lie among those of {@link #URL}, and share their faults. */
    public static final String SPARE_URL = "/spare";

    public static final ArchiveKey KEY = new ArchiveKey("the simulation's archive key", ArchiveKey.VARIABLE);

    private static final long MAX_STRAGGLE_MS = 20_000;

    private final Timeline time;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private Predicate<String> unreachableFrom = _ -> false;
    private Predicate<String> unwritable = _ -> false;
    private Predicate<String> heldBack = _ -> false;
    private final List<Runnable> heldWrites = new ArrayList<>();
    private Predicate<String> unmountedAt = _ -> false;
    private Predicate<String> unlisted = _ -> false;
    private boolean showsPage;
    private long bytesPerS = Long.MAX_VALUE;
    private long linkFreeUs;
    private long largeBytesSent;
    private long leastUs = 500;
    private long mostUs = 5_000;
    private double faultShare;
    private boolean ignoresConditions;
    private long rangesRead;
    private boolean rangesHang;
    private int maxBytes = Integer.MAX_VALUE;
    private final Set<byte[]> unreadable = Collections.newSetFromMap(new IdentityHashMap<>());

    public MemoryStore(Timeline time) {
        this.time = time;
    }

    /** As stored, and so encrypted. A test may change them. */
    public NavigableMap<String, byte[]> objects() {
        return objects;
    }

    /** It goes back to these objects, as to a copy or a snapshot. */
    public void replaceByCopyOf(Map<String, byte[]> copied) {
        objects.clear();
        objects.putAll(copied);
    }

    /** How many ranges have been asked for, which only readers of evicted history do. */
    public long rangesRead() {
        return rangesRead;
    }

    /** Reads of ranges go unanswered, while all else goes on. Returns what ends that. */
    public Runnable hangRanges() {
        rangesHang = true;
        return () -> rangesHang = false;
    }

    /** From now on a call takes about this long, of any order of magnitude between the two. */
    public void delay(long leastMs, long mostMs) {
        leastUs = leastMs * 1000;
        mostUs = mostMs * 1000;
    }

    /** From now on this share of the calls fail or go unanswered. Some of those take effect, and some very late. */
    public void fail(double share) {
        faultShare = share;
    }

    /** The calls of these clients fail or go unanswered, with no effect. Returns what ends that. */
    public Runnable cutOff(Predicate<String> clients) {
        unreachableFrom = clients;
        return () -> unreachableFrom = _ -> false;
    }

    /** Writes of these objects fail, as on a full volume, while reads go on. Returns what ends that. */
    public Runnable refuseWrites(Predicate<String> names) {
        unwritable = names;
        return () -> unwritable = _ -> false;
    }

    /** These writes are on their way, unanswered, until what this returns is run. */
    public Runnable holdWrites(Predicate<String> names) {
        heldBack = names;
        return () -> {
            heldBack = _ -> false;
            heldWrites.forEach(Runnable::run);
            heldWrites.clear();
        };
    }

    /** As behind a proxy. */
    public void limitUploads(int bytes) {
        maxBytes = bytes;
    }

    /** As over a bad sector. */
    public void failReadsUntilWritten(String name) {
        unreadable.add(requireNonNull(objects.get(name)));
    }

    /** From now on it overwrites what it is told not to, as some stores do. */
    public void ignoreConditions() {
        ignoresConditions = true;
    }

    /** These clients read from an empty folder in its place. Returns what ends that. */
    public Runnable unmount(Predicate<String> clients) {
        unmountedAt = clients;
        return () -> unmountedAt = _ -> false;
    }

    /** Listings of these folders are empty. Returns what ends that. */
    public Runnable hideFromListings(Predicate<String> folders) {
        unlisted = folders;
        return () -> unlisted = _ -> false;
    }

    /** A proxy answers every read with a page of its own. Returns what ends that. */
    public Runnable showMaintenancePage() {
        showsPage = true;
        return () -> showsPage = false;
    }

    /** From now on large uploads queue for a link of this speed. */
    public void limitLink(long perS) {
        bytesPerS = perS;
    }

    public long largeBytesSent() {
        return largeBytesSent;
    }

    /** The store as the product sees it: under the key, with the computing done on this executor. */
    public ObjectStore open(String client, Executor worker) {
        return new EncryptedStore(plain(client), KEY, worker);
    }

    public ObjectStore plain(String client) {
        return new ObjectStore() {
            @Override
            public CompletableFuture<Void> put(String name, byte[] content) {
                return write(client, name, content.length, () -> objects.put(name, content) == null)
                        .thenAccept(_ -> {});
            }

            @Override
            public CompletableFuture<Boolean> putIfAbsent(String name, byte[] content) {
                return ignoresConditions
                        ? put(name, content).thenApply(_ -> true)
                        : write(client, name, content.length, () -> objects.putIfAbsent(name, content) == null);
            }

            @Override
            public CompletableFuture<Optional<byte[]>> get(String name) {
                if (unreadable.contains(objects.get(name))) {
                    return CompletableFuture.failedFuture(
                            new StoreException(StoreException.Kind.UNAVAILABLE, "the store answered 500"));
                }
                if (showsPage) {
                    return call(client, "gets", () -> Optional.of("<html>Back soon</html>".getBytes(UTF_8)));
                }
                return call(
                        client, "gets", () -> Optional.ofNullable(unmountedAt.test(client) ? null : objects.get(name)));
            }

            @Override
            public CompletableFuture<Optional<byte[]>> get(String name, int from, int length) {
                rangesRead++;
                if (rangesHang) {
                    return new CompletableFuture<>();
                }
                return get(name)
                        .thenApply(found -> found.map(whole -> Arrays.copyOfRange(
                                whole, Math.min(from, whole.length), Math.min(from + length, whole.length))));
            }

            @Override
            public CompletableFuture<List<String>> list(String folder, String after) {
                return call(
                        client,
                        "listings",
                        () -> unlisted.test(folder) ? List.of() : namesIn(folder.isEmpty() ? "" : folder + '/', after));
            }

            @Override
            public CompletableFuture<Void> delete(String name) {
                return call(client, "deletions", () -> objects.remove(name) == null)
                        .thenAccept(_ -> {});
            }
        };
    }

    private List<String> namesIn(String prefix, String after) {
        return objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                .map(name -> name.substring(prefix.length()).split("/", 2)[0])
                .filter(name -> name.compareTo(after) > 0)
                .distinct()
                .sorted()
                .toList();
    }

    private <T> CompletableFuture<T> write(String client, String name, int bytes, Supplier<T> effect) {
        if (bytes > maxBytes) {
            return CompletableFuture.failedFuture(
                    new StoreException(StoreException.Kind.UNAVAILABLE, "the store answered 413"));
        }
        if (bytesPerS == Long.MAX_VALUE || bytes < ObjectStore.LARGE_BYTES) {
            return write(client, name, effect);
        }
        largeBytesSent += bytes;
        linkFreeUs = Math.max(linkFreeUs, time.nowUs()) + bytes * 1_000_000L / bytesPerS;
        CompletableFuture<Boolean> arrived = new CompletableFuture<>();
        time.afterUs(linkFreeUs - time.nowUs(), () -> arrived.complete(true));
        return arrived.thenCompose(_ -> write(client, name, effect));
    }

    private <T> CompletableFuture<T> write(String client, String name, Supplier<T> effect) {
        if (heldBack.test(name)) {
            CompletableFuture<T> answer = new CompletableFuture<>();
            heldWrites.add(() -> answer.complete(effect.get()));
            return answer;
        }
        return unwritable.test(name)
                ? CompletableFuture.failedFuture(
                        new StoreException(StoreException.Kind.UNAVAILABLE, "the store is full"))
                : call(client, "puts", effect);
    }

    private <T> CompletableFuture<T> call(String client, String kind, Supplier<T> effect) {
        time.count("store " + kind, 1);
        CompletableFuture<T> answer = new CompletableFuture<>();
        boolean cutOff = unreachableFrom.test(client);
        if (!cutOff && !time.chance(faultShare)) {
            time.afterUs(oneWayUs(), () -> {
                T result = effect.get();
                time.afterUs(oneWayUs(), () -> answer.complete(result));
            });
            return answer;
        }
        time.count("store faults", 1);
        if (!cutOff && time.chance(0.5)) {
            time.afterMs(time.between(1, MAX_STRAGGLE_MS), () -> {
                var _ = effect.get();
            });
        }
        if (time.chance(0.7)) {
            time.afterUs(
                    2 * oneWayUs(),
                    () -> answer.completeExceptionally(
                            new StoreException(StoreException.Kind.UNAVAILABLE, "the store answered 503")));
        }
        return answer;
    }

    private long oneWayUs() {
        return time.between(leastUs, mostUs) / 2;
    }
}
