package pay.tessaly.cluster.route;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When each peer last answered this node, and whether the node counts as cut off. Only an answer shows that packets pass both ways.
 * Any reactor may use it.
 */
public final class Contacts {
    /** A node in service gets answers all the time, and so sits out a pause of its peers of up to this length. */
    public static final long SILENCE_MS = 800;

    private static final long NEVER = Long.MIN_VALUE / 2;

    /** Answers come by the hundred thousand a second, on all reactors, so few of them may write. */
    private static final long GRAIN_MS = 10;

    private final Map<String, Long> answeredMs = new ConcurrentHashMap<>();
    private volatile long directoryAnsweredMs = NEVER;
    private volatile boolean isCutOff;

    public void onAnswer(String address, long nowMs) {
        if (nowMs - answeredMs(address) >= GRAIN_MS) {
            answeredMs.put(address, nowMs);
        }
    }

    /** The directory has carried a call out, which it does only with a majority of its own. */
    void onDirectoryAnswer(long nowMs) {
        directoryAnsweredMs = nowMs;
    }

    public long answeredMs(String address) {
        return answeredMs.getOrDefault(address, NEVER);
    }

    public long directoryAnsweredMs() {
        return directoryAnsweredMs;
    }

    public void setCutOff(boolean isSo) {
        isCutOff = isSo;
    }

    public boolean isCutOff() {
        return isCutOff;
    }

    public boolean isSilent(String address, long nowMs) {
        return nowMs - answeredMs(address) >= SILENCE_MS;
    }
}
