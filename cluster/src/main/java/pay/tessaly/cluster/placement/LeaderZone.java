package pay.tessaly.cluster.placement;

/** The zone that an operator wants the leaders in, which saves its clients the trip to another. */
public final class LeaderZone {
    public static final String SETTING = "leader-zone";

    private LeaderZone() {}

    /** Empty if leaders are spread over all zones. */
    public static String of(Placement placement) {
        return placement.settings().getOrDefault(SETTING, "");
    }
}
