package pay.tessaly.cli.adapter;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The cards and the seller that the gateway's test account knows. */
final class Sandbox {
    static final long AMOUNT = 1000;

    @Option(names = "--token", required = true, paramLabel = "TOKEN", description = "A test card that is approved.")
    String token;

    @Option(names = "--declined-token", paramLabel = "TOKEN", description = "One that is declined.")
    @Nullable
    String declinedToken;

    @Option(names = "--challenged-token", paramLabel = "TOKEN", description = "One that needs 3-D Secure.")
    @Nullable
    String challengedToken;

    @Option(
            names = "--seller",
            defaultValue = "check-seller",
            paramLabel = "ID",
            description = "A seller who can be paid out (default: ${DEFAULT-VALUE}).")
    String seller;

    @Option(names = "--currency", defaultValue = "USD", paramLabel = "CODE", description = "Default: ${DEFAULT-VALUE}.")
    String currency;

    Order authorization() {
        return authorization(token);
    }

    Order authorization(String card) {
        return Order.authorization(card, AMOUNT, currency);
    }

    Order capture(JsonNode authorization, long amount) {
        return Order.capture(authorization, amount, seller);
    }
}
