package pay.tessaly.simulation.legs;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.simulation.record.Resource.Leg;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Clients who place holds, and capture, reduce, cancel and refund their legs. Their calls race and contradict each other. */
final class Sellers {
    private static final List<String> AWKWARD_CARDS =
            List.of("tok_decline_second_capture", "tok_decline_capture", "tok_decline", "tok_timeout");

    private static final int STATEMENT_READS = 20;

    private final World world;
    private final Timeline time;
    private final List<MarketOrder> orders = new ArrayList<>();

    /** By checkout and seller: true for a leg that has had a refund, and false for one that never will. */
    private final Map<String, Boolean> refunded = new HashMap<>();

    private final Set<String> challenged = new HashSet<>();
    private int refunds;
    private int parcels;
    private int callsUnderWay;

    Sellers(World world) {
        this.world = world;
        time = world.time();
    }

    List<MarketOrder> orders() {
        return orders;
    }

    boolean areQuiet() {
        return callsUnderWay == 0;
    }

    void act() {
        int draw = time.random().nextInt(100);
        if (draw < 18 || orders.isEmpty()) {
            place();
            return;
        }
        MarketOrder order = orders.get(orders.size() - (int) time.between(1, orders.size() + 1));
        Leg leg = time.any(order.legs);
        if (draw < 60) {
            capture(order, leg);
        } else if (draw < 72) {
            signal(order, order.path(leg, "cancel"), "");
        } else if (draw < 76) {
            signal(order, order.path() + time.any(List.of("/capture", "/cancel")), "");
        } else if (draw < 90) {
            refund(order, leg);
        } else {
            call("GET", order.path() + "?wait=1&leg=" + leg.seller(), "", order::take);
        }
    }

    void place() {
        int first = time.random().nextInt(4);
        List<Leg> legs = IntStream.range(first, first + time.random().nextInt(1, 5))
                .mapToObj(seller -> leg("m" + seller))
                .toList();
        MarketOrder order = new MarketOrder("m" + orders.size(), legs);
        orders.add(order);
        String token = time.chance(0.15) ? time.any(AWKWARD_CARDS) : time.chance(0.2) ? "tok_3ds" : "tok_ok";
        insist("PUT", order.path() + "?wait=2&until=authorized", order.json(token), order::take);
    }

    private Leg leg(String seller) {
        long amount = time.between(1, 10_000);
        return new Leg(seller, amount, part(amount / 3), part(amount / 3));
    }

    private long part(long most) {
        return time.random().nextLong(most + 1);
    }

    void capture(MarketOrder order, Leg leg) {
        long amount = 1 + part(leg.amount() - 1);
        String terms = time.any(List.of(
                "",
                "{\"amount\": " + amount + '}',
                "{\"amount\": %d, \"fee\": %d, \"tax\": %d}"
                        .formatted(
                                amount, part(Math.min(leg.fee(), amount / 2)), part(Math.min(leg.tax(), amount / 2)))));
        if (leg.amount() % 2 == 0
                || world.placement()
                        .filter(known -> known.featureLevel().atLeast(FeatureLevel.V0_5))
                        .isEmpty()) {
            signal(order, order.path(leg, "capture"), terms);
            return;
        }
        String parcel = "parcel-" + parcels++;
        String named = "{\"id\": \"" + parcel + (terms.isEmpty() ? "\"}" : "\", " + terms.substring(1));
        signal(
                order,
                order.path(leg, "capture"),
                named,
                reply -> Violation.unless(
                        !reply.isSuccess()
                                || order.legIn(reply.body(), leg)
                                        .at("/capture/id")
                                        .asString("")
                                        .equals(parcel),
                        "%s passed for captured: %s",
                        parcel,
                        reply));
    }

    void signal(MarketOrder order, String path, String body) {
        signal(order, path, body, _ -> {});
    }

    /** Some give up after one try. */
    private void signal(MarketOrder order, String path, String body, Consumer<Reply> check) {
        String target = path + (time.chance(0.5) ? "?wait=2" : "");
        Consumer<Reply> then = reply -> {
            check.accept(reply);
            order.take(reply);
            order.legs.forEach(leg -> lookForSale(order, leg, reply));
        };
        if (world.isFaulty() && time.chance(0.3)) {
            call("POST", target, body, then);
        } else {
            insist("POST", target, body, then);
        }
    }

    /** A leg that reads as captured acknowledges its sale, though its checkout may stay open for days. */
    private void lookForSale(MarketOrder order, Leg leg, Reply shown) {
        String status = shown.body().path("per_leg").asBoolean(false)
                ? order.legIn(shown.body(), leg).path("status").asString("")
                : "";
        if (status.equals("captured")) {
            requireSale(order, leg, shown);
        } else if (status.equals("capturing")) {
            watchStatement(order, leg, STATEMENT_READS);
        }
    }

    /** A statement shows a sale before its checkout has heard that it is posted. */
    private void watchStatement(MarketOrder order, Leg leg, int readsLeft) {
        call("GET", "/v1/sellers/" + leg.seller() + "/statement?currency=USD&order=newest&limit=3", "", statement -> {
            if (statement
                    .body()
                    .path("entries")
                    .valueStream()
                    .anyMatch(entry -> LegAudit.isSaleOf(entry, leg)
                            && entry.path("checkout").asString().equals(order.id))) {
                requireSale(order, leg, statement);
            } else if (readsLeft > 1) {
                watchStatement(order, leg, readsLeft - 1);
            }
        });
    }

    private void requireSale(MarketOrder order, Leg leg, Reply shown) {
        call(
                "GET",
                order.path() + "/entries",
                "",
                reply -> Violation.unless(
                        reply.isRetriable()
                                || reply.body()
                                        .path("entries")
                                        .valueStream()
                                        .anyMatch(entry -> LegAudit.isSaleOf(entry, leg)),
                        "the sale of %s is missing from %s, after %s",
                        leg.seller(),
                        reply,
                        shown));
    }

    /** Returns whether the capture is of legs that end one by one and have no refund. If so, they will never get one. */
    boolean forgoRefunds(OperationRecord capture) {
        return orders.stream()
                .filter(order -> order.id.equals(capture.checkout()) && order.isPerLeg())
                .anyMatch(order -> order.legs.stream()
                        .filter(leg -> capture.seller() == null || leg.seller().equals(capture.seller()))
                        .noneMatch(leg -> refunded.computeIfAbsent(order.id + ' ' + leg.seller(), _ -> false)));
    }

    private void refund(MarketOrder order, Leg leg) {
        if (!refunded.computeIfAbsent(order.id + ' ' + leg.seller(), _ -> true)) {
            return;
        }
        long captured = order.shown(leg).path("capture").path("amount").asLong(leg.amount());
        long amount = time.any(List.of(captured, leg.amount(), 1 + part(captured - 1)));
        boolean wasCaptured = order.isPerLeg() && order.status(leg).equals("captured");
        String body = "{\"seller\": \"%s\", \"amount\": %d}".formatted(leg.seller(), amount);
        awaitRefund(order.path() + "/refunds/r" + refunds++, body, reply -> {
            Violation.unless(
                    !wasCaptured || !reply.text("reason").equals("checkout_not_completed"),
                    "a captured leg couldn't be refunded: %s",
                    reply);
            order.refunds.add(reply);
        });
    }

    private void awaitRefund(String path, String body, Consumer<Reply> then) {
        insist("PUT", path + "?wait=5", body, reply -> {
            if (reply.status() == 202) {
                later(() -> awaitRefund(path, body, then));
            } else {
                then.accept(reply);
            }
        });
    }

    /** Reads it until nothing more happens without its client. */
    void follow(MarketOrder order) {
        insist("GET", order.path(), "", reply -> {
            order.take(reply);
            if (!order.isAtRest()) {
                later(() -> follow(order));
            }
        });
    }

    /** Unlike the client's own, it reports every answer, since an unknown outcome may have been saved. */
    private void insist(String method, String target, String body, Consumer<Reply> each) {
        call(method, target, body, reply -> {
            if (reply.isRetriable()) {
                later(() -> insist(method, target, body, each));
            }
            if (!reply.isRetriable() || method.equals("POST")) {
                each.accept(reply);
            }
        });
    }

    private void later(Runnable task) {
        callsUnderWay++;
        time.afterMs(time.between(200, 1000), () -> {
            callsUnderWay--;
            task.run();
        });
    }

    private void call(String method, String target, String body, Consumer<Reply> then) {
        callsUnderWay++;
        world.client().call(method, target, body, reply -> {
            callsUnderWay--;
            if (reply.text("status").equals("requires_action") && challenged.add(reply.text("id"))) {
                meetChallenge(reply);
            }
            then.accept(reply);
        });
    }

    /** The shopper takes long enough for calls on legs to come first. */
    private void meetChallenge(Reply shown) {
        String page = URI.create(shown.body().at("/action/url").asString()).getPath();
        callsUnderWay++;
        time.afterMs(time.between(100, 5000), () -> {
            callsUnderWay--;
            world.gateway().control("POST", page + (time.chance(0.8) ? "/pass" : "/fail"), "");
            insist("POST", "/v1/checkouts/" + shown.text("id") + "/resume", "", _ -> {});
        });
    }
}
