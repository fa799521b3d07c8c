package pay.tessaly.api;

import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Placement;

/**
 * Where this cluster's history parted from that of a cluster which it was restored from. It stays in the settings.
 *
 * @param historyEnds by shard, how much of the history the two share
 */
public record RestorePoint(long clusterId, long takenAtMs, Map<Integer, Long> historyEnds) {
    private static final String PREFIX = "restore-point/";

    /** Oldest first. */
    static List<RestorePoint> allIn(Placement placement) {
        return placement.settings().subMap(PREFIX, PREFIX + Character.MAX_VALUE).values().stream()
                .map(RestorePoint::parse)
                .toList();
    }

    public void addTo(Placement old, Map<String, String> settings) {
        Encoder out = new Encoder()
                .number(clusterId)
                .number(takenAtMs)
                .list(
                        new TreeMap<>(historyEnds).entrySet(),
                        (end, to) -> to.number(end.getKey()).number(end.getValue()));
        settings.put(
                PREFIX + "%06d".formatted(allIn(old).size()),
                Base64.getEncoder().encodeToString(out.toBytes()));
    }

    private static RestorePoint parse(String value) {
        Decoder in = new Decoder(Base64.getDecoder().decode(value));
        RestorePoint point = new RestorePoint(in.number(), in.number(), new HashMap<>());
        for (int left = in.count(); left > 0; left--) {
            point.historyEnds.put(in.count(), in.number());
        }
        return point;
    }
}
