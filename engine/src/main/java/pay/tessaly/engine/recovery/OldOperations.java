package pay.tessaly.engine.recovery;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.SettingFamily;
import pay.tessaly.engine.gateway.GatewayRoster;

/**
 * How far the operations in one gateway's feed have been read again. Before level V0_7 an adapter needed no row for a late failure, so one
 * whose callback was lost shows only in a read of its operation. The cluster's settings hold this, so backups and archives have it too.
 *
 * @param afterSeq the operations of the rows up to here have been read, and their failures booked
 * @param lastSeq the feed's last row when the cluster had reached V0_7
 */
public record OldOperations(long afterSeq, long lastSeq) {
    public static final SettingFamily<OldOperations> BY_GATEWAY =
            new SettingFamily<>("old-operations/", (_, text) -> parse(text), OldOperations::text);

    /** Whether some gateway may have a late failure that the books lack, and that no row will bring. */
    public static boolean areUnread(Placement placement) {
        return IntStream.range(0, GatewayRoster.of(placement).count()).anyMatch(place -> areUnread(placement, place));
    }

    public static boolean areUnread(Placement placement, int place) {
        if (ClusterLevel.foundedAt(placement).atLeast(FeatureLevel.V0_7)
                || GatewayRoster.of(placement).isClosed(place)) {
            return false;
        }
        OldOperations saved = savedIn(placement, place);
        return saved == null || !saved.areRead();
    }

    public static @Nullable OldOperations savedIn(Placement placement, int place) {
        return BY_GATEWAY.at(place).findIn(placement).orElse(null);
    }

    private static OldOperations parse(String text) {
        String[] seqs = text.split("/", -1);
        return new OldOperations(Long.parseLong(seqs[0]), Long.parseLong(seqs[1]));
    }

    private String text() {
        return afterSeq + "/" + lastSeq;
    }

    public boolean areRead() {
        return afterSeq >= lastSeq;
    }
}
