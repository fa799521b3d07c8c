package pay.tessaly.simulation.legs;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.check.Postings;
import pay.tessaly.simulation.record.Resource.Leg;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Holds one final checkout's answers against the gateway's record, the journal and the events, which are all its own. */
record LegAudit(MarketOrder order, List<OperationRecord> operations, List<JsonNode> entries, List<JsonNode> events) {
    private static final Map<String, Set<String>> MAY_BECOME = Map.of(
            "pending", Set.of("capturing", "captured", "declined", "canceled"),
            "capturing", Set.of("captured", "declined", "canceled"));

    static boolean isSaleOf(JsonNode entry, Leg leg) {
        return entry.path("kind").asString().equals("sale")
                && entry.path("seller").asString().equals(leg.seller());
    }

    void check() {
        for (Reply reply : order.replies) {
            require(
                    reply.isSuccess() || reply.isRetriable() || reply.status() == 404 || reply.status() == 409,
                    "an unexpected error: " + reply);
        }
        if (!order.isPerLeg()) {
            order.legs.forEach(leg -> require(
                    order.repliesTo(leg, "capture").stream().noneMatch(Reply::isSuccess),
                    "a leg's capture was accepted, and then forgotten"));
            return;
        }
        for (Leg leg : order.legs) {
            checkAnswers(leg);
            checkReads(leg);
            checkMoney(leg);
            checkRefunds(leg);
            checkEvent(leg);
        }
        checkWhole();
    }

    /** What was accepted is what happened, and nothing happened that was never asked for, or only refused. */
    private void checkAnswers(Leg leg) {
        JsonNode shown = order.shown(leg);
        List<Reply> captures = order.repliesTo(leg, "capture");
        List<Reply> cancels = order.repliesTo(leg, "cancel");
        captures.stream()
                .filter(Reply::isSuccess)
                .forEach(reply -> require(asksFor(reply, leg, shown.path("capture")), "it accepted " + reply));
        require(
                !shown.has("capture")
                        || captures.stream()
                                .anyMatch(reply -> maySave(reply) && asksFor(reply, leg, shown.path("capture"))),
                "nobody asked for that capture of " + leg);
        require(!isCaptured(leg) || cancels.stream().noneMatch(Reply::isSuccess), leg + " was canceled");
        require(
                !shown.path("reason").asString("").equals("canceled")
                        || cancels.stream().anyMatch(LegAudit::maySave),
                "nobody canceled " + leg);
        require(
                !shown.has("capture") || !order.status(leg).equals("canceled") || !wasAuthorized(),
                "an accepted capture of " + leg + " was dropped");
        Stream.concat(captures.stream(), cancels.stream())
                .filter(reply -> reply.status() == 200)
                .forEach(reply -> require(
                        statusIn(reply, leg).equals(order.status(leg)), "a leg that had ended changed: " + reply));
    }

    private static boolean maySave(Reply reply) {
        return reply.isSuccess() || (reply.isRetriable() && !reply.isRefusal());
    }

    private static boolean asksFor(Reply reply, Leg leg, JsonNode terms) {
        JsonNode asked = JsonMapper.shared().readTree(reply.request().body());
        long amount = asked.path("amount").asLong(leg.amount());
        return terms.path("amount").asLong(0) == amount
                && isShare(terms.path("fee").asLong(), asked.path("fee"), leg.fee() * amount, leg)
                && isShare(terms.path("tax").asLong(), asked.path("tax"), leg.tax() * amount, leg);
    }

    private static boolean isShare(long found, JsonNode asked, long partTimesAmount, Leg leg) {
        return asked.isNumber()
                ? found == asked.asLong()
                : Math.abs(found * leg.amount() - partTimesAmount) < leg.amount();
    }

    private void checkReads(Leg leg) {
        List<Reply> sightings = order.replies.stream().filter(Reply::isSuccess).toList();
        for (Reply earlier : sightings) {
            for (Reply later : sightings) {
                String from = statusIn(earlier, leg);
                String to = statusIn(later, leg);
                boolean forward = from.equals(to)
                        ? later.number("version") >= earlier.number("version")
                        : later.number("version") > earlier.number("version")
                                && MAY_BECOME.getOrDefault(from, Set.of()).contains(to);
                Violation.unless(
                        forward || later.sentUs() <= earlier.receivedUs(),
                        "a leg went back: %s, after %s",
                        later,
                        earlier);
            }
        }
    }

    private void checkMoney(Leg leg) {
        JsonNode terms = order.shown(leg).path("capture");
        List<OperationRecord> captures = of(OperationType.CAPTURE)
                .filter(each -> order.hasOneCapture()
                        ? !terms.isMissingNode()
                        : leg.seller().equals(each.seller()))
                .toList();
        require(
                captures.stream()
                        .noneMatch(each -> each.status() == OperationStatus.DECLINED && !each.issuerDeclined()),
                "the void barred a capture of " + leg);
        require(!order.status(leg).equals("declined") || !captures.isEmpty(), "the gateway never declined " + leg);
        List<Long> captured = captures.stream()
                .filter(LegAudit::succeeded)
                .map(OperationRecord::amount)
                .toList();
        require(
                captured.equals(
                        isCaptured(leg)
                                ? List.of(
                                        order.hasOneCapture()
                                                ? askedTotal()
                                                : terms.path("amount").asLong())
                                : List.of()),
                "the gateway captured " + captured + " of " + leg);
        List<List<Long>> sales = entries.stream()
                .filter(entry -> isSaleOf(entry, leg))
                .map(entry -> List.of(
                        -Postings.balance(entry, "gateway:clearing"),
                        Postings.balance(entry, "platform:fees"),
                        Postings.balance(entry, "platform:tax")))
                .toList();
        require(
                sales.equals(isCaptured(leg) ? List.of(parts(terms)) : List.of()),
                "the journal has the sales " + sales + " for " + leg);
    }

    private long askedTotal() {
        return order.legs.stream()
                .mapToLong(leg -> order.shown(leg).at("/capture/amount").asLong(0))
                .sum();
    }

    /** A refund of an order's one capture names no seller at the gateway. */
    private boolean isOf(Leg leg, OperationRecord refund) {
        if (!order.hasOneCapture()) {
            return leg.seller().equals(refund.seller());
        }
        return order.refunds.stream()
                .filter(reply -> reply.text("id").equals(refund.refund()))
                .allMatch(reply -> reply.text("seller").equals(leg.seller()));
    }

    /** Refunds go by what was captured, and not by what was ordered. */
    private void checkRefunds(Leg leg) {
        List<JsonNode> paid = order.refunds.stream()
                .filter(reply -> reply.text("status").equals("succeeded")
                        && reply.text("seller").equals(leg.seller()))
                .map(Reply::body)
                .toList();
        List<Long> returned = Stream.of("amount", "fee", "tax")
                .map(name -> paid.stream()
                        .mapToLong(refund -> refund.path(name).asLong())
                        .sum())
                .toList();
        List<Long> sold = parts(order.shown(leg).path("capture"));
        require(
                paid.isEmpty() || (isCaptured(leg) && (returned.getFirst() < sold.getFirst() || returned.equals(sold))),
                "refunds returned " + returned + " of " + leg);
        List<OperationRecord> made =
                of(OperationType.REFUND).filter(each -> isOf(leg, each)).toList();
        require(
                made.stream().allMatch(each -> each.refund() != null && each.amount() <= sold.getFirst()),
                "the gateway was asked for the refunds " + made);
        require(
                made.stream()
                                .filter(LegAudit::succeeded)
                                .mapToLong(OperationRecord::amount)
                                .sum()
                        == returned.getFirst(),
                "the gateway has the refunds " + made);
    }

    private void checkEvent(Leg leg) {
        List<String> types = events.stream()
                .filter(event -> event.path("data").path("seller").asString("").equals(leg.seller()))
                .map(event -> event.path("type").asString())
                .toList();
        require(
                types.equals(order.shown(leg).has("finished_at") ? List.of("leg." + order.status(leg)) : List.of()),
                leg + " has the events " + types);
    }

    private void checkWhole() {
        boolean anyCaptured = order.legs.stream().anyMatch(this::isCaptured);
        String status = anyCaptured ? "completed" : "compensated";
        require(order.shown().path("status").asString().equals(status), "it should be " + status);
        require(
                events.getLast().path("type").asString().equals("checkout." + status),
                "its last event is " + events.getLast());
        require(!order.hasOneCapture() || of(OperationType.CAPTURE).count() <= 1, "it has several captures");
        boolean hasRest = !(order.hasOneCapture() && anyCaptured)
                && order.legs.stream()
                        .anyMatch(leg -> !isCaptured(leg)
                                || order.shown(leg)
                                                .path("capture")
                                                .path("amount")
                                                .asLong()
                                        < leg.amount());
        require(
                of(OperationType.VOID).anyMatch(LegAudit::succeeded) == (wasAuthorized() && hasRest)
                        || (!wasAuthorized()
                                && order.shown().path("reason").asString("").equals("canceled")),
                "the rest of its hold, and only that, needs a void");
        require(
                order.replies.stream()
                        .noneMatch(reply ->
                                reply.isSuccess() && reply.request().target().startsWith(order.path() + "/capture")),
                "it was also captured as a whole");
        require(
                !anyCaptured
                        || order.replies.stream()
                                .noneMatch(reply -> reply.isSuccess()
                                        && reply.request().target().startsWith(order.path() + "/cancel")),
                "it was also canceled as a whole");
    }

    private static List<Long> parts(JsonNode split) {
        return Stream.of("amount", "fee", "tax")
                .map(name -> split.path(name).asLong(0))
                .toList();
    }

    private String statusIn(Reply reply, Leg leg) {
        return order.legIn(reply.body(), leg).path("status").asString();
    }

    private boolean isCaptured(Leg leg) {
        return order.status(leg).equals("captured");
    }

    private boolean wasAuthorized() {
        return of(OperationType.AUTHORIZATION).anyMatch(LegAudit::succeeded);
    }

    private Stream<OperationRecord> of(OperationType type) {
        return operations.stream().filter(operation -> operation.type() == type);
    }

    private static boolean succeeded(OperationRecord operation) {
        return operation.status() == OperationStatus.SUCCEEDED;
    }

    private void require(boolean holds, String problem) {
        Violation.unless(holds, "%s: %s", problem, order);
    }
}
