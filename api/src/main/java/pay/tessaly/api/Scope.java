package pay.tessaly.api;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;

/** What a key may do. */
public enum Scope {
    /** Checkouts and their refunds. It can't read the ledger, since it lives on the servers that face shoppers. */
    CHECKOUT,
    /** Payouts and the books, and every read. */
    FINANCE,
    READ_ONLY,
    ADMIN,
    /** Finds, reads, cancels and refunds checkouts. It can't charge a card, see its token or read the ledger. */
    SUPPORT,
    /** Only {@code /metrics}, since a scraper's key lies in a configuration file. */
    METRICS,
    /** The events, without card tokens, and the journal. For a warehouse. */
    EXPORT,
    /** The half of {@link #FINANCE} that sends money out. It can't raise a balance. */
    PAYOUTS,
    /** The half of {@link #FINANCE} that corrects the books. It can't send money out. */
    ADJUSTMENTS;

    /** Whether its keys can have an allowance. An admin could make a key without one. */
    public boolean takesAllowance() {
        return this == CHECKOUT || this == SUPPORT || isOfFinance();
    }

    private boolean isOfFinance() {
        return this == FINANCE || this == PAYOUTS || this == ADJUSTMENTS;
    }

    public FeatureLevel since() {
        return switch (this) {
            case PAYOUTS, ADJUSTMENTS -> FeatureLevel.V0_7;
            case EXPORT -> FeatureLevel.V0_5;
            case CHECKOUT, FINANCE, READ_ONLY, ADMIN, SUPPORT, METRICS -> FeatureLevel.V0_2;
        };
    }

    public String label() {
        return Json.name(this).replace('_', '-');
    }

    public static @Nullable Scope of(String label) {
        return Arrays.stream(values())
                .filter(scope -> scope.label().equals(label))
                .findFirst()
                .orElse(null);
    }

    public boolean allows(Route route) {
        return this == ADMIN
                || route.scopes().contains(this)
                || switch (route.access()) {
                    case OPEN, GATEWAY -> true;
                    case READ -> isOfFinance() || this == READ_ONLY;
                    case CHECKOUT -> this == CHECKOUT;
                    case FINANCE -> this == FINANCE;
                    case SETUP, ADMIN -> false;
                };
    }
}
