package pay.tessaly.engine.gateway;

import java.util.Locale;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.Movement;

/** What a row of the feed means. Rows never change, so one that was refused would stop the feed for good. */
public final class FeedRows {
    private static final long NOT_A_NUMBER = Long.MIN_VALUE;
    private static final int MAX_ID_CHARS = 32;
    private static final int CURRENCY_CHARS = 3;
    private static final int MAX_SHOWN_CHARS = 64;

    private FeedRows() {}

    /** A row with an unknown type, or with a cell that can't be right, gives {@link Movement.Type#UNKNOWN}. */
    public static Movement movement(String id, String typeName, String currency, String amountText, String parent) {
        Movement.Type type = Movement.Type.named(typeName);
        long amount = wholeNumber(amountText);
        boolean isMoney = isCurrency(currency) && amount >= -Split.MAX_AMOUNT && amount <= Split.MAX_AMOUNT;
        boolean needsParent = type != null && type.isLateFact() && !type.isStandalone();
        String code = currency.toUpperCase(Locale.ROOT);
        if (type != null
                && isMoney
                && isId(id)
                && (amount >= 0 || type == Movement.Type.BANK_TRANSFER)
                && (!needsParent || isId(parent))) {
            return new Movement(id, type, code, amount, needsParent ? parent : "");
        }
        String detail = "type '%s', amount '%s', currency '%s', parent '%s'"
                .formatted(shown(typeName), shown(amountText), shown(currency), shown(parent));
        return new Movement(shown(id), Movement.Type.UNKNOWN, isMoney ? code : "", isMoney ? amount : 0, "", detail);
    }

    static long wholeNumber(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            return NOT_A_NUMBER;
        }
    }

    private static boolean isId(String text) {
        return !text.isEmpty() && text.length() <= MAX_ID_CHARS;
    }

    private static boolean isCurrency(String text) {
        boolean letters = text.length() == CURRENCY_CHARS;
        for (int i = 0; letters && i < CURRENCY_CHARS; i++) {
            letters = text.charAt(i) <= 'z' && Character.isLetter(text.charAt(i));
        }
        return letters;
    }

    private static String shown(String text) {
        return text.substring(0, Math.min(text.length(), MAX_SHOWN_CHARS));
    }
}
