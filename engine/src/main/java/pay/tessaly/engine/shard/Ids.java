package pay.tessaly.engine.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** The form of the ids that callers choose. */
public final class Ids {
    /** It follows the name of what broke it. */
    public static final String RULE = "must be 1 to 64 characters of A-Za-z0-9_.- and start with a letter or digit";

    private static final int MAX_ID_CHARS = 64;

    /** A table, since a processor can't foresee whether a random id's next character is a letter or a digit. */
    private static final boolean[] IS_ALLOWED = new boolean[Byte.MAX_VALUE + 1];

    static {
        for (char each = 0; each < IS_ALLOWED.length; each++) {
            IS_ALLOWED[each] = Character.isLetterOrDigit(each) || "_.-".indexOf(each) >= 0;
        }
    }

    private Ids() {}

    public static boolean isValid(String text) {
        if (text.isEmpty() || text.length() > MAX_ID_CHARS || !Character.isLetterOrDigit(text.charAt(0))) {
            return false;
        }
        boolean valid = true;
        for (byte next : text.getBytes(ISO_8859_1)) {
            valid &= IS_ALLOWED[Math.min(next & 0xFF, Byte.MAX_VALUE)];
        }
        return valid;
    }
}
