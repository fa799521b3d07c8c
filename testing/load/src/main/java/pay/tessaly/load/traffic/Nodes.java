package pay.tessaly.load.traffic;

import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import pay.tessaly.client.Owners;
import pay.tessaly.http.Headers;

/** The cluster as a load balancer sees it: a node that fails a probe or leaves a request unanswered is skipped for a second. */
public final class Nodes {
    public static final int NONE = -1;

    private static final long SKIP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_DRAWS = 32;

    final Owners owners = new Owners();
    private final List<URI> urls;
    private final Headers headers;
    private final Headers shopHeaders;
    private final boolean usesHuffman;
    private final AtomicLongArray skipUntilNanos;

    public Nodes(List<URI> urls, String adminKey) {
        this(urls, adminKey, adminKey, "", false);
    }

    /**
     * @param shopKey for the calls about one checkout
     * @param era empty unless a restore of the cluster has lost history
     */
    public Nodes(List<URI> urls, String adminKey, String shopKey, String era, boolean usesHuffman) {
        this.usesHuffman = usesHuffman;
        this.urls = List.copyOf(urls);
        headers = headersWith(adminKey, era);
        shopHeaders = headersWith(shopKey, era);
        skipUntilNanos = new AtomicLongArray(urls.size());
        for (int node = 0; node < urls.size(); node++) {
            skipUntilNanos.set(node, System.nanoTime());
        }
    }

    public int count() {
        return urls.size();
    }

    URI url(int node) {
        return urls.get(node);
    }

    static Headers headersWith(String key, String era) {
        return era.isEmpty()
                ? Headers.of("authorization", "Bearer " + key, "content-type", "application/json")
                : Headers.of("authorization", "Bearer " + key, "content-type", "application/json", "tpay-era", era);
    }

    Headers headers(String target) {
        return target.startsWith("/v1/checkouts/") ? shopHeaders : headers;
    }

    boolean usesHuffman() {
        return usesHuffman;
    }

    void failed(int node) {
        skipUntilNanos.lazySet(node, System.nanoTime() + SKIP_NANOS);
    }

    boolean isSkipped(int node) {
        return System.nanoTime() - skipUntilNanos.get(node) < 0;
    }

    /** The call's owner, if the nodes have been asked for theirs and it isn't to be passed over. */
    int pickFor(String target, RandomGenerator random, int avoided) {
        int owner = owners.of(target);
        return owner == Owners.UNKNOWN || owner == avoided || isSkipped(owner) ? pick(random, avoided) : owner;
    }

    /** Any node but {@code avoided}, and one that isn't skipped if there is one. */
    int pick(RandomGenerator random, int avoided) {
        int node = 0;
        for (int draw = 0; draw < MAX_DRAWS; draw++) {
            node = avoided == NONE || count() == 1
                    ? random.nextInt(count())
                    : (avoided + 1 + random.nextInt(count() - 1)) % count();
            if (!isSkipped(node)) {
                return node;
            }
        }
        for (int step = 1; step < count(); step++) {
            int next = (node + step) % count();
            if (next != avoided && !isSkipped(next)) {
                return next;
            }
        }
        return node;
    }
}
