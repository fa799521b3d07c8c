package pay.tessaly.cluster.archive.upload;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What has gone wrong with one node's calls to one store. Any reactor may use it. */
final class CallFailures {
    private static final Logger LOG = LoggerFactory.getLogger(CallFailures.class);
    private static final long SHOWN_MS = 10_000;

    private final String store;
    private final LongSupplier nowMs;
    private final SequencedMap<Object, String> lasting = new LinkedHashMap<>();
    private final Set<Object> holdingCutsUp = new HashSet<>();
    private String last = "";
    private long shownUntilMs = Long.MIN_VALUE;

    /** @param store what the log calls it */
    CallFailures(String store, LongSupplier nowMs) {
        this.store = store;
        this.nowMs = nowMs;
    }

    synchronized void note(String why) {
        last = why;
        shownUntilMs = nowMs.getAsLong() + SHOWN_MS;
    }

    synchronized Optional<String> recent() {
        return nowMs.getAsLong() < shownUntilMs ? Optional.of(last) : Optional.empty();
    }

    /** This call keeps failing, though others may succeed. */
    synchronized void noteLasting(Object call, String why, boolean mayHoldCutsUp) {
        if (lasting.isEmpty()) {
            LOG.warn("a call to {} keeps failing: {}", store, why);
        }
        lasting.put(call, why);
        if (mayHoldCutsUp) {
            holdingCutsUp.add(call);
        }
    }

    synchronized void noteOver(Object call) {
        lasting.remove(call);
        holdingCutsUp.remove(call);
    }

    synchronized boolean mayHoldCutsUp() {
        return !holdingCutsUp.isEmpty();
    }

    /** Of the call that has been failing longest, or empty. */
    synchronized String lasting() {
        return lasting.isEmpty() ? "" : lasting.firstEntry().getValue();
    }
}
