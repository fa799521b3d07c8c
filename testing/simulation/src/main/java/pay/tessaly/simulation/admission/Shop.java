package pay.tessaly.simulation.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Shoppers who don't try again, and jobs that do. Its methods let time pass. */
final class Shop {
    record Call(String method, String target, String json) {}

    record Sales(double acceptedShare, double acceptedPerS) {}

    private static final int SELLERS_PER_CART = 50;

    private final World world;
    private final Timeline time;
    private final List<String> accepted = new ArrayList<>();
    private int carts;

    Shop(World world) {
        this.world = world;
        time = world.time();
    }

    static String order(int firstSeller, int legs, String more) {
        return "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", %s \"legs\": [%s]}"
                .formatted(
                        more,
                        IntStream.range(firstSeller, firstSeller + legs)
                                .mapToObj("{\"seller\": \"s%d\", \"amount\": 1000}"::formatted)
                                .collect(Collectors.joining(",")));
    }

    /** Each checkout makes two gateway calls. */
    Sales sell(double perS, long forMs) {
        int before = accepted.size();
        int count = (int) (perS * forMs / 1000);
        for (int i = 0; i < count; i++) {
            String path = "/v1/checkouts/c" + carts++;
            time.afterMs(
                    time.random().nextLong(forMs - 100),
                    () -> world.client().call("PUT", path, order(0, 1, ""), reply -> {
                        if (reply.isSuccess()) {
                            accepted.add(path);
                        }
                    }));
        }
        time.passMs(forMs);
        int sold = accepted.size() - before;
        return new Sales((double) sold / count, 1000.0 * sold / forMs);
    }

    void expectAccepted(double share, double perS, long forMs, String when) {
        double found = sell(perS, forMs).acceptedShare();
        time.count("per mille of checkouts accepted " + when, Math.round(1000 * found));
        Violation.unless(found >= share, "only %s of the checkouts were accepted %s", found, when);
    }

    /** Gives sellers s0 and on a balance. */
    void creditSellers(int count) {
        for (int first = 0; first < count; first += SELLERS_PER_CART) {
            world.client().await("PUT", "/v1/checkouts/seed" + first + "?wait=5", order(first, SELLERS_PER_CART, ""));
        }
    }

    /** Starts a job that makes its calls, {@code width} at once, and repeats each that is refused. The list fills with their answers. */
    List<Reply> startJob(int count, int width, IntFunction<Call> calls) {
        List<Reply> replies = new ArrayList<>();
        for (int worker = 0; worker < width; worker++) {
            work(worker, count, width, calls, replies);
        }
        return replies;
    }

    private void work(int index, int count, int width, IntFunction<Call> calls, List<Reply> replies) {
        if (index < count) {
            Call call = calls.apply(index);
            world.client().insist(call.method, call.target, call.json, reply -> {
                Violation.unless(reply.isSuccess(), "a job's call failed: %s", reply);
                replies.add(reply);
                work(index + width, count, width, calls, replies);
            });
        }
    }

    List<Reply> runJob(int count, IntFunction<Call> calls) {
        List<Reply> replies = startJob(count, 200, calls);
        Violation.unless(
                time.passUntil(() -> replies.size() == count, 60_000 + 10L * count),
                "a job of %s calls is stuck",
                count);
        return replies;
    }

    void expectAll(int count, IntFunction<String> path, String status) {
        for (Reply reply : runJob(count, i -> new Call("GET", path.apply(i), ""))) {
            Violation.unless(reply.body().path("status").asString("").equals(status), "not %s: %s", status, reply);
        }
    }

    void expectAllCompleted() {
        expectAll(accepted.size(), accepted::get, "completed");
    }
}
