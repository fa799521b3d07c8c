package pay.tessaly.simulation.carts;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One order's story. Its client makes one call after another, while the gateway's late facts come at any time. */
final class Cart {
    /** A write, and its first definite answer. */
    record Call(String method, String target, JsonNode body, Reply reply) {}

    final String id;
    final JsonNode order;
    final List<Call> calls = new ArrayList<>();

    /** The targets of the writes that were first sent while a shard kept no audit log. */
    final Set<String> unaudited = new HashSet<>();

    /** Set only where facts race with refunds. A leg that has no share of the chargeback now may have had one when it was refunded. */
    boolean hasMovedChargeback;

    private final BooleanSupplier isAuditing;
    private final World world;
    private final Timeline time;
    private final Orders draw;
    private final boolean factsRace;
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private JsonNode shown;
    private int open;

    /** @param factsRace otherwise late facts follow the refunds */
    Cart(World world, String id, boolean factsRace, BooleanSupplier isAuditing) {
        this.isAuditing = isAuditing;
        this.world = world;
        this.id = id;
        this.factsRace = factsRace;
        time = world.time();
        draw = new Orders(time);
        order = draw.order();
        shown = order;
        steps.add(() -> write("PUT", path(), order));
        steps.add(() -> await("&until=action", "pending"));
        steps.add(this::passChallenge);
        if (order.path("capture").asString().equals("manual")) {
            planCaptures();
        }
        steps.add(() -> await("", "pending", "requires_action", "authorized", "compensating"));
        steps.add(this::planReturns);
    }

    String path() {
        return "/v1/checkouts/" + id;
    }

    boolean isOver() {
        return open == 0 && steps.isEmpty();
    }

    void goOn() {
        if (!steps.isEmpty()) {
            later(300, () -> steps.remove().run());
        }
    }

    private void later(long withinMs, Runnable step) {
        open++;
        time.afterMs(draw.between(0, withinMs), () -> {
            open--;
            step.run();
        });
    }

    private void passChallenge() {
        if (shown.has("action")) {
            world.gateway()
                    .control(
                            "POST",
                            URI.create(shown.at("/action/url").asString()).getPath() + "/pass",
                            "");
            send("POST", path() + "/resume", "", _ -> await("&until=authorized", "pending", "requires_action"));
        } else {
            goOn();
        }
    }

    private void planCaptures() {
        if (time.chance(0.4)) {
            steps.add(() -> write("POST", path() + (time.chance(0.7) ? "/capture" : "/cancel"), Orders.object()));
            return;
        }
        for (JsonNode leg : order.path("legs")) {
            String target = path() + "/legs/" + Orders.nameOf(leg);
            steps.add(
                    time.chance(0.7)
                            ? () -> write("POST", target + "/capture", named(draw.capture(leg)))
                            : () -> write("POST", target + "/cancel", Orders.object()));
        }
    }

    /** So that a reduced capture can be repeated. */
    private JsonNode named(ObjectNode capture) {
        boolean takesIds = world.placement()
                .filter(known -> known.featureLevel().atLeast(FeatureLevel.V0_5))
                .isPresent();
        return takesIds && capture.has("amount") ? capture.put("id", "parcel") : capture;
    }

    private void planReturns() {
        List<JsonNode> sold = shown.path("legs")
                .valueStream()
                .filter(leg -> leg.path("status").asString().equals("captured"))
                .toList();
        List<Runnable> facts = new ArrayList<>();
        for (JsonNode leg : sold) {
            for (long left = draw.between(0, 3); left > 0; left--) {
                String target = path() + "/refunds/r" + steps.size() + (factsRace && time.chance(0.5) ? "" : "?wait=5");
                steps.add(() -> write("PUT", target, draw.refund(leg)));
            }
            if (leg.has("payable_on_release") && time.chance(0.5)) {
                steps.add(() -> write("POST", path() + "/legs/" + Orders.nameOf(leg) + "/release", Orders.object()));
            }
            if (time.chance(0.4)) {
                draw.someOf(List.<Runnable>of(
                                () -> dispute(leg),
                                () -> dispute(leg),
                                () -> fail(OperationType.CAPTURE, leg),
                                () -> fail(OperationType.REFUND, leg)))
                        .forEach(facts::add);
            }
        }
        if (!sold.isEmpty() && time.chance(0.4)) {
            steps.add(() -> write("PUT", path() + "/full-refunds/all?wait=5", Orders.object()));
        }
        if (factsRace) {
            facts.forEach(fact -> later(1500, fact));
        } else {
            steps.add(() -> facts.forEach(Runnable::run));
        }
        goOn();
    }

    private Optional<OperationRecord> made(OperationType type, JsonNode leg) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type && each.status() == OperationStatus.SUCCEEDED)
                .filter(each -> id.equals(each.checkout())
                        && (each.seller() == null || Orders.nameOf(leg).equals(each.seller())))
                .findFirst();
    }

    private boolean tell(String what, ObjectNode body, OperationRecord about) {
        boolean happened = world.gateway()
                        .control(
                                "POST",
                                "/sim/" + what,
                                body.put("operation", about.id()).toString())
                        .status()
                == 200;
        time.count("carts' " + what, happened ? 1 : 0);
        return happened;
    }

    private void fail(OperationType type, JsonNode leg) {
        made(type, leg).ifPresent(operation -> tell("failures", Orders.object(), operation));
    }

    private void dispute(JsonNode leg) {
        OperationRecord capture = made(OperationType.CAPTURE, leg).orElse(null);
        if (capture == null || !tell("chargebacks", partOf(capture), capture)) {
            return;
        }
        OperationRecord chargeback = made(OperationType.CHARGEBACK, leg).orElseThrow();
        Runnable mayWin = () -> {
            if (time.chance(0.5)) {
                tell("chargeback-reversals", partOf(chargeback), chargeback);
            }
        };
        if (capture.seller() == null && factsRace && time.chance(0.5)) {
            moveTo(leg, chargeback, mayWin);
        } else if (time.chance(0.7)) {
            allocate(
                    Orders.nameOf(leg),
                    chargeback,
                    draw.shares(leg.has("capture") ? leg.path("capture") : leg, draw.between(1, chargeback.amount())),
                    mayWin);
        } else {
            mayWin.run();
        }
    }

    private ObjectNode partOf(OperationRecord operation) {
        return Orders.object()
                .put("amount", time.chance(0.5) ? operation.amount() : draw.between(1, operation.amount()));
    }

    /** It is refused if the leg has too little left, or shares its capture with no other. */
    private void moveTo(JsonNode leg, OperationRecord chargeback, Runnable then) {
        String body =
                "{\"legs\": [{\"seller\": \"%s\", \"amount\": %d}]}".formatted(Orders.nameOf(leg), chargeback.amount());
        findAllocation(
                chargeback.id(),
                "",
                "",
                target -> send("PUT", target.replace("/allocation", "/shares"), body, reply -> {
                    Violation.unless(
                            reply.status() == 422
                                    || reply.body().at("/legs/0/amount").asLong(0) == chargeback.amount(),
                            "a chargeback wasn't moved: %s",
                            reply);
                    time.count("chargebacks moved between legs", reply.isSuccess() ? 1 : 0);
                    hasMovedChargeback |= reply.isSuccess() && factsRace;
                    then.run();
                }));
    }

    private void allocate(String leg, OperationRecord chargeback, JsonNode shares, Runnable then) {
        findAllocation(
                chargeback.id(),
                leg,
                "",
                target -> send("PUT", target, shares.toString(), reply -> {
                    calls.add(new Call("PUT", target, shares, reply));
                    then.run();
                }));
    }

    /** Waits until the chargeback is booked. */
    private void findAllocation(String operation, String leg, String after, Consumer<String> then) {
        send(
                "GET",
                "/v1/late-facts?limit=1000" + after,
                "",
                page -> page.body()
                        .path("late_facts")
                        .valueStream()
                        .filter(fact ->
                                fact.path("gateway_operation").asString().equals(operation))
                        .findFirst()
                        .ifPresentOrElse(
                                fact -> then.accept(
                                        "/v1/late-facts/" + fact.path("id").asString() + "/allocation"
                                                + (fact.has("legs") && !leg.isEmpty() ? "?seller=" + leg : "")),
                                () -> later(
                                        page.text("next").isEmpty() ? 2000 : 0,
                                        () -> findAllocation(
                                                operation,
                                                leg,
                                                page.text("next").isEmpty() ? "" : "&after=" + page.text("next"),
                                                then))));
    }

    /** Sends each write that succeeded again, in their order: the allocations, or all others. */
    void resend(boolean allocations) {
        for (Call call : List.copyOf(calls)) {
            if (!call.reply.isSuccess()
                    || call.reply.text("reason").equals("exceeds_captured")
                    || (call.reply.body().has("refunds") && call.reply.number("amount") == 0)
                    || call.target.contains("/allocation") != allocations) {
                continue;
            }
            Consumer<String> again = target -> resend(call, target, reply -> {
                Violation.unless(
                        reply.isSuccess()
                                && (!target.contains("/full-refunds/")
                                        || reply.number("amount") == call.reply.number("amount")),
                        "%s with %s was first answered %s. The order is %s",
                        reply,
                        call.body,
                        call.reply,
                        order);
                goOn();
            });
            steps.add(
                    allocations
                            ? () -> findAllocation(
                                    call.reply.text("gateway_operation"), Orders.nameOf(call.reply.body()), "", again)
                            : () -> again.accept(call.target));
        }
        goOn();
    }

    /** No cart wins a dispute before it has allocated it. */
    private long chargebackOf(Call allocation) {
        return world.gateway().operations().stream()
                .filter(each -> each.id().equals(allocation.reply.text("gateway_operation")))
                .findFirst()
                .orElseThrow()
                .amount();
    }

    private void resend(Call call, String target, Consumer<Reply> then) {
        send(call.method, target, call.body.toString(), reply -> {
            if (reply.text("code").equals("order_unknown")) {
                send(
                        call.method,
                        target,
                        ((ObjectNode) call.body)
                                .deepCopy()
                                .put("disputed", chargebackOf(call))
                                .toString(),
                        then);
            } else if (reply.text("code").equals("parts_unknown") && order.findValue("funding") != null) {
                time.count("full refunds sent again by their parts", 1);
                resendParts(
                        call.reply.body().path("refunds").iterator(),
                        () -> send(call.method, target, call.body.toString(), then));
            } else {
                then.accept(reply);
            }
        });
    }

    private void resendParts(Iterator<JsonNode> parts, Runnable then) {
        if (!parts.hasNext()) {
            then.run();
            return;
        }
        JsonNode part = parts.next();
        ObjectNode body = Orders.object()
                .put("seller", Orders.nameOf(part))
                .put("amount", part.path("amount").asLong());
        send("PUT", path() + "/refunds/" + part.path("id").asString(), body.toString(), _ -> resendParts(parts, then));
    }

    private void await(String until, String... passing) {
        send("GET", path() + "?wait=5" + until, "", reply -> {
            Violation.unless(reply.isSuccess(), "a saved order can't be read: %s", reply);
            shown = reply.body();
            if (List.of(passing).contains(reply.text("status"))) {
                await(until, passing);
            } else {
                goOn();
            }
        });
    }

    private void write(String method, String target, JsonNode body) {
        send(method, target, body.toString(), reply -> {
            boolean asksTooMuch = reply.status() == 422
                    && (body.has("fee") || body.has("tax"))
                    && reply.text("detail").contains("more than is left");
            Violation.unless(
                    reply.isSuccess() || asksTooMuch || reply.text("code").equals("already_compensated"),
                    "%s was refused: %s",
                    body,
                    reply);
            calls.add(new Call(method, target, body, reply));
            goOn();
        });
    }

    private void send(String method, String target, String body, Consumer<Reply> then) {
        open++;
        if (!method.equals("GET") && !isAuditing.getAsBoolean()) {
            unaudited.add(target);
        }
        world.client().insist(method, target, body, reply -> {
            open--;
            then.accept(reply);
        });
    }
}
