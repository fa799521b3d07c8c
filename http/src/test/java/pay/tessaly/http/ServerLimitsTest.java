package pay.tessaly.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ServerLimitsTest {
    private static final byte[] BODY = new byte[60_000];
    private static final int REQUESTS = (150 << 20) / BODY.length;

    @Test
    void aSimulatedGatewayHoldsMoreThanANodeWould() throws Exception {
        EventLoopGroup loops = EventLoops.create("roomy", 1);
        List<Consumer<Response>> held = new ArrayList<>();
        Semaphore arrivals = new Semaphore(0);
        Handler holder = (_, respond) -> {
            held.add(respond);
            arrivals.release();
        };
        try (var server = HttpServer.startRoomy(loops, new InetSocketAddress("127.0.0.1", 0), null, _ -> holder);
                var client = new HttpClient(loops.next(), URI.create("http://127.0.0.1:" + server.port()), null)) {
            List<CompletableFuture<Response>> answers = new ArrayList<>();
            for (int i = 0; i < REQUESTS; i++) {
                var answer = new CompletableFuture<Response>();
                answers.add(answer);
                loops.execute(
                        () -> client.send(new Request("POST", "/", Headers.NONE, BODY), 60_000, answer::complete));
                assertThat(arrivals.tryAcquire(30, SECONDS)).isTrue();
            }
            loops.execute(() -> held.forEach(each -> each.accept(new Response(200, Headers.NONE, new byte[0]))));

            assertThat(answers.stream()
                            .filter(each -> each.join().status() != 200)
                            .count())
                    .isZero();
        } finally {
            var _ = loops.shutdownGracefully(0, 1, SECONDS);
        }
    }
}
