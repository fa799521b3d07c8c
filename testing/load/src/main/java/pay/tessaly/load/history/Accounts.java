package pay.tessaly.load.history;

import pay.tessaly.load.plan.MarketOrder;

/** The ledger's account names, as the API gives them. */
public final class Accounts {
    public static final String CLEARING = "gateway:clearing";
    public static final String FEES = "platform:fees";
    public static final String TAX = "platform:tax";
    public static final String REFUNDS_DUE = "platform:refunds_due";

    public static final String GATEWAY_FEES = "platform:gateway_fees";
    public static final String GOODWILL = "platform:goodwill";

    private Accounts() {}

    public static String funding(String source) {
        return "platform:funding:" + source;
    }

    /** The platform's own leg has its revenue in that place. */
    public static String payable(String seller) {
        return seller.equals(MarketOrder.SHIPPING) ? "platform:revenue:" + seller : "seller:" + seller + ":payable";
    }

    public static String pending(String seller) {
        return "seller:" + seller + ":pending";
    }

    public static String inTransit(String seller) {
        return "seller:" + seller + ":in_transit";
    }

    public static String path(String account, String currency) {
        return "/v1/accounts/" + account + "?currency=" + currency;
    }
}
