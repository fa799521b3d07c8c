package pay.tessaly.money.checkout;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;

/**
 * What the gateway keeps of a refund in its {@code metadata.terms}, since a restored cluster could learn it nowhere else. The
 * shares depend on the order in which the leg's refunds were asked for.
 *
 * <pre>
 * fee:tax [/platform share/usual fee/usual tax] [+share, for each of the leg's sources by name] [*parts [-those without a call]] [=their total] [@leg~disputes] :created:key
 * </pre>
 *
 * @param fullRefundParts for a part of a full refund, all its parts. Otherwise none
 * @param place null unless the order has one capture
 */
public record RefundTerms(
        RefundShares shares,
        Parts fullRefundParts,
        @Nullable Place place,
        long createdAtMs,
        String keyName) {
    private static final Pattern TEXT = Pattern.compile("(?<fee>\\d{1,18}):(?<tax>\\d{1,18})"
            + "(?:/(?<platform>\\d{1,12})/(?<usualFee>\\d{1,12})/(?<usualTax>\\d{1,12}))?"
            + "(?<sources>(?:\\+\\d{1,12}){0," + Funding.MAX_SOURCES + "})"
            + "(?:\\*(?<parts>\\d{1,18})(?:-(?<withoutCall>\\d{1,18}))?)?"
            + "(?:=(?<total>\\d{1,15}))?"
            + "(?:@(?<leg>\\d{1,2})~(?<disputes>\\d{1,3}))?" + ":(?<created>\\d{1,15}):(?<key>[!-~]{0,200})");

    /**
     * The first two have a bit for each leg, by the sellers' names, if the full refund covers several.
     *
     * @param begun the legs that got a part
     * @param withoutCall those whose part gave the card nothing
     * @param total the sum of the parts. It is 0 below V0_6
     */
    public record Parts(long begun, long withoutCall, long total) {
        static final Parts NONE = new Parts(0, 0, 0);

        Parts and(Parts more) {
            return new Parts(begun | more.begun, withoutCall | more.withoutCall, Math.max(total, more.total));
        }

        boolean hasCall(long bit) {
            return (begun & ~withoutCall & bit) != 0;
        }
    }

    /**
     * What a capture that all legs share doesn't tell of its refund.
     *
     * @param leg its rank among the order's names
     * @param disputes how many the capture had when the refund was asked for. Later ones were divided without the refund's amount
     */
    record Place(int leg, int disputes) {}

    /** Null if the terms have none. */
    static @Nullable Place placeIn(String text) {
        Matcher parts = TEXT.matcher(text);
        return parts.matches() && parts.group("leg") != null
                ? new Place((int) number(parts, "leg"), (int) number(parts, "disputes"))
                : null;
    }

    /** Empty unless these are a refund's terms. */
    public static OptionalLong createdAtMs(String text) {
        Matcher parts = TEXT.matcher(text);
        return parts.matches() ? OptionalLong.of(number(parts, "created")) : OptionalLong.empty();
    }

    /** @param ofLeg the sources that the leg was sold with */
    String text(Funding ofLeg) {
        StringBuilder text = new StringBuilder()
                .append(shares.split().fee())
                .append(':')
                .append(shares.split().tax());
        Split usual = shares.usual();
        if (usual != null) {
            text.append('/')
                    .append(shares.platformShare())
                    .append('/')
                    .append(usual.fee())
                    .append('/')
                    .append(usual.tax());
        }
        ofLeg.byName().forEach(share -> text.append('+').append(shares.funding().amountOf(share.source())));
        if (fullRefundParts.begun != 0) {
            text.append('*').append(fullRefundParts.begun);
        }
        if (fullRefundParts.withoutCall != 0) {
            text.append('-').append(fullRefundParts.withoutCall);
        }
        if (fullRefundParts.total != 0) {
            text.append('=').append(fullRefundParts.total);
        }
        if (place != null) {
            text.append('@').append(place.leg).append('~').append(place.disputes);
        }
        return text.append(':').append(createdAtMs).append(':').append(keyName).toString();
    }

    /** The gross amount of a refund that the gateway shows with this amount and these terms. */
    public static long grossOf(long card, String text) {
        Matcher parts = TEXT.matcher(text);
        return card + (parts.matches() ? Arrays.stream(sourcesIn(parts)).sum() : 0);
    }

    /** Null if the gateway has none, or none that fit a refund of this gross amount. */
    static @Nullable RefundTerms parse(String text, long amount, Funding ofLeg) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches() || sourcesIn(parts).length != ofLeg.shares().size()) {
            return null;
        }
        long fee = number(parts, "fee");
        long tax = number(parts, "tax");
        long platformShare = number(parts, "platform");
        long usualFee = number(parts, "usualFee");
        long usualTax = number(parts, "usualTax");
        Funding funding = ofLeg.withAmounts(sourcesIn(parts));
        if (fee + tax + platformShare > amount || usualFee + usualTax > amount || funding.total() >= amount) {
            return null;
        }
        Split usual = parts.group("platform") == null ? null : new Split(amount, usualFee, usualTax);
        var shares = new RefundShares(new Split(amount, fee, tax), funding, platformShare, usual);
        var named = new Parts(number(parts, "parts"), number(parts, "withoutCall"), number(parts, "total"));
        return new RefundTerms(shares, named, placeIn(text), number(parts, "created"), parts.group("key"));
    }

    private static long[] sourcesIn(Matcher parts) {
        return Arrays.stream(parts.group("sources").split("\\+", -1))
                .skip(1)
                .mapToLong(Long::parseLong)
                .toArray();
    }

    private static long number(Matcher parts, String name) {
        return parts.group(name) == null ? 0 : Long.parseLong(parts.group(name));
    }
}
