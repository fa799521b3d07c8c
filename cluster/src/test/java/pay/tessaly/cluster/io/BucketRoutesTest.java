package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProxySelector;
import java.net.URI;
import java.util.Map;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.http.Proxies;

class BucketRoutesTest {
    private static final URI STORE = URI.create("https://store.test");

    private final ProxySelector standard = ProxySelector.getDefault();

    @AfterEach
    void restore() {
        ProxySelector.setDefault(standard);
    }

    private static HttpHost proxyBy(String variable) throws HttpException {
        Proxies.install(Map.of("HTTPS_PROXY", variable));
        return new BucketRoutes(STORE)
                .determineRoute(HttpHost.create(STORE), HttpClientContext.create())
                .getProxyHost();
    }

    @Test
    void aProxysNameMayHaveAnUnderscore() throws HttpException {
        assertThat(proxyBy("http://egress_proxy:3128")).isEqualTo(new HttpHost("egress_proxy", 3128));
    }

    @Test
    void anUnusableProxyIsNotBypassed() {
        assertThatThrownBy(() -> proxyBy("socks5://egress:1080")).hasMessageStartingWith("HTTPS_PROXY must be");
    }
}
