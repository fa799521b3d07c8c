package pay.tessaly.engine.shard;

import pay.tessaly.base.Text;

/** The form of the ids that callers choose. */
public final class Ids {
    /** It follows the name of what broke it. */
    public static final String RULE = "must be 1 to 64 characters of A-Za-z0-9_.- and start with a letter or digit";

    private static final int MAX_ID_CHARS = 64;

    /** A table, since a processor can't foresee whether a random id's next character is a letter or a digit. */
    private static final boolean[] IS_ALLOWED = new boolean[1 << Byte.SIZE];

    private static final boolean[] MAY_START = new boolean[1 << Byte.SIZE];

    static {
        for (char each = 0; each < Byte.MAX_VALUE; each++) {
            MAY_START[each] = Character.isLetterOrDigit(each);
            IS_ALLOWED[each] = MAY_START[each] || "_.-".indexOf(each) >= 0;
        }
    }

    private Ids() {}

    public static boolean isValid(String text) {
        return isValid(Text.of(text));
    }

    public static boolean isValid(Text text) {
        byte[] bytes = text.bytes();
        if (text.isEmpty() || text.length() > MAX_ID_CHARS || !MAY_START[bytes[text.from()] & 0xFF]) {
            return false;
        }
        boolean valid = true;
        for (int at = text.from(), end = at + text.length(); at < end; at++) {
            valid &= IS_ALLOWED[bytes[at] & 0xFF];
        }
        return valid;
    }
}
