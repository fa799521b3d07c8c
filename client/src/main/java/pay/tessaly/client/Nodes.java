package pay.tessaly.client;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Takes the nodes in turn, and passes over those that failed lately unless all did. */
final class Nodes {
    private static final Duration REST = Duration.ofSeconds(10);

    private final List<String> bases;
    private final long[] restsUntilNanos;
    private int last;

    Nodes(List<URI> urls) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("expected at least one node's URL");
        }
        bases = urls.stream().map(NodeUrls::base).toList();
        restsUntilNanos = new long[bases.size()];
        Arrays.fill(restsUntilNanos, System.nanoTime());
        last = ThreadLocalRandom.current().nextInt(bases.size());
    }

    int count() {
        return bases.size();
    }

    synchronized String next() {
        long nowNanos = System.nanoTime();
        int longestRested = 0;
        for (int step = 1; step <= bases.size(); step++) {
            int node = (last + step) % bases.size();
            if (restsUntilNanos[node] - nowNanos <= 0) {
                last = node;
                return bases.get(node);
            }
            if (restsUntilNanos[node] - restsUntilNanos[longestRested] < 0) {
                longestRested = node;
            }
        }
        return bases.get(longestRested);
    }

    synchronized void failed(String base) {
        for (int node = 0; node < bases.size(); node++) {
            if (bases.get(node).equals(base)) {
                restsUntilNanos[node] = System.nanoTime() + REST.toNanos();
            }
        }
    }
}
