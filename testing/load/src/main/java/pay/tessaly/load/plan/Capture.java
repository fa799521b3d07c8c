package pay.tessaly.load.plan;

/** How a checkout's client means it to be captured. All but the first are manual checkouts. */
public enum Capture {
    AUTOMATIC,
    SHIPPED,
    CANCELED,
    LEFT_OPEN
}
