package pay.tessaly.cluster.placement;

import java.util.List;

/**
 * The zones that an operator wants the leaders in, which saves the clients the trip to another.
 *
 * @param inOrder the most wanted first. Empty if leaders are spread over all zones
 */
public record LeaderZones(List<String> inOrder) {
    public static final String SETTING = "leader-zone";
    public static final LeaderZones NONE = new LeaderZones(List.of());

    public static LeaderZones of(Placement placement) {
        return new LeaderZones(
                placement.settings().getOrDefault(SETTING, "").lines().toList());
    }

    public String toSetting() {
        return String.join("\n", inOrder);
    }

    /** Higher for a zone that is wanted more, and 0 for one that isn't listed. */
    public int preferenceFor(String zone) {
        return inOrder.reversed().indexOf(zone) + 1;
    }
}
