package pay.tessaly.simulation.slow;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Shoppers who wait for their checkouts to complete, and don't try again. */
final class Checkouts {
    record Figures(long failed, long p99Ms) {}

    private final Timeline time;
    private final List<Reply> replies = new ArrayList<>();
    private int sent;

    Checkouts(World world, List<Machine> through, long meanGapMs) {
        time = world.time();
        time.repeat(meanGapMs, world::isFaulty, () -> {
            int number = sent++;
            String order = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok",
             "legs": [{"seller": "s%d", "amount": 1000}, {"seller": "t%d", "amount": 1000}]}""".formatted(number % 100, number % 101);
            world.client().call(time.any(through), "PUT", "/v1/checkouts/c" + number + "?wait=5", order, replies::add);
        });
    }

    /** Of those that were sent in this time, which must be long enough ago for all to be answered. */
    Figures sentBetween(long fromMs, long toMs) {
        List<Reply> chosen = replies.stream()
                .filter(reply -> reply.sentUs() >= fromMs * 1000 && reply.sentUs() < toMs * 1000)
                .toList();
        long[] tookMs = chosen.stream()
                .mapToLong(reply -> (reply.receivedUs() - reply.sentUs()) / 1000)
                .sorted()
                .toArray();
        long failed = chosen.stream()
                .filter(reply -> !reply.text("status").equals("completed"))
                .count();
        return new Figures(failed, tookMs[tookMs.length * 99 / 100]);
    }

    String unfinished() {
        return replies.size() < sent ? "some checkouts have no answer" : "";
    }
}
