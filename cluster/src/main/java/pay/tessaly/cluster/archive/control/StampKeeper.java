package pay.tessaly.cluster.archive.control;

import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.upload.StoreCalls;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.host.Loop;

/** Notes in the store how that store stamps the cluster's first object. A copy then has a note that doesn't fit it, and a take-over can tell. */
final class StampKeeper {
    private static final long PAUSE_MS = 5000;

    private final Loop loop;
    private final Names names;
    private final StoreCalls calls;
    private String noted = "";
    private long dueMs = Long.MIN_VALUE;

    StampKeeper(Loop loop, Uplink uplink) {
        this.loop = loop;
        names = uplink.names();
        calls = uplink.calls(loop, () -> true);
    }

    void tick() {
        if (loop.nowMs() >= dueMs) {
            dueMs = Long.MAX_VALUE;
            calls.stamp(names.opened(), this::note);
        }
    }

    private void note(String stamp) {
        Runnable pause = () -> dueMs = loop.nowMs() + PAUSE_MS;
        if (stamp.isEmpty() || stamp.equals(noted)) {
            pause.run();
        } else {
            noted = stamp;
            calls.put(names.stamp(), new Encoder().text(stamp).toBytes(), pause);
        }
    }
}
