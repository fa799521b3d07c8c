package pay.tessaly.cluster.health;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The results of one node's health checks. Any thread may use it.
 *
 * <p>A check says only what this node sees. Whether that makes the node impaired depends on its peers, and is decided
 * in one place. An impaired node has no leaders and few clients, so a check that failed must go on trying by itself.
 */
public final class NodeHealth {
    private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);

    private final Set<String> checks = new ConcurrentSkipListSet<>();
    private final Map<String, String> failing = new ConcurrentSkipListMap<>();
    private final Set<String> neverPassed = new ConcurrentSkipListSet<>();
    private volatile String impairment = "";

    /** Keeps the node unready until this check has passed once, whatever its peers see. */
    public void requireAtStart(String check) {
        neverPassed.add(check);
    }

    /**
     * @param check its lasting name, in snake case, as metrics show it
     * @param detail what is wrong, with no secret in it, since {@code /readyz} needs no key
     */
    public void fail(String check, String detail) {
        checks.add(check);
        if (failing.put(check, detail) == null) {
            LOG.warn("the health check {} fails: {}", check, detail);
        }
    }

    public void pass(String check) {
        checks.add(check);
        if (failing.remove(check) != null) {
            LOG.info("the health check {} passes again", check);
        }
        neverPassed.remove(check);
    }

    public boolean fails(String check) {
        return failing.containsKey(check);
    }

    /** All that have had a result. */
    public List<String> checks() {
        return List.copyOf(checks);
    }

    /** Whether this node should lead no shard. */
    public boolean isImpaired() {
        return !impairment.isEmpty();
    }

    boolean hasNeverPassed(String check) {
        return neverPassed.contains(check);
    }

    /** @param why empty if it isn't impaired */
    void setImpairment(String why) {
        impairment = why;
    }

    /** Empty unless its health keeps the node from being ready. */
    public String whyNotReady() {
        return neverPassed.stream()
                .map(check -> failing.getOrDefault(check, "this node has yet to pass the health check " + check))
                .findFirst()
                .orElse(impairment);
    }

    public HealthReport report() {
        List<HealthReport.Failure> failures = failing.entrySet().stream()
                .map(each -> new HealthReport.Failure(each.getKey(), each.getValue()))
                .toList();
        return new HealthReport(isImpaired(), failures);
    }
}
