package pay.tessaly.money.checkout;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import pay.tessaly.money.journal.Split;

/**
 * What the gateway keeps with the one capture of an order whose legs were decided one by one. Those decisions made no call, so a restored
 * cluster could learn them nowhere else. Gateways keep labels for good, so this form can never change.
 *
 * <pre>
 * legs:DECISION,DECISION,...     in the order of the sellers' names
 * c | e | w[:id] | amount:fee:tax[:id]     canceled, expired, captured whole, or in part
 * </pre>
 *
 * Numbers are in base 36, so that fifty legs with the longest ids take under 4,700 characters.
 */
public final class LegDecisions {
    private static final String PREFIX = "legs:";
    private static final String CANCELED = "c";
    private static final String EXPIRED = "e";
    private static final String WHOLE = "w";
    private static final int RADIX = 36;
    private static final Pattern DECISION = Pattern.compile("c|e|(w|[0-9a-z]{1,8}(:[0-9a-z]{1,8}){2})(:[^:]{1,64})?");

    private LegDecisions() {}

    /** For legs of which none is waiting. */
    static String label(Order order, PerLeg legs) {
        return order.legsByName().stream()
                .map(leg -> decisionOf(leg, order, legs))
                .collect(Collectors.joining(",", PREFIX, ""));
    }

    private static String decisionOf(int leg, Order order, PerLeg legs) {
        Split terms = legs.terms(leg);
        if (terms == null) {
            return legs.state(leg) == PerLeg.State.EXPIRED ? EXPIRED : CANCELED;
        }
        String part = terms.equals(order.split(leg))
                ? WHOLE
                : Long.toString(terms.amount(), RADIX)
                        + ':'
                        + Long.toString(terms.fee(), RADIX)
                        + ':'
                        + Long.toString(terms.tax(), RADIX);
        return legs.captureId(leg).isEmpty() ? part : part + ':' + legs.captureId(leg);
    }

    public static boolean isLabelOf(Order order, String label) {
        if (!label.startsWith(PREFIX)) {
            return false;
        }
        String[] decisions = decisionsIn(label);
        return decisions.length == order.legCount() && Arrays.stream(decisions).allMatch(DECISION.asMatchPredicate());
    }

    private static String[] decisionsIn(String label) {
        return label.substring(PREFIX.length()).split(",", -1);
    }

    /** Decides the legs that are still waiting as a label of their order says. */
    static void repeat(String label, Checkout checkout, Context context) {
        String[] decisions = decisionsIn(label);
        List<Integer> legs = checkout.order().legsByName();
        for (int rank = 0; rank < decisions.length; rank++) {
            String seller = checkout.order().seller(legs.get(rank)).toString();
            if (decisions[rank].equals(CANCELED)) {
                PerLeg.cancel(checkout, seller, context);
            } else if (!decisions[rank].equals(EXPIRED)) {
                PerLeg.capture(checkout, seller, termsIn(decisions[rank].split(":", -1)), 0, context);
            }
        }
        if (checkout.awaitsCaptureRequest()) {
            PerLeg.of(checkout).expire(context);
            checkout.advance(context);
        }
    }

    /** A whole leg has one field and a part has three, so an id makes their number even. */
    private static LegTerms termsIn(String[] fields) {
        String id = fields.length % 2 == 0 ? fields[fields.length - 1] : "";
        return fields.length < 3
                ? new LegTerms(LegTerms.UNSET, LegTerms.UNSET, LegTerms.UNSET, id)
                : new LegTerms(
                        Long.parseLong(fields[0], RADIX),
                        Long.parseLong(fields[1], RADIX),
                        Long.parseLong(fields[2], RADIX),
                        id);
    }
}
