package pay.tessaly.engine.admission;

/** When a refused call should ask again. A slow service takes whichever call comes next, so without turns some would never win. */
public enum Turn {
    /** It is among the cluster's oldest, and hardly pauses. */
    NOW,
    /** It waits until it is. */
    LATER,
    /** It pauses as usual. */
    ANY_TIME
}
