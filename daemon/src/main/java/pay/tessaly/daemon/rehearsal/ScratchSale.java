package pay.tessaly.daemon.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Protocol;
import pay.tessaly.http.Request;

/**
 * What a rehearsal's clients do. The compiler leaves out every branch that it hasn't seen taken, and starts again when one is. So
 * the sale has some of everything, and far more of what is rare than a real one: refunds, payouts, lost answers and elections.
 */
final class ScratchSale {
    static final Weather WEATHER = Weather.parse("""
            {"latency_ms": {"p50": 15, "p99": 120}, "decline_auth": 0.1, "decline_capture": 0.01, "decline_payout": 0.05,
             "drop_response": 0.001}""");

    private static final int[] CART_SIZES = {1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 4, 4, 5, 6, 8, 17};
    private static final List<String> OTHER_READS =
            List.of("/v1/accounts/platform:fees?currency=USD", "/v1/trial-balance", "/readyz");
    private static final int SELLERS = 30_000;
    private static final int BUSY_SELLERS = 200;
    private static final long TIMEOUT_MS = 2000;
    private static final long PAUSE_MS = 20;

    /** How many shop at once in each act. Few make small batches, and many large ones. */
    private static final int[] CROWDS = {64, 8, 200, 32, 64, 64};

    private static final long ACT_MS = 800;

    private static final String TRACE_PARENT = "00-" + "1".repeat(32) + '-' + "1".repeat(16) + "-01";

    private final ScratchCluster cluster;
    private final Loop loop;
    private final AtomicInteger sold;
    private final Headers headers;
    private final Headers traced;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<List<HttpClient>> clientsByNode = new ArrayList<>();
    private final Ordered[] recent = new Ordered[4096];
    private int shopping;
    private int act;

    private record Ordered(String path, String seller, boolean isManual) {}

    /** @param sold counts the checkouts that were accepted */
    ScratchSale(ScratchCluster cluster, Loop loop, AtomicInteger sold) {
        this.cluster = cluster;
        this.loop = loop;
        this.sold = sold;
        headers = Headers.of("authorization", "Bearer " + cluster.adminKey(), "content-type", "application/json");
        traced = Headers.of(
                "authorization",
                "Bearer " + cluster.adminKey(),
                "content-type",
                "application/json",
                "traceparent",
                TRACE_PARENT);
        for (int node = 0; node < ScratchCluster.NAMES.size(); node++) {
            HttpClient coding = cluster.connect(node, Protocol.HTTP_2);
            coding.setHuffman(true);
            clientsByNode.add(
                    List.of(cluster.connect(node, Protocol.HTTP_2), coding, cluster.connect(node, Protocol.HTTP_1_1)));
        }
    }

    /** On the loop. It goes on for as long as that does. */
    void start() {
        send(
                "POST",
                "/v1/cluster/init",
                "{\"nodes\":3,\"checkout_shards\":3,\"ledger_shards\":3,\"ignore_earlier_cluster\":true}",
                founded -> {
                    if (founded) {
                        loop.every(ACT_MS, this::nextAct);
                        fill();
                    } else {
                        loop.schedule(5 * PAUSE_MS, this::start);
                    }
                });
    }

    /** A node is missing for the last act of each round. */
    private void nextAct() {
        act++;
        cluster.cutOff(
                (act + 1) % CROWDS.length == 0 ? act / CROWDS.length % clientsByNode.size() : ScratchCluster.NOBODY);
        fill();
    }

    private void fill() {
        while (shopping < CROWDS[act % CROWDS.length]) {
            shopping++;
            shop();
        }
    }

    private void leave() {
        shopping--;
        fill();
    }

    private void shop() {
        int seller = random.nextInt(chance(50) ? BUSY_SELLERS : SELLERS);
        var ordered = new Ordered("/v1/checkouts/" + newId(), "s-" + seller, chance(5));
        String body = order(seller, ordered.isManual);
        send("PUT", ordered.path, body, saved -> {
            if (!saved) {
                loop.schedule(PAUSE_MS, this::leave);
                return;
            }
            recent[sold.getAndIncrement() % recent.length] = ordered;
            if (chance(4)) {
                send("PUT", ordered.path, chance(80) ? body : order(seller, false));
            }
            Ordered earlier = recent[random.nextInt(Math.min(sold.get(), recent.length))];
            followUp(earlier);
            send("GET", chance(20) ? ordered.path + "?wait=1" : ordered.path, "");
            send("GET", earlier.path, "", _ -> leave());
        });
    }

    private void followUp(Ordered earlier) {
        if (earlier.isManual) {
            send("POST", earlier.path + (chance(80) ? "/capture" : "/cancel"), "");
        } else if (chance(10)) {
            transfer(earlier.path + "/refunds/" + newId(), "{\"seller\":\"" + earlier.seller + "\",\"amount\":90}");
        } else if (chance(10)) {
            transfer("/v1/sellers/" + earlier.seller + "/payouts/" + newId(), "{\"currency\":\"USD\",\"amount\":1500}");
        } else if (chance(20)) {
            send("GET", "/v1/accounts/seller:" + earlier.seller + ":payable?currency=USD", "");
        } else if (chance(3)) {
            send("GET", OTHER_READS.get(random.nextInt(OTHER_READS.size())), "");
        }
    }

    private void transfer(String path, String body) {
        send("PUT", path, body, _ -> send("GET", path + "?wait=1", ""));
    }

    private String order(int firstSeller, boolean isManual) {
        boolean isRich = chance(15);
        String payable = isRich ? ",\"payable_at\":\"" + Instant.ofEpochMilli(loop.wallMs() + ACT_MS) + "\"}" : "}";
        var legs = new StringJoiner(",", "\"legs\":[", "]");
        for (int leg = CART_SIZES[random.nextInt(CART_SIZES.length)] - 1; leg >= 0; leg--) {
            int amount = 100 + random.nextInt(chance(80) ? 5000 : 200_000);
            legs.add("{\"seller\":\"s-" + (firstSeller + leg) + "\",\"amount\":" + amount + ",\"fee\":" + amount / 10
                    + ",\"tax\":" + (chance(90) ? amount / 20 : 0) + payable);
        }
        return "{\"shopper\":\"u-" + random.nextInt(1 << 20) + "\",\"currency\":\"" + (chance(10) ? "EUR" : "USD")
                + "\",\"payment_method\":\"tok_u" + random.nextInt(1 << 20) + "\","
                + (isManual ? "\"capture\":\"manual\"," : "") + legs
                + (isRich ? ",\"metadata\":{\"order\":\"o-" + sold.get() + "\",\"channel\":\"web\"}}" : "}");
    }

    private String newId() {
        return chance(30)
                ? new UUID(random.nextLong(), random.nextLong()).toString()
                : Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX) + '-' + sold.get();
    }

    private boolean chance(int percent) {
        return random.nextInt(100) < percent;
    }

    private void send(String method, String target, String body) {
        send(method, target, body, _ -> {});
    }

    /** @param then is told whether the request succeeded */
    private void send(String method, String target, String body, Consumer<Boolean> then) {
        int node = random.nextInt(clientsByNode.size());
        List<HttpClient> clients = clientsByNode.get(cluster.isCutOff(node) ? (node + 1) % clientsByNode.size() : node);
        clients.get(chance(88) ? 0 : random.nextInt(clients.size()))
                .send(
                        new Request(method, target, chance(2) ? traced : headers, body.getBytes(UTF_8)),
                        TIMEOUT_MS,
                        answer -> then.accept(answer.status() / 100 == 2));
    }
}
