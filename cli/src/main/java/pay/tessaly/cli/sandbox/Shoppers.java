package pay.tessaly.cli.sandbox;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import pay.tessaly.cli.local.AdminClient;
import tools.jackson.databind.json.JsonMapper;

/** A small marketplace's traffic, to look at: checkouts, with a few declines, refunds and payouts. */
final class Shoppers {
    private static final Duration STEP = Duration.ofMillis(20);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final int MAX_SHOPPERS = 2000;
    private static final int MAX_SENDS = 4;
    private static final List<String> SELLERS = List.of("""
            alder-books brightwater-tea copperleaf dune-surf ember-candles fernhill-farm granite-tools harbor-prints
            indigo-loom juniper-toys kestrel-cycles larkspur-soap
            """.strip().split("\\s+"));

    private record Leg(String seller, long amount, long fee, long tax) {}

    private final List<AdminClient> nodes;
    private final Semaphore room = new Semaphore(MAX_SHOPPERS);
    private volatile int perSecond;
    private boolean started;

    Shoppers(List<AdminClient> nodes) {
        this.nodes = nodes;
    }

    int perSecond() {
        return perSecond;
    }

    void arriveAt(int newPerSecond) {
        perSecond = newPerSecond;
        if (!started) {
            started = true;
            Thread.ofPlatform().name("shoppers").daemon().start(this::admit);
        }
    }

    private void admit() {
        double due = 0;
        long lastNanos = System.nanoTime();
        while (!Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(STEP.toNanos());
            long nowNanos = System.nanoTime();
            due += perSecond * Math.min(1, (nowNanos - lastNanos) / 1e9);
            lastNanos = nowNanos;
            for (; due >= 1; due--) {
                if (room.tryAcquire()) {
                    Thread.startVirtualThread(this::visit);
                }
            }
        }
    }

    private void visit() {
        try {
            shop();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            room.release();
        }
    }

    private void shop() throws InterruptedException {
        String checkout = "/v1/checkouts/" + id("order");
        String currency = oneIn(8) ? "EUR" : "USD";
        List<Leg> legs = cart();
        Map<String, Object> order = Map.of(
                "shopper", "shopper-" + below(5000), "currency", currency, "payment_method", card(), "legs", legs);
        if (send("PUT", checkout, order).isRetriable() || !oneIn(5)) {
            return;
        }
        Leg leg = legs.getFirst();
        send("GET", checkout, Map.of());
        if (oneIn(6)) {
            send("GET", checkout + "?wait=10", Map.of());
            send("PUT", checkout + "/refunds/" + id("refund"), Map.of("seller", leg.seller, "amount", leg.amount / 2));
        } else if (oneIn(6)) {
            String payout = "/v1/sellers/" + leg.seller + "/payouts/" + id("payout");
            send("PUT", payout, Map.of("currency", currency, "amount", 5000L * (1 + below(6))));
        }
    }

    private static List<Leg> cart() {
        List<String> sellers = new ArrayList<>(SELLERS);
        Collections.shuffle(sellers);
        return sellers.stream()
                .limit(1L + below(4))
                .map(seller -> {
                    long amount = 100L * (4 + below(60)) + 99;
                    return new Leg(seller, amount, amount / 10, amount / 14);
                })
                .toList();
    }

    private static String card() {
        if (oneIn(25)) {
            return "tok_decline";
        }
        return oneIn(40) ? "tok_decline_second_capture" : "tok_visa";
    }

    /** Sends the same request to the next node while the answer says to, as a client should. */
    private AdminClient.Answer send(String method, String path, Map<String, Object> body) throws InterruptedException {
        String json = body.isEmpty() ? "" : JsonMapper.shared().writeValueAsString(body);
        int first = below(nodes.size());
        for (int sends = 1; ; sends++) {
            AdminClient.Answer answer =
                    nodes.get((first + sends) % nodes.size()).send(method, path, json);
            if (!answer.isRetriable() || sends == MAX_SENDS) {
                return answer;
            }
            Thread.sleep(answer.status() == 0 ? Duration.ZERO : RETRY_PAUSE);
        }
    }

    private static String id(String prefix) {
        return prefix
                + '-'
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong(), 12);
    }

    private static boolean oneIn(int times) {
        return below(times) == 0;
    }

    private static int below(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }
}
