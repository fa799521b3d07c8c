package pay.tessaly.load.history;

/** The ledger's account names, as the API gives them. */
public final class Accounts {
    public static final String CLEARING = "gateway:clearing";
    public static final String FEES = "platform:fees";
    public static final String TAX = "platform:tax";
    public static final String REFUNDS_DUE = "platform:refunds_due";

    private Accounts() {}

    public static String payable(String seller) {
        return "seller:" + seller + ":payable";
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
