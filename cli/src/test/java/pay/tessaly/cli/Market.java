package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.cli.Patience.answerTo;
import static pay.tessaly.cli.Patience.finalAnswerTo;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes, with the calls that tests of the API make. Single quotes in a body stand for double ones. */
final class Market implements Closeable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final Secrets secrets = Secrets.fresh();
    final LocalCluster cluster;
    final Path folder;

    Market(Path folder) throws IOException, InterruptedException {
        this.folder = folder;
        cluster = new LocalCluster(LocalCluster.Spec.plain(folder, Ports.random(3), secrets));
        cluster.start();
    }

    /** Each seller has a leg of 1000. */
    void sell(String id, String currency, String... sellers) {
        sell(id, currency, List.of(sellers), 0, 0);
    }

    void sell(String id, String currency, List<String> sellers, long fee, long tax) {
        assertThat(call("PUT", "/v1/checkouts/" + id + "?wait=10", order(currency, sellers, fee, tax))
                        .path("status")
                        .asString())
                .isEqualTo("completed");
    }

    static String order(String currency, List<String> sellers, long fee, long tax) {
        String legs = sellers.stream()
                .map(seller -> "{'seller':'%s','amount':1000,'fee':%d,'tax':%d}".formatted(seller, fee, tax))
                .collect(Collectors.joining(","));
        return "{'shopper':'u','currency':'" + currency + "','payment_method':'tok','legs':[" + legs + "]}";
    }

    long balance(String account, String currency) {
        return get("/v1/accounts/" + account + "?currency=" + currency)
                .path("balance")
                .asLong();
    }

    AdminClient gateway() {
        return new AdminClient(cluster.gatewayUrl(), secrets.gatewayKey());
    }

    /** Starts a gateway that was killed, and returns once it answers. */
    void startGateway() throws InterruptedException {
        cluster.gateway().start();
        new Founding(PATIENCE, () -> assertThat(cluster.crashes()).isEmpty(), _ -> {})
                .retry(() -> gateway().get("/sim/stats"));
    }

    JsonNode simulate(String method, String target, String body) throws InterruptedException {
        AdminClient.Answer answer = gateway().send(method, target, body.replace('\'', '"'));
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        return answer.json();
    }

    /** Kills one of the nodes that the tests don't call, and starts it again. */
    void crash(int node) {
        cluster.nodes().get(node).process().kill();
        cluster.nodes().get(node).process().start();
    }

    String tpay(int status, String... arguments) throws IOException, InterruptedException {
        String[] all = Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--url=" + cluster.nodeUrls().getFirst()))
                .toArray(String[]::new);
        return Tpay.start(folder, Map.of(Secrets.ADMIN_KEY_VARIABLE, secrets.adminKey()), all)
                .expectExit(status);
    }

    JsonNode await(String target, Predicate<JsonNode> condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        for (JsonNode answer = get(target); ; answer = get(target)) {
            if (condition.test(answer)) {
                return answer;
            }
            assertThat(System.nanoTime()).as("still %s", answer).isLessThan(deadlineNanos);
            Thread.sleep(20);
        }
    }

    JsonNode get(String target) {
        return call("GET", target, "");
    }

    JsonNode call(String method, String target, String body) {
        AdminClient.Answer answer = send(method, target, body);
        assertThat(answer.status()).as(answer.text()).isBetween(200, 202);
        return answer.json();
    }

    /** Repeats the call through a failover, as a client should, and one with {@code wait} until the payment ends. */
    AdminClient.Answer send(String method, String target, String body) {
        Founding.Call call =
                () -> cluster.admin(cluster.nodes().getFirst()).send(method, target, body.replace('\'', '"'));
        try {
            return target.contains("wait=") ? finalAnswerTo(call) : answerTo(call);
        } catch (InterruptedException interrupted) {
            throw new AssertionError(interrupted);
        }
    }

    @Override
    public void close() throws IOException {
        List<String> crashes = cluster.crashes();
        cluster.close();
        assertThat(crashes).isEmpty();
    }
}
