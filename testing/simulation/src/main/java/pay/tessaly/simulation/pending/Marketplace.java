package pay.tessaly.simulation.pending;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Clients who defer most legs, and then refund and release them, while sellers take out all that they can. */
final class Marketplace {
    static final List<String> SELLERS = List.of("s1", "s2", "s3", "s4");

    /** No timed leg waits longer. */
    static final long MAX_DELAY_MS = 12_000;

    private static final List<String> AWKWARD_CARDS = List.of("tok_decline_second_capture", "tok_decline_refund");

    private final World world;
    private final Timeline time;
    private final List<Leg> legs = new ArrayList<>();
    private int asked;
    private int open;

    Marketplace(World world) {
        this.world = world;
        time = world.time();
        time.repeat(time.between(40, 200), world::isFaulty, this::act);
    }

    private void act() {
        asked++;
        int draw = legs.isEmpty() ? 0 : time.random().nextInt(20);
        switch (draw) {
            case 0, 1, 2, 3, 4, 5 -> checkOut();
            case 6, 7, 8, 9 -> refund(recentLeg());
            case 10, 11, 12 -> release(recentLeg());
            case 13, 14, 15 -> readFunds(recentLeg());
            case 16 -> finish("/v1/payout-runs/run" + asked, "", "{\"currency\": \"USD\", \"minimum\": 0}");
            default ->
                finish(
                        "/v1/sellers/" + time.any(SELLERS) + "/payouts/p" + asked,
                        "?wait=5",
                        "{\"currency\": \"USD\", \"amount\": " + time.between(1, 5000) + '}');
        }
    }

    private Leg recentLeg() {
        return legs.get(legs.size() - (int) time.between(1, legs.size() + 1));
    }

    private void checkOut() {
        String id = asked % 2 == 0
                ? "c" + asked
                : UUID.nameUUIDFromBytes(("c" + asked).getBytes(UTF_8)).toString();
        int first = time.random().nextInt(SELLERS.size());
        List<Leg> cart = new ArrayList<>();
        for (int left = time.random().nextInt(1, 4); left > 0; left--) {
            cart.add(new Leg(id, SELLERS.get((first + left) % SELLERS.size()), time.between(100, 5000), payableAtMs()));
        }
        legs.addAll(cart);
        boolean shipsApart = time.chance(0.3);
        if (shipsApart) {
            cart.forEach(leg -> later(time.between(1, 3000), () -> ship(leg)));
        }
        finish(
                "/v1/checkouts/" + id,
                "?wait=5",
                "{\"shopper\": \"u\", \"currency\": \"%s\", \"payment_method\": \"%s\", \"capture\": \"%s\", \"legs\": [%s]}"
                        .formatted(
                                time.chance(0.85) ? "USD" : "EUR",
                                time.chance(0.25) ? time.any(AWKWARD_CARDS) : "tok_ok",
                                shipsApart ? "manual" : "automatic",
                                cart.stream().map(Leg::json).collect(joining(", "))));
    }

    /** Captures a leg, or a part of it, or drops it. */
    private void ship(Leg leg) {
        String json = time.chance(0.4) ? "{\"amount\": " + (1 + time.random().nextLong(leg.amount)) + '}' : "";
        boolean drops = time.chance(0.2);
        leg.captureSent |= !drops;
        insist("POST", leg.path() + (drops ? "/cancel" : "/capture"), drops ? "" : json, reply -> {
            if (reply.status() == 404) {
                later(500, () -> ship(leg));
            }
        });
    }

    private long payableAtMs() {
        return switch (time.random().nextInt(5)) {
            case 0 -> Leg.AT_ONCE;
            case 1, 2 -> Leg.ON_RELEASE;
            default -> Timeline.EPOCH_MS + time.nowMs() + time.random().nextLong(-1000, MAX_DELAY_MS);
        };
    }

    private void refund(Leg leg) {
        long amount = time.chance(0.3) ? leg.amount : 1 + time.random().nextLong(leg.amount);
        finish(
                "/v1/checkouts/" + leg.checkout + "/refunds/r" + asked,
                "?wait=5",
                "{\"seller\": \"" + leg.seller + "\", \"amount\": " + amount + '}',
                reply -> leg.captureSent
                        && reply.status() == 409
                        && reply.text("code").equals("checkout_not_completed"));
    }

    private void release(Leg leg) {
        leg.releaseSent = true;
        insist("POST", leg.path() + "/release", "", reply -> {
            if (reply.isSuccess()) {
                Violation.unless(reply.text("status").equals("released"), "a release left funds pending: %s", reply);
                leg.saw(reply);
            } else {
                Violation.unless(
                        reply.status() == 404
                                || reply.text("code").equals(leg.isDeferred() ? "not_sold" : "not_deferred"),
                        "a release was refused: %s",
                        reply);
            }
        });
    }

    private void readFunds(Leg leg) {
        insist("GET", leg.path() + "/funds", "", reply -> {
            if (reply.isSuccess()) {
                leg.saw(reply);
            } else {
                Violation.unless(
                        reply.status() == 404 && (leg.released == null || leg.released.receivedUs() >= reply.sentUs()),
                        "funds can't be read: %s",
                        reply);
            }
        });
    }

    private void finish(String path, String query, String json) {
        finish(path, query, json, _ -> false);
    }

    /**
     * Sends it until it is final. A refund gets 404 until its checkout is saved, and a run 409 while too many are open.
     *
     * @param isEarly whether a refusal is that of a refund whose leg's capture waits for the authorization
     */
    private void finish(String path, String query, String json, Predicate<Reply> isEarly) {
        insist("PUT", path + query, json, reply -> {
            if (reply.status() == 202 || reply.status() == 404 || isEarly.test(reply)) {
                later(500, () -> finish(path, query, json, isEarly));
            } else {
                Violation.unless(
                        reply.isSuccess() || reply.text("code").equals("too_many_open"),
                        "a request was refused: %s",
                        reply);
            }
        });
    }

    private void later(long delayMs, Runnable call) {
        open++;
        time.afterMs(delayMs, () -> {
            open--;
            call.run();
        });
    }

    private void insist(String method, String target, String json, Consumer<Reply> then) {
        open++;
        world.client().insist(method, target, json, reply -> {
            open--;
            then.accept(reply);
        });
    }

    List<Leg> legs() {
        return legs;
    }

    String unfinished() {
        return open == 0 ? "" : open + " requests aren't final";
    }
}
