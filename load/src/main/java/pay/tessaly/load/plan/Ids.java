package pay.tessaly.load.plan;

/** Ids of a run: seven characters for the run, two for the part, then the number, all in base 36. */
public final class Ids {
    /** From {@link #number}: the id belongs to another part of this run. */
    public static final int OTHER_PART = -1;
    /** From {@link #number}: the id is not of this run. */
    public static final int OTHER_RUN = -2;
    /** From {@link #number}: the id begins like this run's, but no part could have made it. */
    public static final int MALFORMED = -3;

    private static final int RADIX = 36;
    private static final int RUN_LENGTH = 7;
    private static final int PART_LENGTH = 2;

    private final String run;
    private final String prefix;
    private final Part part;

    /** All parts of a run give the same {@code runMs}, and no other run on the cluster does. */
    public Ids(long runMs, Part part) {
        this.part = part;
        this.run = lastDigits(runMs, RUN_LENGTH);
        this.prefix = run + lastDigits(part.index(), PART_LENGTH);
    }

    private static String lastDigits(long value, int length) {
        String digits = "0".repeat(length) + Long.toString(value, RADIX);
        return digits.substring(digits.length() - length);
    }

    public static String seller(int seller) {
        return "s-" + seller;
    }

    /** The reverse of {@link #seller}, or -1. */
    static int sellerNumber(String id) {
        try {
            return id.startsWith("s-") ? Integer.parseInt(id, 2, id.length(), 10) : -1;
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    public String of(int number) {
        return prefix + Integer.toString(number, RADIX);
    }

    /** The number in one of this part's ids, which is below {@code limit}; otherwise a negative constant. */
    public int number(String id, int limit) {
        if (!id.startsWith(run)) {
            return OTHER_RUN;
        }
        if (id.length() <= prefix.length()) {
            return MALFORMED;
        }
        try {
            if (!id.startsWith(prefix)) {
                return Integer.parseUnsignedInt(id, RUN_LENGTH, prefix.length(), RADIX) < part.count()
                        ? OTHER_PART
                        : MALFORMED;
            }
            int number = Integer.parseInt(id, prefix.length(), id.length(), RADIX);
            return number >= 0 && number < limit ? number : MALFORMED;
        } catch (NumberFormatException e) {
            return MALFORMED;
        }
    }
}
