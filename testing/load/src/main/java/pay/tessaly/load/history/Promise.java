package pay.tessaly.load.history;

import java.util.Locale;

/** What the audit checks. */
public enum Promise {
    DURABLE("saved work is there"),
    /** Apart from {@link #DURABLE}, since a cluster that is lost and restored from its archive may break this one alone. */
    STRAY_HOLD("an order that nobody was shown leaves no hold"),
    REFUSED("refused work is not"),
    ONCE("money moves at most once, in the right amount"),
    MEANING("a final status matches the gateway"),
    IN_TIME("everything is final in time"),
    FORWARD("status never moves backward"),
    BALANCE_READ("balance reads include what was acknowledged"),
    ENTRIES("entries balance and are the ones listed"),
    TOTALS("accounts sum to zero and match the journal"),
    CLEARING("the ledger matches the gateway"),
    OVERDRAFT("payouts never exceed the balance"),
    FUNDS("refusals for lack of funds are honest"),
    ID_REUSE("a reused id gets 409"),
    PROTOCOL("answers follow the API");

    private final String claim;

    Promise(String claim) {
        this.claim = claim;
    }

    public String claim() {
        return claim;
    }

    public String key() {
        return name().toLowerCase(Locale.ROOT);
    }
}
