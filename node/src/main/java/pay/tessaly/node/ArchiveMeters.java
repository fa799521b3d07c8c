package pay.tessaly.node;

import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;

/** The archive's metrics, for one of the node's reactors to report. */
record ArchiveMeters(Node node, Loop loop) {
    void addTo(Readings readings) {
        if (node.view().hasPlacement()) {
            readings.add(Metric.HISTORY_FETCHES, node.segments().succeeded(), "succeeded");
            readings.add(Metric.HISTORY_FETCHES, node.segments().failed(), "failed");
        }
        Uplink uplink = node.archive().uplink(loop);
        if (uplink != null) {
            readings.add(Metric.ARCHIVE_ON, uplink.setting().stage().protects() ? 1 : 0);
            readings.add(Metric.ARCHIVE_LAG, uplink.lagMs(loop.nowMs()));
            node.archive().cutAgeMs(loop.nowMs()).ifPresent(ageMs -> readings.add(Metric.ARCHIVE_CUT_AGE, ageMs));
        }
    }
}
