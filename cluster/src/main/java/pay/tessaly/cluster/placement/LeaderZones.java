package pay.tessaly.cluster.placement;

import java.util.List;

/**
 * The zones that an operator wants the leaders in, which saves the clients the trip to another.
 *
 * @param inOrder the most wanted first. Empty if leaders are spread over all zones
 */
public record LeaderZones(List<String> inOrder) {
    public static final LeaderZones NONE = new LeaderZones(List.of());
    public static final Setting<LeaderZones> SETTING = Setting.of(
                    "leader-zone",
                    text -> new LeaderZones(text.lines().toList()),
                    zones -> String.join("\n", zones.inOrder))
            .withDefault(NONE);

    public static LeaderZones of(Placement placement) {
        return SETTING.in(placement);
    }

    /** Higher for a zone that is wanted more, and 0 for one that isn't listed. */
    public int preferenceFor(String zone) {
        return inOrder.reversed().indexOf(zone) + 1;
    }
}
