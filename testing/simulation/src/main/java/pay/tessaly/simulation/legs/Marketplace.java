package pay.tessaly.simulation.legs;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.record.JournalReader;
import pay.tessaly.simulation.record.Resource.Leg;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Orders whose legs end one by one, with refunds and chargebacks of shipped legs while others wait. After the heal each
 * leg that was asked for must end alone, and the books must reconcile with the other legs still open.
 */
public final class Marketplace implements Scenario {
    private static final long PATIENCE_MS = 60_000;

    private final World world;
    private final Timeline time;
    private final Sellers sellers;
    private final List<String> chargedBack = new ArrayList<>();
    private List<MarketOrder> expiring = List.of();
    private List<JsonNode> journal = List.of();
    private List<JsonNode> events = List.of();
    private boolean followed;

    private Marketplace(World world) {
        this.world = world;
        time = world.time();
        sellers = new Sellers(world);
    }

    public static Marketplace open(World world) {
        return new Marketplace(world).start();
    }

    /** Its first holds end while their legs are being captured. It lets a week pass, so make it before other scenarios. */
    public static Marketplace aWeekOld(World world) {
        Marketplace market = new Marketplace(world);
        market.ageHolds();
        return market.start();
    }

    private Marketplace start() {
        time.repeat(time.between(40, 250), world::isFaulty, sellers::act);
        time.repeat(3000, world::isFaulty, this::chargeBack);
        return this;
    }

    private void ageHolds() {
        for (int order = 0; order < 20; order++) {
            sellers.place();
        }
        await(sellers::areQuiet, "the holds aren't placed");
        expiring = List.copyOf(sellers.orders());
        expiring.stream().filter(_ -> time.chance(0.7)).forEach(order -> sellers.capture(order, order.legs.getFirst()));
        settle();
        world.machines().forEach(Machine::kill);
        long createdMs = Instant.parse(
                        expiring.getFirst().shown().path("created_at").asString())
                .toEpochMilli();
        Long statedMs = world.gateway().holdMs();
        long marginMs = world.gateway().hasOneCapture() ? 6 * 3_600_000L : statedMs == null ? 0 : 15 * 60_000L;
        long lifeMs = (statedMs == null ? 7 * 86_400_000L : statedMs) - marginMs;
        time.passMs(createdMs + lifeMs - time.between(5000, 9000) - Timeline.EPOCH_MS - time.nowMs());
        world.machines().forEach(Machine::start);
        await(world::isReady, "the cluster didn't come back");
        time.repeat(250, world::isFaulty, () -> {
            MarketOrder order = time.any(expiring);
            sellers.capture(order, time.any(order.legs));
        });
    }

    /** Takes one unit, from a capture that isn't refunded, so that no shopper gets back more than they paid. */
    private void chargeBack() {
        List<OperationRecord> captures = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE
                        && each.status() == OperationStatus.SUCCEEDED
                        && !chargedBack.contains(each.id())
                        && sellers.forgoRefunds(each))
                .limit(1)
                .toList();
        for (OperationRecord capture : captures) {
            chargedBack.add(capture.id());
            world.gateway()
                    .control("POST", "/sim/chargebacks", "{\"operation\": \"" + capture.id() + "\", \"amount\": 1}");
        }
    }

    @Override
    public String unfinished() {
        if (!followed && sellers.areQuiet() && world.wires().isQuiet()) {
            followed = true;
            sellers.orders().forEach(sellers::follow);
        }
        return followed && sellers.areQuiet()
                ? ""
                : "calls are under way, or these aren't at rest: "
                        + sellers.orders().stream()
                                .filter(order -> !order.isAtRest())
                                .limit(2)
                                .toList();
    }

    @Override
    public void inspect() {
        await(world::isReady, "the cluster didn't come back");
        expiring.forEach(order -> awaitEnd(order, "its hold has expired"));
        settle();
        awaitReconciled();
        for (MarketOrder order : sellers.orders()) {
            order.legs.stream()
                    .filter(leg -> order.status(leg).equals("pending"))
                    .forEach(leg -> end(order, leg));
        }
        settle();
        sellers.orders().forEach(this::cancelUnchargeable);
        sellers.orders().forEach(order -> Violation.unless(order.isFinal(), "all its legs have ended: %s", order));
        awaitReconciled();
        journal = new JournalReader(world).readToEnd();
        events = readEvents("");
    }

    private void end(MarketOrder order, Leg leg) {
        if (time.chance(0.6)) {
            sellers.capture(order, leg);
        } else {
            sellers.signal(order, order.path(leg, "cancel"), "");
        }
    }

    /** Stripe takes no capture under 50, so such a leg is refused at once, unless it needs other small ones to reach that. */
    private void cancelUnchargeable(MarketOrder order) {
        for (Leg leg : order.legs) {
            if (order.status(leg).equals("pending")
                    && order.repliesTo(leg, "capture").stream()
                            .anyMatch(reply -> reply.text("code").equals("not_chargeable"))) {
                sellers.signal(order, order.path(leg, "cancel"), "");
                settle();
            }
            Violation.unless(
                    !order.shown(leg).path("decline_code").asString("").equals("amount_too_small")
                            || order.legs.stream().anyMatch(other -> other.amount() < 50 && !other.equals(leg)),
                    "a leg was declined for its amount: %s",
                    order);
        }
    }

    private void awaitEnd(MarketOrder order, String why) {
        long untilMs = time.nowMs() + PATIENCE_MS;
        while (!order.isFinal()) {
            Violation.unless(time.nowMs() < untilMs, "%s: %s", why, order);
            order.take(world.client().await("GET", order.path() + "?wait=5", ""));
        }
    }

    private void settle() {
        await(sellers::areQuiet, "calls get no answer");
        sellers.orders().forEach(sellers::follow);
        await(sellers::areQuiet, "orders don't come to rest");
    }

    private void awaitReconciled() {
        long untilMs = time.nowMs() + PATIENCE_MS;
        long rows = world.gateway().settlements().lines().count() - 1;
        while (true) {
            JsonNode status = world.client().get("/v1/reconciliation");
            Violation.unless(
                    status.path("open_breaks").asLong() == 0 && time.nowMs() < untilMs,
                    "%d rows aren't reconciled: %s",
                    rows,
                    status);
            if (status.path("matched").asLong() == rows
                    && status.path("in_flight").asLong() == 0
                    && status.path("at_rest").asBoolean()) {
                Violation.unless(status.path("totals_match").asBoolean(), "the totals differ: %s", status);
                return;
            }
            time.passMs(1000);
        }
    }

    private List<JsonNode> readEvents(String after) {
        JsonNode page = world.client().get("/v1/events?limit=1000&after=" + after);
        List<JsonNode> all = new ArrayList<>(page.path("events").valueStream().toList());
        if (page.path("more").asBoolean()) {
            all.addAll(readEvents(page.path("next").asString()));
        }
        return all;
    }

    private void await(BooleanSupplier condition, String otherwise) {
        Violation.unless(time.passUntil(condition, PATIENCE_MS), "%s: %s", otherwise, world);
    }

    @Override
    public void audit() {
        List<OperationRecord> operations = world.gateway().operations();
        for (MarketOrder order : sellers.orders()) {
            new LegAudit(
                            order,
                            operations.stream()
                                    .filter(each -> order.id.equals(each.checkout()))
                                    .toList(),
                            journal.stream()
                                    .filter(entry ->
                                            entry.path("checkout").asString("").equals(order.id))
                                    .toList(),
                            events.stream().filter(event -> isOf(event, order)).toList())
                    .check();
            order.legs.stream()
                    .filter(_ -> order.isPerLeg())
                    .forEach(leg -> time.count(
                            "leg " + order.status(leg) + ' '
                                    + order.shown(leg).path("reason").asString(""),
                            1));
        }
        long booked = journal.stream()
                .filter(entry -> entry.path("kind").asString().equals("chargeback"))
                .count();
        Violation.unless(booked == chargedBack.size(), "sellers bore %d of the chargebacks of %s", booked, chargedBack);
        time.count("chargebacks", booked);
    }

    private static boolean isOf(JsonNode event, MarketOrder order) {
        return event.path("type").asString().matches("(leg|checkout)\\..*")
                && event.path("data").path("id").asString().equals(order.id);
    }
}
