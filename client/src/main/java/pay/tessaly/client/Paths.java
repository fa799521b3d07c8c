package pay.tessaly.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;

/** The API's paths. Whatever an id holds, it stays one segment. */
public final class Paths {
    private Paths() {}

    public static String checkout(String id) {
        return path("/v1/checkouts/{}", id);
    }

    public static String leg(String checkout, String seller) {
        return path("/v1/checkouts/{}/legs/{}", checkout, seller);
    }

    /** What follows a checkout's path. */
    public static String attempt(int number) {
        return "/attempts/" + number;
    }

    public static String refund(String checkout, String id) {
        return path("/v1/checkouts/{}/refunds/{}", checkout, id);
    }

    public static String fullRefund(String checkout, String id) {
        return path("/v1/checkouts/{}/full-refunds/{}", checkout, id);
    }

    public static String payout(String seller, String id) {
        return path("/v1/sellers/{}/payouts/{}", seller, id);
    }

    public static String schedule(String id) {
        return path("/v1/payout-schedules/{}", id);
    }

    public static String settings(String seller) {
        return path("/v1/sellers/{}/settings", seller);
    }

    public static String repayment(String seller, String id) {
        return path("/v1/sellers/{}/repayments/{}", seller, id);
    }

    public static String writeOff(String seller, String id) {
        return path("/v1/sellers/{}/write-offs/{}", seller, id);
    }

    public static String approval(String id) {
        return path("/v1/approvals/{}", id);
    }

    public static String account(String name, String currency) {
        return path("/v1/accounts/{}?currency={}", name, currency);
    }

    /** Fills each {@code {}} with a value, escaped. */
    public static String path(String pattern, String... values) {
        String path = pattern;
        for (String value : values) {
            path = path.replaceFirst("\\{}", URLEncoder.encode(value, UTF_8).replace("+", "%20"));
        }
        return path;
    }
}
