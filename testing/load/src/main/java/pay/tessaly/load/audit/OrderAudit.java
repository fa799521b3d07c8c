package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.OrderHistory;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.ShownOrder;
import pay.tessaly.load.plan.MarketOrder;
import pay.tessaly.load.plan.MarketOrder.Challenge;
import pay.tessaly.load.plan.MarketOrder.Fate;

/** Compares what the client of one marketplace order asked and was told with what the gateway did. */
record OrderAudit(OrderHistory seen, List<GatewayOperation> operations, List<JournalEntry> entries, long skewUs) {
    void check(boolean journalIsWhole) {
        ShownOrder shown = seen.shown();
        // Its client has reported that it never got an answer.
        if (shown == null) {
            return;
        }
        MarketOrder order = seen.order();
        boolean isHeld = checkAuthorization(shown);
        for (int leg = 0; leg < order.legs().size(); leg++) {
            String seller = order.legs().get(leg).seller();
            List<GatewayOperation> own = operations.stream()
                    .filter(each -> each.seller().equals(seller))
                    .toList();
            checkCapture(leg, shown.legs().get(leg), own, isHeld);
            checkRefunds(leg, shown.legs().get(leg), own);
            if (journalIsWhole) {
                List<JournalEntry> posted = entries.stream()
                        .filter(each -> each.seller().equals(seller))
                        .toList();
                new LegEntries(seen, leg, shown.legs().get(leg), own, posted, skewUs).check();
            }
        }
        List<String> sellers =
                order.legs().stream().map(MarketOrder.Leg::seller).toList();
        require(
                operations.stream()
                        .allMatch(each -> each.currency().equals(order.currency())
                                && (each.seller().isEmpty() || sellers.contains(each.seller()))),
                Promise.ONCE,
                "didn't ask for one of " + operations);
        require(
                entries.stream()
                        .allMatch(each -> each.currency().equals(order.currency()) && sellers.contains(each.seller())),
                Promise.ENTRIES,
                "didn't call for one of " + entries);
        checkEnd(shown, isHeld);
    }

    /** Returns whether its funds were held. */
    private boolean checkAuthorization(ShownOrder shown) {
        if (seen.order().total() == 0) {
            require(operations.isEmpty(), Promise.ONCE, "needs no card, and has " + operations);
            return true;
        }
        List<GatewayOperation> holds = succeeded(operations, OperationType.AUTHORIZATION);
        Challenge challenge = seen.order().challenge();
        require(
                holds.size() <= 1
                        && holds.stream()
                                .allMatch(hold -> hold.amount() == seen.order().total()),
                Promise.ONCE,
                "has the holds " + holds);
        require(
                challenge == Challenge.NONE
                        || holds.stream()
                                .allMatch(hold -> challenge == Challenge.PASSED
                                        && hold.decidedUs() + skewUs >= seen.challengedUs),
                Promise.ONCE,
                "was authorized before its shopper passed the challenge");
        if (holds.isEmpty()) {
            boolean wasDeclined = operations.stream()
                    .anyMatch(each -> each.type() == OperationType.AUTHORIZATION && isDeclined(each));
            require(
                    wasDeclined
                            && shown.status().equals("compensated")
                            && ("authorization_declined".equals(shown.reason())
                                    || ("canceled".equals(shown.reason()) && challenge == Challenge.ABANDONED)),
                    Promise.MEANING,
                    "has no hold, and is " + shown + " with " + operations);
        }
        return !holds.isEmpty();
    }

    private void checkCapture(int number, ShownOrder.Leg shown, List<GatewayOperation> own, boolean isHeld) {
        MarketOrder.Leg leg = seen.order().legs().get(number);
        List<GatewayOperation> asked = own.stream()
                .filter(each -> each.type() == OperationType.CAPTURE)
                .toList();
        List<GatewayOperation> captures = succeeded(asked, OperationType.CAPTURE);
        String facts = "shows " + shown + " for " + leg + ", and the gateway has " + asked;
        ShownOrder.Terms terms = shown.capture();
        long card = cardOf(shown, leg);
        require(
                captures.size() <= 1
                        && asked.stream()
                                .allMatch(each -> leg.fate() == Fate.SHIPPED
                                        && each.amount() == card
                                        && each.createdUs() + skewUs >= seen.leg(number).askedUs),
                Promise.ONCE,
                facts);
        String status;
        if (!isHeld || leg.fate() == Fate.DROPPED) {
            status = "canceled";
        } else if (leg.fate() == Fate.LEFT_OPEN) {
            status = "pending";
        } else {
            status = captures.isEmpty() && leg.funded() < leg.amount() ? "declined" : "captured";
        }
        require(
                shown.status().equals(status)
                        && (!status.equals("declined")
                                || asked.stream().anyMatch(each -> each.outcome() == Outcome.DECLINED_BY_ISSUER)),
                Promise.MEANING,
                facts);
        require(
                !shown.isCaptured()
                        || (terms != null
                                && terms.amount() == leg.captured()
                                && isShare(terms.fee(), leg.fee(), leg)
                                && isShare(terms.tax(), leg.tax(), leg)),
                Promise.MEANING,
                facts);
    }

    private long cardOf(ShownOrder.Leg shown, MarketOrder.Leg leg) {
        ShownOrder.Terms terms = shown.capture();
        if (leg.funded() == 0 || leg.funded() == leg.amount() || terms == null) {
            return leg.funded() == 0 ? leg.captured() : 0;
        }
        long card = Math.max(1, cardShare(leg.amount() - leg.funded(), leg.amount(), leg.captured()));
        require(terms.card() == card, Promise.MEANING, "shows " + shown + " for " + leg);
        return card;
    }

    /** Each side's share is rounded down. An odd unit goes to the side whose next unit is due first, and in a tie to the source. */
    static long cardShare(long card, long whole, long part) {
        long funded = whole - card;
        long ofCard = card * part / whole;
        long ofSource = funded * part / whole;
        return (ofCard + 1) * funded < (ofSource + 1) * card ? part - ofSource : ofCard;
    }

    private static boolean isShare(long share, long whole, MarketOrder.Leg leg) {
        return Math.abs(share * leg.amount() - whole * leg.captured()) < leg.amount();
    }

    /** A leg's own refund has its seller's id. Any other is part of the refund of all that remained. */
    private void checkRefunds(int number, ShownOrder.Leg shown, List<GatewayOperation> own) {
        MarketOrder.Leg leg = seen.order().legs().get(number);
        String status = seen.leg(number).refund;
        List<GatewayOperation> refunds = succeeded(own, OperationType.REFUND);
        List<Long> single = amounts(refunds, leg.seller(), true);
        List<Long> rest = amounts(refunds, leg.seller(), false);
        long card = shown.isCaptured() ? cardOf(shown, leg) : 0;
        long gross = status.equals("succeeded") || !single.isEmpty() ? leg.refund() : 0;
        long toCard = single.isEmpty() ? 0 : single.getFirst();
        long left = card - toCard;
        String facts = "shows " + shown + " for " + leg + ", a refund that is '" + status + "' and a full one that is '"
                + seen.fullRefund + "', and the gateway has " + refunds;
        require(
                single.size() <= 1
                        && toCard == cardShare(card, leg.captured(), gross)
                        && (rest.isEmpty() || (seen.order().refundsAll() && rest.equals(List.of(left)))),
                Promise.ONCE,
                facts);
        boolean isAllBack = !rest.isEmpty() || (left == 0 && shown.isCaptured() && !seen.fullRefund.isEmpty());
        long refunded = isAllBack ? leg.captured() : gross;
        require(
                (gross == 0 ? status.isEmpty() || status.equals("failed declined") : status.equals("succeeded"))
                        && (!seen.fullRefund.equals("succeeded") || left == 0 || !rest.isEmpty())
                        && refunded == (shown.refunded() == null ? 0 : shown.refunded()),
                Promise.MEANING,
                facts);
    }

    private static List<Long> amounts(List<GatewayOperation> refunds, String id, boolean withThatId) {
        return refunds.stream()
                .filter(each -> each.transfer().equals(id) == withThatId)
                .map(GatewayOperation::amount)
                .toList();
    }

    private void checkEnd(ShownOrder shown, boolean isHeld) {
        if (!isHeld) {
            return;
        }
        MarketOrder order = seen.order();
        long captured = IntStream.range(0, order.legs().size())
                .mapToLong(leg -> shown.legs().get(leg).isCaptured()
                        ? cardOf(shown.legs().get(leg), order.legs().get(leg))
                        : 0)
                .sum();
        boolean isOpen = order.legs().stream().anyMatch(leg -> leg.fate() == Fate.LEFT_OPEN);
        String status = isOpen
                ? "authorized"
                : shown.legs().stream().anyMatch(ShownOrder.Leg::isCaptured) ? "completed" : "compensated";
        require(shown.status().equals(status), Promise.MEANING, "should be " + status + ", and is " + shown);
        long voidedUs = succeeded(operations, OperationType.VOID).stream()
                .mapToLong(GatewayOperation::decidedUs)
                .min()
                .orElse(NEVER);
        if (isOpen) {
            require(voidedUs == NEVER, Promise.MEANING, "has an open leg, but its hold is voided");
        } else if (captured < order.total() && shown.isFinal()) {
            require(
                    voidedUs <= seen.seenFinalUs() + skewUs,
                    Promise.MEANING,
                    "was shown as final while the rest of its hold was open");
        }
    }

    static List<GatewayOperation> succeeded(List<GatewayOperation> operations, OperationType type) {
        return operations.stream()
                .filter(each -> each.type() == type && each.outcome() == Outcome.SUCCEEDED)
                .toList();
    }

    private static boolean isDeclined(GatewayOperation operation) {
        return operation.outcome() == Outcome.DECLINED_BY_ISSUER || operation.outcome() == Outcome.DECLINED_BY_RULE;
    }

    private void require(boolean holds, Promise promise, String facts) {
        if (!holds) {
            seen.broken(promise, facts);
        }
    }
}
