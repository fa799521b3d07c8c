package pay.tessaly.client;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Takes a checkout's owner, and otherwise the nodes in turn, and passes over those that failed lately unless all did. One that
 * fell silent is passed over until it answers a probe, since each call to it would hold its caller for a whole timeout.
 */
final class Nodes {
    private static final Duration REST = Duration.ofSeconds(10);

    /** So only a busy client asks a node what it owns, and that adds little. */
    private static final int CALLS_BETWEEN_QUESTIONS = 200;

    /** A node that has had this many calls since its last answer gets no more while another has had fewer, once that is long ago. */
    private static final int MAX_UNANSWERED = 2;

    private static final Duration LONG_AGO = Duration.ofMillis(50);

    private final Owners owners = new Owners();
    private final int[] callsSinceQuestion;
    private final List<String> bases;
    private final long[] restsUntilNanos;
    private final boolean[] isSilent;
    private final int[] unanswered;
    private final long[] unansweredSinceNanos;
    private final LongSupplier clockNanos;
    private int last;

    Nodes(List<URI> urls, LongSupplier clockNanos) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("expected at least one node's URL");
        }
        bases = urls.stream().map(NodeUrls::base).toList();
        callsSinceQuestion = new int[bases.size()];
        restsUntilNanos = new long[bases.size()];
        isSilent = new boolean[bases.size()];
        unanswered = new int[bases.size()];
        unansweredSinceNanos = new long[bases.size()];
        this.clockNanos = clockNanos;
        Arrays.fill(restsUntilNanos, clockNanos.getAsLong());
        last = ThreadLocalRandom.current().nextInt(bases.size());
    }

    int count() {
        return bases.size();
    }

    /** Counts a call that the node has served. Returns whether it should now be asked what it owns. */
    synchronized boolean served(String base, String target) {
        int node = bases.indexOf(base);
        isSilent[node] = false;
        if (bases.size() == 1
                || !Owners.isAboutCheckout(target)
                || ++callsSinceQuestion[node] < CALLS_BETWEEN_QUESTIONS) {
            return false;
        }
        callsSinceQuestion[node] = 0;
        return true;
    }

    /** A call to the node has ended, however. */
    synchronized void ended(String base) {
        Arrays.setAll(unanswered, node -> bases.get(node).equals(base) ? 0 : unanswered[node]);
    }

    void learn(String base, JsonNode owned) {
        owners.learn(bases.indexOf(base), owned);
    }

    synchronized String next(String target) {
        long nowNanos = clockNanos.getAsLong();
        int node = choose(target, nowNanos);
        if (unanswered[node]++ == 0) {
            unansweredSinceNanos[node] = nowNanos;
        }
        return bases.get(node);
    }

    private int choose(String target, long nowNanos) {
        IntPredicate isUsable = node -> isUsable(node, nowNanos);
        IntPredicate isLively = isUsable.and(node ->
                unanswered[node] < MAX_UNANSWERED || nowNanos - unansweredSinceNanos[node] < LONG_AGO.toNanos());
        IntPredicate fits = IntStream.range(0, bases.size()).anyMatch(isLively) ? isLively : isUsable;
        int owner = owners.of(target);
        if (owner != Owners.UNKNOWN && fits.test(owner)) {
            return owner;
        }
        int longestRested = 0;
        for (int step = 1; step <= bases.size(); step++) {
            int node = (last + step) % bases.size();
            if (fits.test(node)) {
                last = node;
                return node;
            }
            if (restsUntilNanos[node] - restsUntilNanos[longestRested] < 0) {
                longestRested = node;
            }
        }
        return longestRested;
    }

    private boolean isUsable(int node, long nowNanos) {
        return !isSilent[node] && restsUntilNanos[node] - nowNanos <= 0;
    }

    /** A silent node whose rest is over. It begins another, so that each rest has one probe. */
    synchronized Optional<String> takeProbe() {
        long nowNanos = clockNanos.getAsLong();
        for (int node = 0; node < bases.size(); node++) {
            if (isSilent[node] && restsUntilNanos[node] - nowNanos <= 0) {
                restsUntilNanos[node] = nowNanos + REST.toNanos();
                return Optional.of(bases.get(node));
            }
        }
        return Optional.empty();
    }

    synchronized void answeredProbe(String base) {
        mark(base, Duration.ZERO, false);
    }

    synchronized void failed(String base, boolean bySilence) {
        mark(base, REST, bySilence && bases.size() > 1);
    }

    private void mark(String base, Duration rest, boolean silent) {
        for (int node = 0; node < bases.size(); node++) {
            if (bases.get(node).equals(base)) {
                restsUntilNanos[node] = clockNanos.getAsLong() + rest.toNanos();
                isSilent[node] = silent;
            }
        }
    }
}
