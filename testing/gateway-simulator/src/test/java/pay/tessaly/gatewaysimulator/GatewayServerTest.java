package pay.tessaly.gatewaysimulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import pay.tessaly.gatewaysimulator.model.FeedBreak;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

@Timeout(60)
class GatewayServerTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    @Test
    void racingThreadsMakeOneOperationAKeyAndCallBack() throws Exception {
        EventLoopGroup loops = EventLoops.create("test", 4);
        var events = new LinkedBlockingQueue<Request>();
        try (var node = HttpServer.start(loops, ANY_PORT, null, _ -> (request, respond) -> {
                    events.add(request);
                    respond.accept(new Response(200, Headers.NONE, new byte[0]));
                });
                var gateway =
                        new GatewayServer(ANY_PORT, 4, "key", "whsec_c2VjcmV0", Schedule.steady(Weather.INSTANT));
                var control = new GatewayControl(url(gateway.port()), "key")) {
            Weather weather = Weather.parse("{\"latency_ms\": {\"p50\": 5, \"p99\": 20}, \"async\": 1}");
            control.schedule(new Schedule(List.of(weather), 0, null, 60.0, 1L, List.of(url(node.port()))));
            int keys = 12_000;
            List<HttpClient> clients = new ArrayList<>();
            List<EventLoop> clientLoops = Stream.generate(loops::next).limit(4).toList();
            clientLoops.forEach(loop -> clients.add(new HttpClient(loop, url(gateway.port()), null)));
            for (int first = 0; first < keys; first += 500) {
                List<CompletableFuture<Response>> answers = new ArrayList<>();
                for (int call = 4 * first; call < 4 * (first + 500); call++) {
                    var answer = new CompletableFuture<Response>();
                    Request payout = payout(call / 4);
                    HttpClient client = clients.get(call % 4);
                    clientLoops.get(call % 4).execute(() -> client.send(payout, 20_000, answer::complete));
                    answers.add(answer);
                }
                assertThat(answers).extracting(answer -> answer.join().status()).isSubsetOf(200, 202, 409);
            }
            while (control.stats().unsettled() > 0) {
                Thread.sleep(10);
            }
            List<OperationRecord> record = new ArrayList<>();
            control.dump(record::add);
            assertThat(record).hasSize(keys).allMatch(each -> each.status() == OperationStatus.SUCCEEDED);
            assertThat(record.stream().map(OperationRecord::payout).distinct()).hasSize(keys);
            assertThat(control.stats().calls()).isEqualTo(4L * keys);
            assertThat(events.take().target()).isEqualTo("/v1/gateway/events");
            assertThat(control.plantBreaks(List.of(FeedBreak.Kind.EXTRA)).planted())
                    .hasSize(1);
            try (var stranger = new GatewayControl(url(gateway.port()), "wrong")) {
                assertThatThrownBy(stranger::stats).hasMessageContaining("401");
            }
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    private static Request payout(int number) {
        String body = """
                {"reference": "r%d", "destination": "s", "amount": 5, "currency": "USD", "metadata": {"payout": "p%d"}}""";
        var headers = Headers.of("authorization", "Bearer key", "idempotency-key", "k" + number);
        return new Request(
                "POST", "/v1/payouts", headers, body.formatted(number, number).getBytes(UTF_8));
    }

    private static URI url(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }
}
