package pay.tessaly.api;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.json.Json;

/** What a key may do. */
public enum Scope {
    /** Checkouts and their refunds. It can't read the ledger, since it lives on the servers that face shoppers. */
    CHECKOUT,
    /** Payouts and the books, and every read. */
    FINANCE,
    READ_ONLY,
    ADMIN;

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
                || switch (route.access()) {
                    case OPEN, GATEWAY -> true;
                    case READ -> this != CHECKOUT || isAboutOneCheckout(route.path());
                    case CHECKOUT -> this == CHECKOUT;
                    case FINANCE -> this == FINANCE;
                    case SETUP, ADMIN -> false;
                };
    }

    /** A checkout's entries are part of the ledger: they show fees, adjustments and what finance did about a break. */
    private static boolean isAboutOneCheckout(String path) {
        return path.startsWith("/v1/checkouts/") && !path.endsWith("/entries");
    }
}
