package pay.tessaly.cluster.io;

import java.net.URI;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;
import org.apache.hc.client5.http.impl.auth.BasicScheme;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Proxies;
import pay.tessaly.http.ProxyServer;

/** Hands the choice of {@link Proxies} to a bucket's client. The SDK's own setting takes a {@code URI}, and so no name with an underscore. */
final class BucketRoutes extends DefaultRoutePlanner {
    private final URI endpoint;

    BucketRoutes(URI endpoint) {
        super(null);
        this.endpoint = endpoint;
    }

    @Override
    protected @Nullable HttpHost determineProxy(HttpHost target, HttpContext call) throws HttpException {
        ProxyServer proxy;
        try {
            proxy = Proxies.toward(endpoint);
        } catch (IllegalArgumentException unusable) {
            throw new HttpException(unusable.getMessage(), unusable);
        }
        if (proxy == null) {
            return null;
        }
        var host = new HttpHost(proxy.host(), proxy.port());
        ProxyServer.Login login = proxy.login();
        if (login != null) {
            // Waiting for the proxy's 407 would send each upload twice.
            var basic = new BasicScheme();
            basic.initPreemptive(new UsernamePasswordCredentials(
                    login.user(), login.password().toCharArray()));
            HttpClientContext.cast(call).resetAuthExchange(host, basic);
        }
        return host;
    }
}
