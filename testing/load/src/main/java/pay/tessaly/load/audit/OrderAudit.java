package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
        List<GatewayOperation> byLeg = shown.hasOneCapture() ? divideAmongLegs(shown) : operations;
        for (int leg = 0; leg < order.legs().size(); leg++) {
            String seller = order.legs().get(leg).seller();
            List<GatewayOperation> own =
                    byLeg.stream().filter(each -> each.seller().equals(seller)).toList();
            checkCapture(leg, shown, own, isHeld);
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
                byLeg.stream()
                        .allMatch(each -> each.currency().equals(order.currency())
                                && (isOfHold(each) || sellers.contains(each.seller()))),
                Promise.ONCE,
                "didn't ask for one of " + operations);
        require(
                entries.stream()
                        .allMatch(each -> each.currency().equals(order.currency()) && sellers.contains(each.seller())),
                Promise.ENTRIES,
                "didn't call for one of " + entries);
        checkEnd(shown, isHeld);
    }

    private static boolean isOfHold(GatewayOperation operation) {
        return operation.type() == OperationType.AUTHORIZATION || operation.type() == OperationType.VOID;
    }

    /** Checks the order's one capture as a whole, and gives each leg its part of that and the refunds that were asked of it. */
    private List<GatewayOperation> divideAmongLegs(ShownOrder shown) {
        List<MarketOrder.Leg> legs = seen.order().legs();
        long[] cards = IntStream.range(0, legs.size())
                .mapToLong(leg -> legs.get(leg).fate() == Fate.SHIPPED
                        ? cardOf(shown.legs().get(leg), legs.get(leg))
                        : 0)
                .toArray();
        long lastAskedUs = IntStream.range(0, legs.size())
                .mapToLong(leg -> seen.leg(leg).askedUs)
                .max()
                .orElse(NEVER);
        List<GatewayOperation> byLeg = new ArrayList<>();
        for (GatewayOperation each : operations) {
            require(each.seller().isEmpty(), Promise.ONCE, "has one capture, and " + each);
            if (each.type() == OperationType.CAPTURE) {
                require(
                        each.amount() == LongStream.of(cards).sum() && each.createdUs() + skewUs >= lastAskedUs,
                        Promise.ONCE,
                        "shows " + shown + ", and the gateway has " + each);
                require(
                        entries.stream().allMatch(entry -> entry.postedUs() + skewUs >= each.decidedUs()),
                        Promise.ENTRIES,
                        "has an entry from before " + each);
                IntStream.range(0, legs.size())
                        .filter(leg -> cards[leg] > 0)
                        .forEach(leg -> byLeg.add(each.ofLeg(legs.get(leg).seller(), cards[leg])));
            } else {
                byLeg.add(isOfHold(each) ? each : each.ofLeg(sellerOfRefund(each.transfer()), each.amount()));
            }
        }
        return byLeg;
    }

    /** The parts of the refund of all that remained are numbered by the legs' names, of which the platform's sorts by its sign. */
    private String sellerOfRefund(String id) {
        List<String> byName = seen.order().legs().stream()
                .map(MarketOrder.Leg::seller)
                .sorted(Comparator.comparing(seller -> seller.equals(MarketOrder.SHIPPING) ? '_' + seller : seller))
                .toList();
        return IntStream.range(0, byName.size())
                .filter(rank -> id.equals("all.all-" + (rank + 1)))
                .mapToObj(byName::get)
                .findFirst()
                .orElse(id);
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
        require(
                operations.stream()
                                        .filter(each -> each.type() == OperationType.AUTHORIZATION)
                                        .count()
                                == shown.attemptCount()
                        || !seen.order().isRetried(),
                Promise.ONCE,
                "shows " + shown.attemptCount() + " attempts, and the gateway has " + operations);
        if (holds.isEmpty()) {
            boolean wasDeclined = operations.stream()
                    .anyMatch(each -> each.type() == OperationType.AUTHORIZATION && isDeclined(each));
            require(
                    wasDeclined
                            && shown.status().equals("compensated")
                            && ("authorization_declined".equals(shown.reason())
                                    || ("canceled".equals(shown.reason())
                                            && (challenge == Challenge.ABANDONED
                                                    || seen.order().isRetried()))),
                    Promise.MEANING,
                    "has no hold, and is " + shown + " with " + operations);
        }
        return !holds.isEmpty();
    }

    private void checkCapture(int number, ShownOrder order, List<GatewayOperation> own, boolean isHeld) {
        ShownOrder.Leg shown = order.legs().get(number);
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
        List<GatewayOperation> deciding = order.hasOneCapture()
                ? operations.stream()
                        .filter(each -> each.type() == OperationType.CAPTURE)
                        .toList()
                : asked;
        String status;
        if (!isHeld || leg.fate() == Fate.DROPPED) {
            status = "canceled";
        } else if (leg.fate() == Fate.LEFT_OPEN) {
            status = "pending";
        } else if (order.hasOneCapture() && hasOpenLeg()) {
            status = "capturing";
        } else {
            boolean needsCapture = leg.funded() < leg.amount() || !deciding.isEmpty();
            status = needsCapture && succeeded(deciding, OperationType.CAPTURE).isEmpty() ? "declined" : "captured";
        }
        require(
                shown.status().equals(status)
                        && (!status.equals("declined")
                                || deciding.stream().anyMatch(each -> each.outcome() == Outcome.DECLINED_BY_ISSUER)),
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

    private boolean hasOpenLeg() {
        return seen.order().legs().stream().anyMatch(leg -> leg.fate() == Fate.LEFT_OPEN);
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
        boolean isOpen = hasOpenLeg();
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
        } else if (captured < order.total() && !(shown.hasOneCapture() && captured > 0) && shown.isFinal()) {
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
