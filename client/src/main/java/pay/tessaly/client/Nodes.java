package pay.tessaly.client;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;

/** Takes a checkout's owner, and otherwise the nodes in turn, and passes over those that failed lately unless all did. */
final class Nodes {
    private static final Duration REST = Duration.ofSeconds(10);

    /** So only a busy client asks a node what it owns, and that adds little. */
    private static final int CALLS_BETWEEN_QUESTIONS = 200;

    private final Owners owners = new Owners();
    private final int[] callsSinceQuestion;
    private final List<String> bases;
    private final long[] restsUntilNanos;
    private int last;

    Nodes(List<URI> urls) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("expected at least one node's URL");
        }
        bases = urls.stream().map(NodeUrls::base).toList();
        callsSinceQuestion = new int[bases.size()];
        restsUntilNanos = new long[bases.size()];
        Arrays.fill(restsUntilNanos, System.nanoTime());
        last = ThreadLocalRandom.current().nextInt(bases.size());
    }

    int count() {
        return bases.size();
    }

    /** Counts a call that the node has served. Returns whether it should now be asked what it owns. */
    synchronized boolean served(String base, String target) {
        int node = bases.indexOf(base);
        if (bases.size() == 1
                || !Owners.isAboutCheckout(target)
                || ++callsSinceQuestion[node] < CALLS_BETWEEN_QUESTIONS) {
            return false;
        }
        callsSinceQuestion[node] = 0;
        return true;
    }

    void learn(String base, JsonNode owned) {
        owners.learn(bases.indexOf(base), owned);
    }

    synchronized String next(String target) {
        long nowNanos = System.nanoTime();
        int owner = owners.of(target);
        if (owner != Owners.UNKNOWN && restsUntilNanos[owner] - nowNanos <= 0) {
            return bases.get(owner);
        }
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
