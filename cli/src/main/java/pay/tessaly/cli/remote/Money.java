package pay.tessaly.cli.remote;

import java.util.Map;
import picocli.CommandLine.Option;

/** The flags for an amount of money. */
public final class Money {
    public static final String MINOR_UNITS = "1250 is 12.50 USD.";

    @Option(names = "--currency", required = true, paramLabel = "CODE", description = "Such as USD.")
    private String currency;

    @Option(names = "--amount", required = true, paramLabel = "MINOR_UNITS", description = MINOR_UNITS)
    private long amount;

    public Map<String, Object> fields() {
        return Remote.fields("currency", currency, "amount", amount);
    }
}
