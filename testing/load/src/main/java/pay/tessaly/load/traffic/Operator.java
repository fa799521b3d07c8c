package pay.tessaly.load.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import java.io.Closeable;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Follows the runbook for refunds and payouts that a provider has left with a stored error, since nothing else can end those. It fails a
 * call only on the word of the provider's staff, so any other that waits for an operator still misses its minute.
 */
public final class Operator implements Closeable {
    private static final long LOOK_EVERY_MS = 2000;

    private final Nodes nodes;
    private final EventLoop loop;
    private final Connections connections;
    private final Predicate<String> staff;
    private final SplittableRandom random = new SplittableRandom(0);
    private final Future<?> looks;

    /** References that are being settled. The word is given at each look, since a leader may have lost it. */
    private final Set<String> inHand = new HashSet<>();

    private final Set<String> failed = ConcurrentHashMap.newKeySet();

    /** @param staff says whether the call with a reference has made nothing, and never will. It may block */
    public Operator(Nodes nodes, EventLoop loop, Predicate<String> staff) {
        this.nodes = nodes;
        this.loop = loop;
        this.staff = staff;
        connections = new Connections(loop, nodes, 1);
        looks = loop.scheduleWithFixedDelay(
                () -> List.of("transfers", "checkouts").forEach(list -> look(list, "")),
                LOOK_EVERY_MS,
                LOOK_EVERY_MS,
                TimeUnit.MILLISECONDS);
    }

    /** How many calls it has failed. */
    public int failed() {
        return failed.size();
    }

    private void look(String list, String after) {
        String target = "/v1/stuck-" + list + "?cause=needs_operator&for_s=2&limit=500"
                + (after.isEmpty() ? "" : "&after=" + URLEncoder.encode(after, UTF_8));
        connections.get(nodes.pick(random, Nodes.NONE), target, Connections.SILENCE_MS, answer -> {
            if (answer.status() != 200) {
                return;
            }
            JsonNode page = Json.MAPPER.readTree(answer.body());
            page.findValues("references").forEach(all -> all.forEach(reference -> inquire(reference.asString())));
            if (page.path("more").asBoolean(false) && !looks.isCancelled()) {
                look(list, page.path("next").asString());
            }
        });
    }

    private void inquire(String reference) {
        if (inHand.add(reference)) {
            CompletableFuture.supplyAsync(() -> staff.test(reference), Thread::startVirtualThread)
                    .whenCompleteAsync(
                            (hasMadeNothing, _) -> {
                                if (Boolean.TRUE.equals(hasMadeNothing)) {
                                    fail(reference);
                                } else {
                                    inHand.remove(reference);
                                }
                            },
                            loop);
        }
    }

    private void fail(String reference) {
        byte[] word = Json.MAPPER.writeValueAsBytes(
                Json.MAPPER.createObjectNode().put("reference", reference).put("outcome", "failed"));
        connections.administer(nodes.pick(random, Nodes.NONE), "POST", "/v1/stuck-calls/settle", word, "0", answer -> {
            if (Connections.isSaved(answer)) {
                failed.add(reference);
            }
            inHand.remove(reference);
        });
    }

    @Override
    public void close() {
        looks.cancel(false);
    }
}
