package pay.tessaly.money.journal;

import java.util.List;

/** A class of account. Each ledger shard has its own slice of those that belong to no seller. */
public enum Account {
    PAYABLE("payable"),
    IN_TRANSIT("in_transit"),
    CLEARING("gateway:clearing"),
    FEES("platform:fees"),
    TAX("platform:tax"),
    REFUNDS_DUE("platform:refunds_due"),
    TAX_REMITTED("platform:tax_remitted"),
    ADJUSTMENTS("platform:adjustments"),
    /** Holds what reconciliation found, until someone decides whose it is. */
    SUSPENSE("platform:suspense"),
    WRITE_OFFS("platform:write_offs"),
    /** What the gateway has charged for itself. */
    GATEWAY_FEES("platform:gateway_fees"),
    /** What has moved between the gateway and the platform's own bank account. */
    BANK("platform:bank"),
    /** What a seller has earned and can't be paid yet. */
    PENDING("pending");

    public static final List<Account> ALL = List.of(values());

    static final int PER_SELLER = 3;

    private final String label;

    Account(String label) {
        this.label = label;
    }

    public boolean isPerSeller() {
        return placeAmongSellers() < PER_SELLER;
    }

    /** Its place in a seller's totals, which is past their end if it is no seller's. */
    int placeAmongSellers() {
        return this == PENDING ? 2 : this == PAYABLE || this == IN_TRANSIT ? ordinal() : PER_SELLER;
    }

    public String nameFor(String seller) {
        return isPerSeller() ? "seller:" + seller + ':' + label : label;
    }
}
