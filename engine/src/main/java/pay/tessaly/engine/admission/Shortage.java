package pay.tessaly.engine.admission;

/** Why a gateway's budget has no room for some work. */
public enum Shortage {
    OPEN_CALLS("too many calls to the card gateway are open"),
    RATE_LIMIT("the card gateway is at its rate limit"),
    CROWD("the card gateway's rate limit is taken up by the shoppers who are at 3-D Secure"),
    OUTAGE("the card gateway isn't answering, and open payments come first"),
    /** The gateway's next answers may end this one. */
    PACE_NOT_SHOWN("the card gateway has yet to show that it takes more");

    private final String detail;

    Shortage(String detail) {
        this.detail = detail;
    }

    public String detail() {
        return detail;
    }
}
