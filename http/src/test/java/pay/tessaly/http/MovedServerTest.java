package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client doesn't stay with a connection that has stopped leading to its server. */
@Timeout(value = 25, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MovedServerTest {
    private static final long PATIENCE_MS = 20_000;

    private static CompletableFuture<Response> get(Fixture fixture, HttpClient client, String target, long timeoutMs) {
        return fixture.send(client, Request.get(target, Headers.NONE), timeoutMs);
    }

    private static HttpClient through(Middlebox nat, Fixture fixture, Protocol protocol) {
        return new HttpClient(fixture.clientLoop, URI.create("http://127.0.0.1:" + nat.port()), null, protocol);
    }

    @ParameterizedTest
    @EnumSource(names = {"NEGOTIATED", "HTTP_1_1"})
    void repeatedErrorsLeadToTheNamesOtherAddress(Protocol protocol) throws Exception {
        try (var fixture = new Fixture()) {
            int port = fixture.server.port();
            var first = new InetSocketAddress(InetAddress.getAllByName("two-addresses.test")[0], port);
            Handler empty = (_, respond) -> respond.accept(new Response(503, Headers.NONE, BodyBuffer.EMPTY));
            HttpServer.start(fixture.serverLoops, first, null, _ -> empty);
            var client =
                    new HttpClient(fixture.clientLoop, URI.create("http://two-addresses.test:" + port), null, protocol);
            assertThat(get(fixture, client, "/", PATIENCE_MS).join().status()).isEqualTo(503);

            while (get(fixture, client, "/", PATIENCE_MS).join().status() != 200) {
                Thread.sleep(50);
            }
            assertThat(fixture.handled).hasValue(1);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NEGOTIATED", "HTTP_1_1"})
    void oldConnectionsAreReplacedAndNoCallFails(Protocol protocol) throws Exception {
        try (var fixture = new Fixture();
                var nat = new Middlebox(fixture.server.port(), null)) {
            HttpClient client = through(nat, fixture, protocol);
            client.setGreatestAge(Duration.ofMillis(100));
            while (nat.closed.get() < 2) {
                assertThat(get(fixture, client, "/slow", PATIENCE_MS).join().status())
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void oneSuccessorRetiresOneConnection() throws Exception {
        try (var fixture = new Fixture();
                var nat = new Middlebox(fixture.server.port(), null)) {
            HttpClient client = through(nat, fixture, Protocol.HTTP_2);
            client.setGreatestAge(Duration.ofSeconds(2));
            int calls = 5 * Http2Session.STREAMS_MAX / 2;
            nat.serveOnly(4);
            Runnable fillThree = () -> IntStream.range(0, calls)
                    .forEach(_ -> client.send(Request.get("/hold", Headers.NONE), PATIENCE_MS, _ -> {}));
            fixture.clientLoop.execute(fillThree);
            Thread.sleep(2500);
            assertThat(nat.accepted).hasValue(3);

            // All three are old by now. Only one of them will get a successor that works.
            while (nat.accepted.get() < 4) {
                get(fixture, client, "/", PATIENCE_MS).join();
            }
            fixture.releaseHeld();
            while (nat.closed.get() == 0) {
                Thread.sleep(10);
            }
            int before = fixture.handled.get();
            fixture.clientLoop.execute(fillThree);
            while (fixture.handled.get() < before + calls) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void connectionsThatANatHasDroppedCostOneCall() throws Exception {
        try (var fixture = new Fixture();
                var nat = new Middlebox(fixture.server.port(), null)) {
            HttpClient client = through(nat, fixture, Protocol.HTTP_1_1);
            Stream.generate(() -> get(fixture, client, "/slow", PATIENCE_MS))
                    .limit(20)
                    .toList()
                    .forEach(CompletableFuture::join);
            nat.forgetConnections();

            assertThat(get(fixture, client, "/", 300).join()).isSameAs(Response.NO_ANSWER);
            assertThat(get(fixture, client, "/", PATIENCE_MS).join().status()).isEqualTo(200);
        }
    }

    @Test
    void errorsAmongGoodAnswersKeepTheAddress() {
        var addresses = new Addresses();
        InetAddress address = InetAddress.getLoopbackAddress();
        long stepNs = Addresses.ERRORS_FOR_NS / 4;
        for (int call = 0; call < 100; call++) {
            assertThat(addresses.onStatus(address, call % 4 == 3 ? 429 : 503, call * stepNs))
                    .isFalse();
        }
    }
}
