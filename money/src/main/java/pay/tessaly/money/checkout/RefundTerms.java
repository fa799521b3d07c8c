package pay.tessaly.money.checkout;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.journal.Split;

/**
 * What the gateway keeps of a refund in its {@code metadata.terms}, since a restored cluster could learn it nowhere else. The
 * fee and tax depend on the order in which the leg's refunds were asked for.
 */
record RefundTerms(Split share, long createdAtMs, String keyName) {
    private static final Pattern TEXT = Pattern.compile("(\\d{1,18}):(\\d{1,18}):(\\d{1,15}):([!-~]{0,200})");

    String text() {
        return share.fee() + ":" + share.tax() + ':' + createdAtMs + ':' + keyName;
    }

    /** Null if the gateway has none, or none that fit a refund of this amount. */
    static @Nullable RefundTerms parse(String text, long amount) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            return null;
        }
        long fee = Long.parseLong(parts.group(1));
        long tax = Long.parseLong(parts.group(2));
        return fee + tax > amount
                ? null
                : new RefundTerms(new Split(amount, fee, tax), Long.parseLong(parts.group(3)), parts.group(4));
    }
}
