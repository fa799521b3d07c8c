package pay.tessaly.engine.shard;

/** The form of the ids that callers choose. */
public final class Ids {
    /** It follows the name of what broke it. */
    public static final String RULE = "must be 1 to 64 characters of A-Za-z0-9_.- and start with a letter or digit";

    private static final int MAX_ID_CHARS = 64;

    private Ids() {}

    public static boolean isValid(String text) {
        boolean valid = !text.isEmpty() && text.length() <= MAX_ID_CHARS;
        for (int i = 0; valid && i < text.length(); i++) {
            char c = text.charAt(i);
            valid = (c < 128 && Character.isLetterOrDigit(c)) || (i > 0 && (c == '_' || c == '.' || c == '-'));
        }
        return valid;
    }
}
