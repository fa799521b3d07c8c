package pay.tessaly.stripe;

/**
 * What an order's token says: {@code pm_...}, or {@code cus_...:pm_...} for a saved card, which {@code :off_session} may follow.
 *
 * @param isOffSession the shopper has agreed to this charge beforehand and is away, so the issuer is asked to waive its challenge. Only
 *     the shop can know that, and claiming it for a shopper who is present breaks the networks' rules
 */
record Card(String customer, String method, boolean isOffSession) {
    private static final String OFF_SESSION = ":off_session";

    static Card in(String token) {
        boolean isOffSession = token.endsWith(OFF_SESSION);
        String ids = isOffSession ? token.substring(0, token.length() - OFF_SESSION.length()) : token;
        int colon = ids.indexOf(':');
        if (colon < 0 && ids.startsWith("cus_")) {
            return new Card(ids, "", isOffSession);
        }
        return new Card(ids.substring(0, Math.max(0, colon)), ids.substring(colon + 1), isOffSession);
    }
}
