package pay.tessaly.api;

import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
    EXPORT;

    private static final Set<String> SUPPORT_READS =
            Set.of("/v1/session", "/v1/search/checkouts", "/v1/recent-checkouts", "/v1/stuck-checkouts");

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
                    case READ -> mayRead(route.path());
                    case CHECKOUT -> this == CHECKOUT || (this == SUPPORT && givesMoneyBack(route.path()));
                    case FINANCE -> this == FINANCE;
                    case SETUP, ADMIN -> false;
                };
    }

    private boolean mayRead(String path) {
        return switch (this) {
            case FINANCE, READ_ONLY, ADMIN -> true;
            case CHECKOUT -> isAboutOneCheckout(path);
            case SUPPORT -> (isAboutOneCheckout(path) && !path.endsWith("/funds")) || SUPPORT_READS.contains(path);
            case EXPORT -> path.equals("/v1/events") || path.equals("/v1/journal");
            case METRICS -> path.equals("/metrics");
        };
    }

    private static boolean givesMoneyBack(String path) {
        return path.endsWith("/cancel") || path.endsWith("refunds/{id}");
    }

    /** A checkout's entries are part of the ledger: they show fees, adjustments and what finance did about a break. */
    private static boolean isAboutOneCheckout(String path) {
        return path.startsWith("/v1/checkouts/") && !path.endsWith("/entries");
    }
}
