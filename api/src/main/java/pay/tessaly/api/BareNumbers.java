package pay.tessaly.api;

import java.util.Set;
import java.util.regex.Pattern;

/**
 * Card numbers with the length of a barcode, a parcel's number or a long id. One counts as a card unless something says
 * otherwise: a barcode's check digit, or a word before it that names it.
 */
enum BareNumbers {
    /** Visa's old numbers, Diners' and those of 19 digits. */
    OF_RARE_LENGTH(
            "(?<number>[0-9]{13,14}|[0-9]{19})",
            Pattern.compile(
                    "4[0-9]{12}|3(0[0-59]|[689][0-9])[0-9]{11}|(?=.{19})(4|220[0-4]|35[2-8]|5[06-8]|6011|6[2-57])[0-9]+")),
    /** With nothing between the number and its expiry. */
    WITH_EXPIRY("(?<number>3[47][0-9]{13}|[0-9]{16})(?:0[1-9]|1[0-2])[23][0-9](?:[0-9]{3,4})?", CardNumbers.COMMON);

    /** Matches the end of what comes before a number. Any word of any language is a name, but for those that only lead up to one. */
    private static final Pattern NAME = Pattern.compile(
            "(?i)(?<!\\p{L})(?!(is|was|with|to|on|by|from|use|used|using|paid|charge|charged|refund)(?!\\p{L}))\\p{L}++[ :=#.\"'(]{0,4}$");

    /** Longer names than those that say by themselves that any number is a card's. */
    private static final Pattern CARDS_NAME = Pattern.compile(
            "(?i)((credit|debit|bank)card|diners club|(card|cc|payment)[ _-]?(details?|data|info))[^\\p{L}0-9]{0,4}$");

    /** Of articles and parcels. None has 19 digits. */
    private static final Set<Integer> BARCODE_LENGTHS = Set.of(13, 14, 20, 22);

    private final Pattern form;
    private final Pattern issued;

    BareNumbers(String digits, Pattern issued) {
        form = Pattern.compile(CardNumbers.alone(digits));
        this.issued = issued;
    }

    /** @param text with ASCII digits and plain spaces */
    boolean occurIn(String text) {
        return form.matcher(text)
                .results()
                .anyMatch(found -> CardNumbers.isCard(found.group("number"), issued)
                        && !endsAsABarcode(found.group())
                        && !namesSomethingElse(text.substring(0, found.start())));
    }

    private static boolean namesSomethingElse(String before) {
        return NAME.matcher(before).find()
                && !CARDS_NAME.matcher(before).find()
                && !CardNumbers.NAMES_A_CARD.matcher(before).find();
    }

    /** GS1's check digit, which many carriers' numbers have too. */
    private static boolean endsAsABarcode(String digits) {
        if (!BARCODE_LENGTHS.contains(digits.length())) {
            return false;
        }
        int sum = 0;
        for (int i = 0; i < digits.length(); i++) {
            sum += (digits.charAt(digits.length() - 1 - i) - '0') * (i % 2 == 0 ? 1 : 3);
        }
        return sum % 10 == 0;
    }
}
