package pay.tessaly.cluster.placement;

import org.jspecify.annotations.Nullable;

/**
 * The newest settings that a node has heard of, and how long it may rely on them to let a caller in. A node that
 * was cut off, frozen or stopped can't know what was withdrawn meanwhile, so its lease runs out and it must catch up
 * first. One loop changes it, and any may read it.
 */
public final class SettingsLease {
    /** Counted from when the node asked, so a late answer gives no more. It assumes that clocks run at about one speed. */
    public static final long DURATION_MS = 3000;

    /** This long after the last renewal of older settings, no node relies on them. The rest is slack. */
    public static final long EXPIRED_EVERYWHERE_MS = DURATION_MS + 500;

    private volatile @Nullable Placement newest;
    private volatile long validUntilMs = Long.MIN_VALUE;
    private volatile long inTouchUntilMs = Long.MIN_VALUE;
    private volatile long confirmedMs = Long.MIN_VALUE;
    private volatile long hostsAskedMs = Long.MIN_VALUE;
    private volatile long confirmationMs = DURATION_MS;
    private volatile long isolatedSinceMs = Long.MAX_VALUE;

    private volatile long heardByMostMs = Long.MIN_VALUE;
    private volatile boolean seemsCutOff;

    /** It may not be saved yet, so that a full disk can't keep a key alive. Null before the node has joined. */
    public @Nullable Placement newest() {
        return newest;
    }

    public void learn(Placement placement) {
        newest = placement;
    }

    /** The cluster had nothing newer than {@link #newest} at some time after {@code askedMs}. */
    public void renew(long askedMs, long nowMs) {
        validUntilMs = Math.max(validUntilMs, askedMs + DURATION_MS);
        inTouchUntilMs = nowMs + DURATION_MS;
    }

    /** Like {@link #renew}, on the word of the directory itself. */
    public void confirm(long askedMs, long nowMs, long heartbeatPeriodMs) {
        confirmationMs = heartbeatPeriodMs + DURATION_MS;
        confirmedMs = askedMs;
        renew(askedMs, nowMs);
    }

    /** Whether {@link #newest} has all that the directory had committed by then. */
    public boolean isConfirmedAfter(long timeMs) {
        return confirmedMs > timeMs;
    }

    /** Most of the directory's nodes had nothing newer than {@link #newest} at some time after this one. */
    public void vouchByHosts(long askedMs) {
        hostsAskedMs = askedMs;
    }

    /** Whether the directory can't be deciding anything out of this node's reach, even if it has no leader. */
    public boolean reachesDirectory(long nowMs) {
        return Math.max(confirmedMs, hostsAskedMs) > nowMs - confirmationMs;
    }

    /** A directory that can be reached confirms the settings within this time. */
    public long confirmationMs() {
        return confirmationMs;
    }

    /** Ask this before {@link #newest}, or the settings might be older than the lease. */
    public boolean isValid(long nowMs) {
        return nowMs < validUntilMs;
    }

    public void noteMajority(boolean hasAnswered, long nowMs) {
        isolatedSinceMs = hasAnswered ? Long.MAX_VALUE : Math.min(isolatedSinceMs, nowMs);
    }

    /** Whether most nodes have counted as silent for this long. The directory may still renew the lease, if it is among the rest. */
    public boolean isIsolated(long forMs, long nowMs) {
        return nowMs - forMs >= isolatedSinceMs;
    }

    /** Most nodes have answered a ping that left at this time. */
    public void noteHeardByMost(long askedMs) {
        heardByMostMs = Math.max(heardByMostMs, askedMs);
    }

    public boolean wasHeardByMostAfter(long timeMs) {
        return heardByMostMs > timeMs;
    }

    public void setSeemsCutOff(boolean seemsSo) {
        seemsCutOff = seemsSo;
    }

    /** Whether most nodes have left two rounds of pings unanswered. It is known sooner than isolation, and is less sure. */
    public boolean seemsCutOff() {
        return seemsCutOff;
    }

    /** Whether the rest of the cluster may have decided anything without this node, and have stopped waiting for it. */
    public boolean isLeftBehind(long nowMs) {
        return !isValid(nowMs) && isIsolated(0, nowMs);
    }

    /** Whether renewals arrive at all, however slowly. */
    public boolean isInTouch(long nowMs) {
        return nowMs < inTouchUntilMs;
    }
}
