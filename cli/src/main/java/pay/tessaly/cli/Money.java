package pay.tessaly.cli;

import java.util.Map;
import picocli.CommandLine.Option;

/** The flags for an amount of money. */
final class Money {
    @Option(names = "--currency", required = true, paramLabel = "CODE", description = "Such as USD.")
    private String currency;

    @Option(names = "--amount", required = true, paramLabel = "MINOR_UNITS", description = PaymentCommand.MINOR_UNITS)
    private long amount;

    Map<String, Object> fields() {
        return Remote.fields("currency", currency, "amount", amount);
    }
}
