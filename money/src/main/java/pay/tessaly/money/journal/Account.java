package pay.tessaly.money.journal;

import java.util.List;

/** A class of account. Each ledger shard has its own slice of those that belong to no seller. */
public enum Account {
    PAYABLE("payable", 0),
    IN_TRANSIT("in_transit", 1),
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
    /** What has moved between the gateway and the platform's own bank account, and what sellers have repaid into that. */
    BANK("platform:bank"),
    /** What a seller has earned and can't be paid yet. */
    PENDING("pending", 2),
    /** What a source of {@link Funding} has paid for sales. */
    FUNDING("platform:funding:", 1),
    /** What the platform has earned by legs of its own. It is to them what {@link #PAYABLE} is to a seller's. */
    REVENUE("platform:revenue:", 1),
    /** What the platform has borne of refunds and chargebacks in its sellers' place. */
    GOODWILL("platform:goodwill"),
    /** What is held of a seller's proceeds against refunds and chargebacks. */
    RESERVE("reserve", 3),
    /** Sellers' debts that the platform has given up. */
    BAD_DEBT("platform:bad_debt");

    public static final List<Account> ALL = List.of(values());

    static final int PER_SELLER = 4;

    private final String label;
    private final int placeInRow;

    Account(String label) {
        this(label, PER_SELLER);
    }

    Account(String label, int placeInRow) {
        this.label = label;
        this.placeInRow = placeInRow;
    }

    public boolean isPerSeller() {
        return placeInRow < PER_SELLER && !isNamed();
    }

    /** Whether it is a class of the platform's accounts, with one for each {@link Party}. */
    public boolean isNamed() {
        return this == FUNDING || this == REVENUE;
    }

    /**
     * Its place in a party's totals, which is past their end if it belongs to none. A named account takes that of {@link #IN_TRANSIT},
     * so its party never has a payable balance for a run to pay.
     */
    int placeInRow() {
        return placeInRow;
    }

    /** The {@link Party} whose account of this class has that name in its own. */
    public String partyNamed(String name) {
        return this == FUNDING ? Party.source(name) : this == REVENUE ? Party.platform(name) : name;
    }

    public String nameFor(String party) {
        return isPerSeller() ? "seller:" + party + ':' + label : isNamed() ? label + Party.nameOf(party) : label;
    }
}
