package pay.tessaly.engine.gateway;

import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Currencies;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.Movement;

/** What a row of the feed means. Rows never change, so one that was refused would stop the feed for good. */
public final class FeedRows {
    private static final long NOT_A_NUMBER = Long.MIN_VALUE;
    private static final int MAX_ID_CHARS = GatewayOperation.MAX_ID_CHARS;
    private static final int SAFE_DIGITS = 18;
    private static final int CURRENCY_CHARS = 3;
    private static final int MAX_SHOWN_CHARS = 64;
    private static final int MAX_REFERENCE_CHARS = 200;
    private static final int CURRENCY = FeedPage.COLUMNS.indexOf("currency");
    private static final Pattern OWN_REFERENCE =
            Pattern.compile("[0-9a-z-]{1,32}:[a-z]:[\\w.-]{1,64}:[\\w.-]{0,64}:[0-9]{1,9}");

    private FeedRows() {}

    /** @param columns how many cells the header has */
    static Settlements.Row row(long seq, Cells cells, int columns) {
        if (cells.count() != columns) {
            return misfit(seq, cells.texts(), columns);
        }
        Decoder in = cells.read().skipText();
        Text id = in.slice();
        Text typeName = in.slice();
        Text reference = in.slice();
        Text parent = in.slice();
        return row(seq, id, typeName, reference, parent, Currencies.code(in.slice()), in.slice());
    }

    private static Settlements.Row row(
            long seq, Text id, Text typeName, Text wholeReference, Text parent, String currency, Text amountText) {
        Text reference = wholeReference.length() <= MAX_REFERENCE_CHARS
                ? wholeReference
                : Text.of(cut(wholeReference.toString(), MAX_REFERENCE_CHARS));
        Movement.Type type = Movement.Type.named(typeName);
        long amount = wholeNumber(amountText);
        boolean needsParent = type != null && type.isLateFact() && !type.isStandalone();
        Text takenBack = type != null && type.isFailure() ? id : parent;
        if (type != null
                && isMoney(currency, amount, type.isStandalone() ? Movement.MAX_AMOUNT : Split.MAX_AMOUNT)
                && isId(id)
                && (amount >= 0 || type == Movement.Type.BANK_TRANSFER)
                && (!needsParent || isId(takenBack))) {
            boolean keepsParent = needsParent || (type == Movement.Type.REFUND && isId(parent));
            return new Settlements.Row(
                    seq,
                    id,
                    type,
                    currency.toUpperCase(Locale.ROOT),
                    amount,
                    keepsParent ? takenBack : Text.EMPTY,
                    reference);
        }
        boolean isOfForeignType = isId(id)
                && !typeName.isEmpty()
                && Movement.Type.named(typeName.toString().strip().toLowerCase(Locale.ROOT)) == null;
        String detail = "type '%s', amount '%s', currency '%s', parent '%s'"
                .formatted(
                        shown(typeName.toString()),
                        shown(amountText.toString()),
                        shown(currency),
                        shown(parent.toString()));
        int idChars = id.toString().length();
        String tooLong = "id too long: %d characters, at most %d; ".formatted(idChars, MAX_ID_CHARS);
        Movement unknown = unknown(
                id.toString(), currency, amountText.toString(), idChars > MAX_ID_CHARS ? tooLong + detail : detail);
        return new Settlements.Row(seq, unknown, reference.toString(), isOfForeignType);
    }

    /** It books nothing. What it seems to say is kept for the operator who will judge it. */
    private static Settlements.Row misfit(long seq, String[] cells, int columns) {
        // The stray comma is most often in a text, and those come before the currency and the amount.
        int currency = CURRENCY + cells.length - columns;
        boolean hasMoney = currency > 1;
        String line = String.join(",", cells).lines().findFirst().orElseThrow();
        return new Settlements.Row(
                seq,
                unknown(
                        cells.length > 1 ? cells[1].split("[,\r\n]", 2)[0] : "",
                        hasMoney ? cells[currency] : "",
                        hasMoney ? cells[currency + 1] : "",
                        "its cells don't fit the header: " + cut(line, MAX_REFERENCE_CHARS)),
                // While a call's row is here, nothing may conclude that the call made nothing.
                OWN_REFERENCE
                        .matcher(line)
                        .results()
                        .map(MatchResult::group)
                        .findFirst()
                        .orElse(""));
    }

    /** A row with an unknown type, or with a cell that can't be right, gives {@link Movement.Type#UNKNOWN}. */
    public static Movement movement(String id, String typeName, String currency, String amountText, String parent) {
        return row(1, Text.of(id), Text.of(typeName), Text.EMPTY, Text.of(parent), currency, Text.of(amountText))
                .movement();
    }

    /** It has the currency and the amount if both can be read. */
    private static Movement unknown(String id, String currency, String amountText, String detail) {
        long amount = wholeNumber(Text.of(amountText));
        String kept = isId(Text.of(id)) ? id : shown(id);
        return isMoney(currency, amount, Movement.MAX_AMOUNT)
                ? new Movement(kept, Movement.Type.UNKNOWN, currency.toUpperCase(Locale.ROOT), amount, "", detail)
                : new Movement(kept, Movement.Type.UNKNOWN, "", 0, "", detail);
    }

    private static boolean isMoney(String currency, long amount, long max) {
        return isCurrency(currency) && amount >= -max && amount <= max;
    }

    /** As {@link Long#parseLong} reads it, or the lowest number if that can't. */
    static long wholeNumber(Text text) {
        boolean isPlain = !text.isEmpty() && text.length() <= SAFE_DIGITS;
        long number = 0;
        for (int i = 0; isPlain && i < text.length(); i++) {
            int digit = text.bytes()[text.from() + i] - '0';
            isPlain = digit >= 0 && digit <= 9;
            number = number * 10 + digit;
        }
        try {
            return isPlain ? number : Long.parseLong(text.toString());
        } catch (NumberFormatException _) {
            return NOT_A_NUMBER;
        }
    }

    private static boolean isId(Text text) {
        return !text.isEmpty()
                && (text.length() <= MAX_ID_CHARS || text.toString().length() <= MAX_ID_CHARS);
    }

    private static boolean isCurrency(String text) {
        boolean letters = text.length() == CURRENCY_CHARS;
        for (int i = 0; letters && i < CURRENCY_CHARS; i++) {
            char each = text.charAt(i);
            letters = (each >= 'A' && each <= 'Z') || (each >= 'a' && each <= 'z');
        }
        return letters;
    }

    static String shown(String text) {
        return cut(text, MAX_SHOWN_CHARS);
    }

    /** Never inside a character: half of one would be read back from storage as another. */
    private static String cut(String text, int maxChars) {
        if (text.length() <= maxChars) {
            return text;
        }
        return text.substring(0, Character.isHighSurrogate(text.charAt(maxChars - 1)) ? maxChars - 1 : maxChars);
    }
}
