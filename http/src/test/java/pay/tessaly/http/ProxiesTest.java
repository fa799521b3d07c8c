package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProxiesTest {
    private final ProxySelector standard = ProxySelector.getDefault();

    @AfterEach
    void restore() {
        ProxySelector.setDefault(standard);
    }

    private static Response get(Fixture fixture, HttpClient client) {
        return fixture.send(client, Request.get("/", Headers.NONE), 20_000).join();
    }

    @ParameterizedTest
    @EnumSource(names = {"NEGOTIATED", "HTTP_1_1"})
    void aNameThatOnlyTheProxyKnowsIsReached(Protocol protocol) throws Exception {
        try (var fixture = new Fixture();
                var proxy = new Middlebox(fixture.server.port(), 200)) {
            Proxies.install(Map.of("HTTP_PROXY", "http://shop:p%40ss@localhost:" + proxy.port()));
            var client = new HttpClient(fixture.clientLoop, URI.create("http://outside.test:81"), null, protocol);

            assertThat(get(fixture, client).status()).isEqualTo(200);
            assertThat(proxy.tunnelsAsked.getFirst())
                    .startsWith("CONNECT outside.test:81 ")
                    .contains("Basic c2hvcDpwQHNz");
        }
    }

    @Test
    void tlsRunsInsideTheTunnel(@TempDir Path folder) throws Exception {
        var tlsEnds = SelfSigned.ends(folder);
        try (var fixture = new Fixture(Fixture.STANDARD, Tls.forServer(SslContextBuilder.forServer(tlsEnds.keys())));
                var proxy = new Middlebox(fixture.server.port(), 200)) {
            ProxySelector.setDefault(ProxySelector.of(InetSocketAddress.createUnresolved("localhost", proxy.port())));
            var tls = Tls.forClient(SslContextBuilder.forClient().trustManager(tlsEnds.trust()), Protocol.NEGOTIATED);
            var named = new HttpClient(fixture.clientLoop, URI.create("https://127.0.0.1:1"), tls, Protocol.NEGOTIATED);
            var other = new HttpClient(fixture.clientLoop, URI.create("https://other.test"), tls, Protocol.NEGOTIATED);

            // A first handshake in a busy JVM can take longer than a call waits for its connection.
            Response response = get(fixture, named);
            for (int tries = 0; response == Response.NOT_SENT && tries < 20; tries++) {
                response = get(fixture, named);
            }
            assertThat(response.status()).isEqualTo(200);
            assertThat(get(fixture, other)).isSameAs(Response.NOT_SENT);
        }
    }

    @Test
    void aRefusedTunnelLeavesTheCallUnsent() throws Exception {
        try (var fixture = new Fixture();
                var proxy = new Middlebox(fixture.server.port(), 403)) {
            Proxies.install(Map.of("http_proxy", "127.0.0.1:" + proxy.port()));
            var client = new HttpClient(fixture.clientLoop, URI.create("http://outside.test"), null, Protocol.HTTP_1_1);

            assertThat(get(fixture, client)).isSameAs(Response.NOT_SENT);
            assertThat(fixture.handled).hasValue(0);
        }
    }

    @Test
    void soDoesAnUnusableProxy() throws Exception {
        try (var fixture = new Fixture()) {
            Proxies.install(Map.of("http_proxy", "socks5://127.0.0.1:1080"));
            var client = new HttpClient(fixture.clientLoop, URI.create("http://outside.test"), null, Protocol.HTTP_1_1);

            assertThat(get(fixture, client)).isSameAs(Response.NOT_SENT);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "https://pay.test, '', HTTP",
        "http://pay.test, '', DIRECT",
        "https://localhost:7000, '', DIRECT",
        "https://127.0.3.1, '', DIRECT",
        "https://[::1]:7000, '', DIRECT",
        "https://pay.test, *, DIRECT",
        "https://a_b.PAY.test, 'other.test, pay.test', DIRECT",
        "https://a.pay.test, .pay.test, DIRECT",
        "https://a.pay.test, *.pay.test, DIRECT",
        "https://repay.test, pay.test, HTTP",
        "https://pay.test, pay.test:443, DIRECT",
        "https://pay.test:444, pay.test:443, HTTP",
        "https://pay.test, '/var/run/docker.sock,pay.test', DIRECT",
        "https://pay.test, '/var/run/docker.sock,10.0.0.0/33', HTTP",
        "https://10.1.2.3, 10.0.0.0/8, DIRECT",
        "https://11.1.2.3, 'fd00::/8,10.0.0.0/8', HTTP",
        "https://[fd00::1], '10.0.0.0/8,fd00::/8', DIRECT"
    })
    void theVariablesChoose(String url, String exceptions, Proxy.Type expected) {
        var proxies = new Proxies(Map.of("HTTPS_PROXY", "http://proxy.test:3128/", "no_proxy", exceptions), standard);
        assertThat(proxies.select(URI.create(url)).getFirst().type()).isEqualTo(expected);
    }

    @Test
    void anEmptyVariableHidesNoOther() {
        var proxies = new Proxies(
                Map.of("HTTP_PROXY", "proxy.test:3128", "http_proxy", "", "NO_PROXY", "shop.test", "no_proxy", " "),
                standard);

        assertThat(proxies.select(URI.create("http://partner.test")).getFirst().type())
                .isEqualTo(Proxy.Type.HTTP);
        assertThat(proxies.select(URI.create("http://shop.test"))).containsExactly(Proxy.NO_PROXY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"socks5://u:hunter2@proxy.test:1080", "https://proxy.test", "u:hunter2@proxy.test:99999"})
    void anUnusableProxyFailsOnlyItsOwnCalls(String url) {
        Proxies.install(Map.of("HTTPS_PROXY", url, "NO_PROXY", "shop.test"));

        assertThat(Stream.of("https://localhost", "https://shop.test", "http://pay.test"))
                .allMatch(direct -> Proxies.toward(URI.create(direct)) == null);
        assertThat(Proxies.problems()).hasSize(1);
        assertThatThrownBy(() -> Proxies.toward(URI.create("https://pay.test")))
                .hasMessageStartingWith("HTTPS_PROXY must be")
                .hasMessageNotContaining("hunter2");
    }
}
