package pay.tessaly.cluster.store;

import pay.tessaly.cluster.host.Loop;

/** Says when a replica's next checkpoint is due. */
final class CheckpointPace {
    /**
     * A checkpoint is due after this many log segments, and up to as many again so that shards take turns. Several at
     * once would hold up the log's syncs.
     */
    private static final int CHECKPOINT_SEGMENTS = 7;

    /**
     * Below a node's capacity, that much log is a minute's sale, and a restart would take many seconds to replay it. So a checkpoint is
     * also due after 10 to 20 s, which is as often as a full node takes them, if the log since is long and outweighs the image.
     */
    private static final long MS_PER_SEGMENT_ALLOWED = 1430;

    /**
     * A node replays with cold code, on cores that it shares with the compilers and with clients that repeat their requests. So a loop
     * that is idle half of the time takes its checkpoints every 4 to 8 s. A busier one needs that time for payments.
     */
    private static final long MS_PER_SEGMENT_WITH_SLACK = 570;

    private static final double LEAST_SHARE_OF_SEGMENTS = 0.25;
    private static final int LOG_BYTES_PER_IMAGE_BYTE = 16;

    /**
     * A history's keys stay in memory until its next checkpoint. A short command can add many, as when funds fall due, so
     * the node's keys bring a checkpoint on as if each took this much log. A checkout takes more log than its keys count for.
     */
    private static final int LOG_BYTES_PER_KEY = 64;

    private final Storage storage;
    private final Wal wal;
    private final Loop loop;
    private long walPosition;
    private long savedMs;
    private long savedCpuUs;
    private long keysAtCheckpoint;
    private double segmentsAllowed;
    private int imageBytes;

    CheckpointPace(Storage storage, Loop loop) {
        this.storage = storage;
        this.loop = loop;
        wal = storage.wal();
    }

    void onImage(int bytes) {
        imageBytes = bytes;
    }

    /** @param position that of the write-ahead log, from which a restart now replays */
    void onSaved(long position) {
        savedMs = loop.nowMs();
        savedCpuUs = loop.cpuUs();
        walPosition = position;
        keysAtCheckpoint = storage.keys().get();
        segmentsAllowed = CHECKPOINT_SEGMENTS + loop.random().nextDouble(CHECKPOINT_SEGMENTS);
    }

    long ageMs() {
        return loop.nowMs() - savedMs;
    }

    boolean isDue() {
        double keySegments =
                (double) (storage.keys().get() - keysAtCheckpoint) * LOG_BYTES_PER_KEY / wal.segmentBytes();
        double segments = wal.segmentsSince(walPosition);
        boolean isWorthOne = segments
                >= Math.max(
                        segmentsAllowed * LEAST_SHARE_OF_SEGMENTS,
                        (double) LOG_BYTES_PER_IMAGE_BYTE * imageBytes / wal.segmentBytes());
        return Math.max(segments, keySegments) >= segmentsAllowed || (isWorthOne && isOld());
    }

    private boolean isOld() {
        long ageMs = ageMs();
        return ageMs >= segmentsAllowed * MS_PER_SEGMENT_ALLOWED
                || (ageMs >= segmentsAllowed * MS_PER_SEGMENT_WITH_SLACK
                        && (loop.cpuUs() - savedCpuUs) / 1000 < ageMs / 2);
    }
}
