package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.eventually;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EventsIT {
    private record Delivered(String target, String id, String timestamp, String signature, String body) {}

    private final List<Delivered> delivered = new CopyOnWriteArrayList<>();
    private final AtomicInteger status = new AtomicInteger(500);
    private Market market;
    private HttpServer receiver;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException, InterruptedException {
        market = new Market(folder);
        receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/", this::receive);
        receiver.start();
    }

    private void receive(HttpExchange call) throws IOException {
        int answer = status.get();
        var headers = call.getRequestHeaders();
        String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
        if (answer == 204) {
            delivered.add(new Delivered(
                    call.getRequestURI().toString(),
                    headers.getFirst("webhook-id"),
                    headers.getFirst("webhook-timestamp"),
                    headers.getFirst("webhook-signature"),
                    body));
        }
        call.sendResponseHeaders(answer, -1);
        call.close();
    }

    @AfterAll
    void stop() throws IOException {
        receiver.stop(0);
        market.close();
    }

    @Test
    void aReceiverThatWasDownGetsEveryEventSignedThoughANodeCrashed() throws Exception {
        market.sell("before", "USD", "s");
        String address = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/hooks/?shop=1";
        String secret = market.tpay(0, "webhooks", "add", "shop", address, "--types=checkout.completed,payout.paid")
                .strip();
        String cursor = market.get("/v1/events?after=now").path("next").asString();
        for (int i = 0; i < 40; i++) {
            market.sell("c" + i, "USD", "s");
        }
        market.call("PUT", "/v1/sellers/s/payouts/p?wait=10", "{'currency':'USD','amount':5}");
        market.call("PUT", "/v1/checkouts/c1/refunds/r?wait=10", "{'seller':'s','amount':5}");
        market.await(
                "/v1/webhooks",
                list -> list.at("/webhooks/0/problem").asString("").startsWith("status 500"));
        SmallCluster.await("the lag shows", () -> lagS() >= 1);
        market.crash(2);
        status.set(204);
        market.await("/v1/webhooks", list -> list.at("/webhooks/0/behind_bytes").asLong() == 0);
        SmallCluster.await("the lag is gone", () -> lagS() == 0);

        List<String> feed = market.tpay(0, "events", "--after=" + cursor)
                .lines()
                .filter(line -> line.startsWith("{"))
                .toList();
        assertThat(feed).hasSize(44).doesNotHaveDuplicates();
        eventually(() -> assertThat(delivered.stream().map(Delivered::body).distinct())
                .containsExactlyInAnyOrderElementsOf(feed.stream()
                        .filter(line -> !line.contains("refund.succeeded") && !line.contains("audit.recorded"))
                        .map(line -> line.replaceFirst(",\"payment_method\":\"[^\"]*\"", ""))
                        .toList()));
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(Base64.getDecoder().decode(secret.substring("whsec_".length())), "HmacSHA256"));
        for (Delivered each : delivered) {
            byte[] signed = mac.doFinal((each.id + '.' + each.timestamp + '.' + each.body).getBytes(UTF_8));
            assertThat(each.signature).isEqualTo("v1," + Base64.getEncoder().encodeToString(signed));
            assertThat(each.target).isEqualTo("/hooks/?shop=1");
        }
        assertThat(market.tpay(0, "webhooks", "list")).contains(address).doesNotContain(secret);
        market.tpay(0, "webhooks", "remove", "shop");
        assertThat(market.get("/v1/webhooks").path("webhooks")).isEmpty();
    }

    /** On the shards that the first node leads. */
    private double lagS() {
        String series = "tpay_webhook_lag_seconds{webhook=\"shop\"} ";
        return market.send("GET", "/metrics", "")
                .text()
                .lines()
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findAny()
                .orElse(Double.NaN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            GET | /v1/events?after=nonsense | "" | after
            GET | /v1/events?limit=1001 | "" | limit
            PUT | /v1/webhooks/w | {'url':'no address'} | url
            PUT | /v1/webhooks/w | {'url':'RECEIVER','types':['checkout.done']} | types
            PUT | /v1/webhooks/w | {'url':'RECEIVER','types':[]} | types
            PUT | /v1/webhooks/w | {'url':'RECEIVER','secret':'whsec_AAAAAAAAA'} | secret
            PUT | /v1/webhooks/w | {'url':'RECEIVER','secret':'whsec_c2VjcmV0'} | secret
            """)
    void badInputIsNamed(String method, String target, String body, String field) throws InterruptedException {
        var answer = market.send(
                method,
                target,
                body.replace(
                        "RECEIVER", "http://127.0.0.1:" + receiver.getAddress().getPort()));

        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.detail()).startsWith(field + ' ');
    }
}
