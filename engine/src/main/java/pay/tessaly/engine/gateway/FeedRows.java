package pay.tessaly.engine.gateway;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.Movement;

/** What a row of the feed means. Rows never change, so one that was refused would stop the feed for good. */
public final class FeedRows {
    private static final long NOT_A_NUMBER = Long.MIN_VALUE;
    private static final int MAX_ID_CHARS = 32;
    private static final int CURRENCY_CHARS = 3;
    private static final int MAX_SHOWN_CHARS = 64;
    private static final Pattern TYPE_IN_DETAIL = Pattern.compile("type '([^']+)', amount '");

    private FeedRows() {}

    /** A row with an unknown type, or with a cell that can't be right, gives {@link Movement.Type#UNKNOWN}. */
    public static Movement movement(String id, String typeName, String currency, String amountText, String parent) {
        Movement.Type type = Movement.Type.named(typeName);
        long amount = wholeNumber(amountText);
        boolean needsParent = type != null && type.isLateFact() && !type.isStandalone();
        String takenBack = type != null && type.isFailure() ? id : parent;
        if (type != null
                && isMoney(currency, amount, type.isStandalone() ? Movement.MAX_AMOUNT : Split.MAX_AMOUNT)
                && isId(id)
                && (amount >= 0 || type == Movement.Type.BANK_TRANSFER)
                && (!needsParent || isId(takenBack))) {
            boolean keepsParent = needsParent || (type == Movement.Type.REFUND && isId(parent));
            return new Movement(id, type, currency.toUpperCase(Locale.ROOT), amount, keepsParent ? takenBack : "");
        }
        String detail = "type '%s', amount '%s', currency '%s', parent '%s'"
                .formatted(shown(typeName), shown(amountText), shown(currency), shown(parent));
        return unknown(id, currency, amountText, detail);
    }

    /** Whether all that is known to be wrong with a row is that the protocol lacks its type. Its cells fit, so its id is whole. */
    static boolean isOfForeignType(Movement row) {
        Matcher detail = TYPE_IN_DETAIL.matcher(row.detail());
        return row.type().isUnknown()
                && isId(row.id())
                && detail.lookingAt()
                && Movement.Type.named(detail.group(1).strip().toLowerCase(Locale.ROOT)) == null;
    }

    /** It has the currency and the amount if both can be read. */
    static Movement unknown(String id, String currency, String amountText, String detail) {
        long amount = wholeNumber(amountText);
        return isMoney(currency, amount, Movement.MAX_AMOUNT)
                ? new Movement(shown(id), Movement.Type.UNKNOWN, currency.toUpperCase(Locale.ROOT), amount, "", detail)
                : new Movement(shown(id), Movement.Type.UNKNOWN, "", 0, "", detail);
    }

    private static boolean isMoney(String currency, long amount, long max) {
        return isCurrency(currency) && amount >= -max && amount <= max;
    }

    private static long wholeNumber(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            return NOT_A_NUMBER;
        }
    }

    private static boolean isId(String text) {
        return !text.isEmpty() && text.length() <= MAX_ID_CHARS;
    }

    static boolean isCurrency(String text) {
        boolean letters = text.length() == CURRENCY_CHARS;
        for (int i = 0; letters && i < CURRENCY_CHARS; i++) {
            letters = text.charAt(i) <= 'z' && Character.isLetter(text.charAt(i));
        }
        return letters;
    }

    private static String shown(String text) {
        return cut(text, MAX_SHOWN_CHARS);
    }

    /** Never inside a character: half of one would be read back from storage as another. */
    static String cut(String text, int maxChars) {
        if (text.length() <= maxChars) {
            return text;
        }
        return text.substring(0, Character.isHighSurrogate(text.charAt(maxChars - 1)) ? maxChars - 1 : maxChars);
    }
}
