package pay.tessaly.cli.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.client.Order;
import picocli.CommandLine.Option;

/** A checkout's platform legs, and what pays its legs beside the card. */
final class FundingOptions {
    private static final Pattern PLATFORM_LEG = Pattern.compile("([^:]+):([0-9]{1,18})(?::([0-9]{1,18}))?");
    private static final Pattern SHARE = Pattern.compile("([^=]+)=([^:]+):([0-9]{1,18})");

    @Option(
            names = "--platform-leg",
            paramLabel = "NAME:AMOUNT[:TAX]",
            description = "A leg of the platform's own, such as shipping:599.")
    private List<String> platformLegs = new ArrayList<>();

    @Option(
            names = "--funding",
            paramLabel = "LEG=SOURCE:AMOUNT",
            description = "A source pays this much of a leg, such as s-17=spring-sale:500. It can be repeated.")
    private List<String> shares = new ArrayList<>();

    List<Order.Leg> addTo(List<Order.Leg> sellers) {
        List<Order.Leg> legs = new ArrayList<>(sellers);
        for (String text : platformLegs) {
            Matcher parts = parse(PLATFORM_LEG, text, "--platform-leg", "shipping:599");
            long tax = parts.group(3) == null ? 0 : Long.parseLong(parts.group(3));
            legs.add(Order.Leg.ofPlatform(parts.group(1), Long.parseLong(parts.group(2)), tax));
        }
        if (legs.isEmpty()) {
            throw CommandFailure.misuse("give at least one --leg or --platform-leg");
        }
        for (String text : shares) {
            Matcher parts = parse(SHARE, text, "--funding", "s-17=spring-sale:500");
            int leg = legs.stream().map(Order.Leg::name).toList().indexOf(parts.group(1));
            if (leg < 0) {
                throw CommandFailure.misuse("--funding names " + parts.group(1) + ", which is no leg of this checkout");
            }
            legs.set(leg, legs.get(leg).withFunding(parts.group(2), Long.parseLong(parts.group(3))));
        }
        return legs;
    }

    private static Matcher parse(Pattern form, String text, String flag, String example) {
        Matcher parts = form.matcher(text);
        if (!parts.matches()) {
            throw CommandFailure.misuse(
                    flag + " takes whole minor units, such as " + example + ", but found '" + text + "'");
        }
        return parts;
    }
}
