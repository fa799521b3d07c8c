package pay.tessaly.cluster.raft;

import java.util.function.LongConsumer;
import pay.tessaly.cluster.host.Loop;

/**
 * Lets a leader wait longer for its followers while everything is slow. A leader that hears nothing for the heartbeat
 * timeout steps down, and where a commit takes longer than that, each would do so before its first. So one whose
 * election was slow allows for that, until a commit is quick. So does one whose followers answer but are slow to sync,
 * since none of them would do better. The allowance runs down again as time passes. The lease is no longer for it.
 */
final class Patience {
    private static final long SLOW_ELECTION_MS = Consensus.HEARTBEAT_TIMEOUT_MS / 2;
    private static final long QUICK_COMMIT_MS = Consensus.HEARTBEAT_TIMEOUT_MS / 8;
    private static final long MAX_EXTRA_MS = 10_000;
    private static final long RENEW_MS = 100;

    /** On an idle shard, the last commit says how slow things are for this long. */
    private static final long COMMIT_STANDS_MS = 5000;

    private final Loop loop;
    private final LongConsumer vouchForHeardWithinMs;
    private long extraMs;
    private long proposedMs;
    private long committedMs = Long.MIN_VALUE;
    private long commitTookMs;
    private long allowedForOldestMs;
    private boolean renewing;

    Patience(Loop loop, LongConsumer vouchForHeardWithinMs) {
        this.loop = loop;
        this.vouchForHeardWithinMs = vouchForHeardWithinMs;
    }

    void onElected(long tookMs) {

        extraMs = tookMs > SLOW_ELECTION_MS ? Math.min(2 * tookMs, MAX_EXTRA_MS) : 0;
        allowedForOldestMs = extraMs;
        onProposed();
        renewLater();
    }

    /** A majority has just answered, and has yet to sync the oldest entry that is uncommitted. */
    void onFollowersSlow() {
        allowedForOldestMs = 2 * (loop.nowMs() - Math.max(proposedMs, committedMs));
        extraMs = Math.clamp(allowedForOldestMs, extraMs, MAX_EXTRA_MS);
        renewLater();
    }

    void onProposed() {
        proposedMs = loop.nowMs();
    }

    void onCommit() {
        allowedForOldestMs = 0;
        commitTookMs = loop.nowMs() - Math.max(proposedMs, committedMs);
        committedMs = loop.nowMs();
        if (extraMs > 0 && loop.nowMs() - proposedMs < QUICK_COMMIT_MS) {
            end();
        }
    }

    long lastCommitMs() {
        return commitTookMs;
    }

    long extraMs() {
        return extraMs;
    }

    void end() {
        extraMs = 0;
    }

    /** Between distant zones no commit is quick, and an idle shard makes none. */
    private void runDown() {
        long neededMs =
                Math.max(allowedForOldestMs, committedMs > loop.nowMs() - COMMIT_STANDS_MS ? 2 * commitTookMs : 0);
        if (extraMs > neededMs) {
            extraMs = Math.max(neededMs, extraMs - RENEW_MS);
        }
    }

    private void renewLater() {
        if (extraMs > 0 && !renewing) {
            renewing = true;
            loop.schedule(RENEW_MS, () -> {
                renewing = false;
                runDown();
                if (extraMs > 0) {
                    vouchForHeardWithinMs.accept(extraMs);
                    renewLater();
                }
            });
        }
    }
}
