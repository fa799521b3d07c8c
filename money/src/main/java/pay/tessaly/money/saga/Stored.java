package pay.tessaly.money.saga;

/** The kinds of record in a shard's history. The numbers are stored, so they never change. */
public final class Stored {
    public static final int CHECKOUT = 1;
    public static final int REFUND = 2;
    public static final int REFUNDABLE = 3;
    public static final int PAYOUT = 4;
    public static final int JOURNAL_ENTRY = 5;
    public static final int PARKED = 6;
    public static final int DEADLINES = 7;
    public static final int ENDED_LEG = 8;
    public static final int DECLINE = 9;
    public static final int LATE_FACT = 10;
    public static final int BREAK = 11;
    public static final int BREAK_INDEX = 12;
    public static final int LATE_FACT_INDEX = 13;
    public static final int TICKED_ROWS = 14;

    /** A hold as it is first parked, which is also its event. */
    public static final int NEW_HOLD = 15;

    public static final int MARKER = 20;
    public static final int SEAL = 21;
    public static final int DAY_TOTALS = 22;
    public static final int TRAIL_LINK = 23;
    public static final int FILED = 24;
    public static final int SELLER_ACCOUNTS = 30;
    public static final int ACCOUNT_NAMES = 31;
    public static final int PENDING_FUNDS = 50;
    public static final int RELEASED_FUNDS = 51;
    public static final int TIME_MARK = 52;
    public static final int BARE_RELEASE = 53;
    public static final int DEFERRED_SALE = 54;
    public static final int DEFERRAL = 55;
    public static final int RELEASE = 56;
    public static final int RELEASE_EVENT = 57;
    public static final int ENTRY_OF_UUID = 58;
    public static final int SHORT_DEADLINES = 59;
    public static final int RESTATED = 60;
    public static final int FULL_REFUND = 61;
    public static final int SEARCH_PAGE = 62;
    public static final int SEARCH_RUN = 63;
    public static final int CHARGEBACK_ALLOCATION = 64;
    public static final int ACT = 65;
    public static final int QUARTER_HOUR = 66;
    public static final int STANDING = 67;
    public static final int CHALLENGE_STEP = 70;
    public static final int LATER_SEARCH = 71;
    public static final int SPARE_OPERATION = 72;

    /** The key and value of a late fact whose own record is no event. */
    public static final int LATE_FACT_EVENT = 79;

    public static final int HANDOVER = 90;
    public static final int COPIED_POSITIONS = 91;
    public static final int SALE_PAGE = 100;
    public static final int RELEASE_MARK = 101;
    public static final int DESTINATION = 110;
    public static final int TRANSACTION_PAGE = 111;
    public static final int TRANSACTION_SEEN = 112;

    public static final int APPROVAL = 115;
    public static final int COUNTED_REQUEST = 116;
    public static final int SELLER_SETTINGS = 117;
    public static final int DEBT_SETTLEMENT = 118;
    public static final int RESERVE_DRAWN = 119;
    public static final int SPENT_PERMIT = 120;
    public static final int SHARES_VERSION = 121;
    public static final int LEG_STORY = 125;
    public static final int FORGONE_SHARES = 126;
    public static final int RECOVERED_RESERVE = 124;

    private Stored() {}

    public static boolean isParked(int kind) {
        return kind == PARKED || kind == NEW_HOLD;
    }

    /**
     * The id that a key starts with, or empty if it starts with a sign. When a checkout shard splits, a record goes with
     * that checkout, and one that names none stays.
     */
    public static String idIn(String key) {
        int end = 0;
        while (end < key.length()
                && (Character.isLetterOrDigit(key.charAt(end)) || "_.-".indexOf(key.charAt(end)) >= 0)) {
            end++;
        }
        return key.substring(0, end);
    }
}
