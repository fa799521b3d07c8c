package pay.tessaly.cluster.placement;

import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * Where this cluster's history parted from that of a cluster which it was restored from. It stays in the settings, and says which
 * cursors still hold, and which of that cluster's stored segments are this one's too.
 *
 * @param historyEnds by shard, how much of the history the two share
 */
public record RestorePoint(long clusterId, long takenAtMs, Map<Integer, Long> historyEnds) {
    private static final SettingFamily<RestorePoint> IN_ORDER =
            new SettingFamily<>("restore-point/", (_, text) -> parse(text), RestorePoint::text);

    /** Oldest first. */
    public static List<RestorePoint> allIn(Placement placement) {
        return List.copyOf(IN_ORDER.allIn(placement).values());
    }

    public void addTo(Placement old, Map<String, String> settings) {
        settings.putAll(IN_ORDER.at("%06d".formatted(allIn(old).size())).to(this));
    }

    private String text() {
        Encoder out = new Encoder()
                .number(clusterId)
                .number(takenAtMs)
                .list(
                        new TreeMap<>(historyEnds).entrySet(),
                        (end, to) -> to.number(end.getKey()).number(end.getValue()));
        return Base64.getEncoder().encodeToString(out.toBytes());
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
