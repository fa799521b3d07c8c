package pay.tessaly.simulation.backup;

import java.net.URI;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** One order of a kind drawn at random, with two sellers of its own, and all that its shop asks of it afterwards. */
final class Purchase {
    /** The gateway rejects every call that names this. */
    static final String REJECTED = "rejected";

    private static final List<String> TOKENS = List.of(
            "tok",
            "tok",
            "tok",
            "tok",
            "tok_3ds",
            "tok_3ds",
            "tok_decline",
            "tok_decline_capture",
            "tok_decline_second_capture",
            "tok_decline_second_capture",
            "tok_decline_refund",
            "tok_slow_capture",
            "tok_error",
            REJECTED);

    record Call(String method, String path, String body) {}

    final String id;
    final List<String> sellers;

    /** Those that the shop has sent, in their order: the order, and its captures and cancels. */
    final List<Call> calls = new ArrayList<>();

    /** Its refunds and payouts. */
    final List<Call> transfers = new ArrayList<>();

    private final World world;
    private final Timeline time;
    private boolean stopped;

    Purchase(World world, String id) {
        this.world = world;
        this.id = id;
        time = world.time();
        sellers = List.of(id + "-a", id + (time.chance(0.1) ? '-' + REJECTED : "-b"));
    }

    String path() {
        return "/v1/checkouts/" + id;
    }

    void start() {
        String token = time.any(TOKENS);
        boolean manual = time.chance(0.5);
        String challenge = token.equals("tok_3ds")
                ? ", \"three_d_secure\": {\"return_url\": \"shop://back\", \"timeout_s\": %d}"
                        .formatted(time.any(List.of(5, 600)))
                : "";
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "%s", "capture": "%s", "timeout_s": %d%s,
                 "legs": [{"seller": "%s", "amount": 1000}, {"seller": "%s", "amount": 500}]}""".formatted(
                        token,
                        manual ? "manual" : "automatic",
                        time.any(List.of(3, 900, 900)),
                        challenge,
                        sellers.getFirst(),
                        sellers.getLast());
        List<Call> plan = new ArrayList<>(List.of(new Call("PUT", path(), order)));
        if (manual && time.chance(0.5)) {
            for (String seller : sellers) {
                String action = time.any(List.of("capture", "capture", "capture", "cancel"));
                String terms =
                        action.equals("capture") && time.chance(0.3) ? "{\"amount\": 450, \"id\": \"parcel\"}" : "";
                plan.add(new Call("POST", path() + "/legs/" + seller + '/' + action, terms));
            }
        } else if (manual && time.chance(0.8)) {
            plan.add(new Call("POST", path() + "/capture", ""));
        }
        if (time.chance(0.25)) {
            plan.add(new Call("POST", path() + "/cancel", ""));
        }
        for (int number = time.random().nextInt(4); number > 0; number--) {
            String seller = time.any(sellers);
            plan.add(
                    time.chance(0.5)
                            ? new Call(
                                    "PUT",
                                    path() + "/refunds/r" + number,
                                    "{\"seller\": \"%s\", \"amount\": 300}".formatted(seller))
                            : new Call(
                                    "PUT",
                                    "/v1/sellers/" + seller + "/payouts/p" + number,
                                    "{\"currency\": \"USD\", \"amount\": 400}"));
        }
        proceed(plan.iterator());
        if (!challenge.isEmpty() && time.chance(0.8)) {
            time.afterMs(time.between(1000, 9000), this::answerChallenge);
        }
    }

    private void proceed(Iterator<Call> plan) {
        if (!stopped && plan.hasNext()) {
            Call call = plan.next();
            boolean isTransfer = call.method.equals("PUT") && !calls.isEmpty();
            (isTransfer ? transfers : calls).add(call);
            sendWhileTrading(call, () -> time.afterMs(time.between(isTransfer ? 500 : 20, 8000), () -> proceed(plan)));
        }
    }

    private void sendWhileTrading(Call call, Runnable then) {
        world.client().call(call.method, call.path, call.body, reply -> {
            if (!reply.isRetriable()) {
                then.run();
            } else if (!stopped) {
                time.afterMs(time.between(100, 1000), () -> sendWhileTrading(call, then));
            }
        });
    }

    private void answerChallenge() {
        world.client().call("GET", path(), "", reply -> {
            if (!stopped && reply.body().has("action")) {
                String page =
                        URI.create(reply.body().at("/action/url").asString()).getPath();
                world.gateway().control("POST", page + (time.chance(0.8) ? "/pass" : "/fail"), "");
            }
        });
    }

    void stop() {
        stopped = true;
    }

    /** Sends each call until its answer is definite, one after another. */
    void resend(Iterator<Call> again, Consumer<Reply> onReply, Runnable then) {
        if (!again.hasNext()) {
            then.run();
            return;
        }
        Call call = again.next();
        time.afterMs(
                time.between(1, 3000),
                () -> world.client().insist(call.method, call.path, call.body, reply -> {
                    Violation.unless(!reply.text("code").equals("id_reused"), "a repeat was refused: %s", reply);
                    onReply.accept(reply);
                    resend(again, onReply, then);
                }));
    }
}
