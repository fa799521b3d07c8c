package pay.tessaly.http;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the proxy for every HTTP client of the process. It adds {@code HTTP_PROXY}, {@code HTTPS_PROXY} and {@code NO_PROXY} to the
 * JVM's own properties, which come first.
 *
 * <p>Other programs read the same variables, and may understand more, such as SOCKS. So a proxy that this one can't use fails only the
 * calls that are meant for it. They never go around it.
 */
public final class Proxies extends ProxySelector {
    private static final String LOOPBACK = "localhost,127.0.0.0/8,::1";

    private final ProxySelector ofProperties;
    private final Map<String, ProxyServer> byScheme = new HashMap<>();
    private final Map<String, String> problemsByScheme = new TreeMap<>();
    private final List<Predicate<Origin>> exceptions;

    Proxies(Map<String, String> environment, ProxySelector ofProperties) {
        this.ofProperties = ofProperties;
        for (String scheme : List.of("http", "https")) {
            String url = variable(environment, scheme + "_proxy");
            try {
                if (!url.isEmpty() && System.getProperty(scheme + ".proxyHost") == null) {
                    byScheme.put(scheme, ProxyServer.parse(scheme.toUpperCase(Locale.ROOT) + "_PROXY", url));
                }
            } catch (IllegalArgumentException unusable) {
                problemsByScheme.put(scheme, String.valueOf(unusable.getMessage()));
            }
        }
        String listed = byScheme.isEmpty() && problemsByScheme.isEmpty()
                ? ""
                : LOOPBACK + ',' + variable(environment, "no_proxy");
        exceptions = Pattern.compile("[^,\\s]+")
                .matcher(listed.toLowerCase(Locale.ROOT))
                .results()
                .map(entry -> exception(entry.group()))
                .toList();
    }

    public static void install(Map<String, String> environment) {
        // The JDK's client would otherwise withhold the proxy's password from a tunnel.
        System.setProperty("jdk.http.auth.tunneling.disabledSchemes", "");
        ProxySelector.setDefault(new Proxies(environment, ProxySelector.getDefault()));
    }

    /** One sentence for each variable that names an unusable proxy. */
    public static List<String> problems() {
        return getDefault() instanceof Proxies installed ? List.copyOf(installed.problemsByScheme.values()) : List.of();
    }

    /**
     * Gives null if the URL is called directly.
     *
     * @throws IllegalArgumentException if its proxy is unusable
     */
    public static @Nullable ProxyServer toward(URI url) {
        ProxySelector selector = getDefault();
        if (selector instanceof Proxies installed && installed.decides(url)) {
            return installed.byVariables(url);
        }
        Proxy chosen = selector.select(url).getFirst();
        return chosen.type() == Proxy.Type.HTTP && chosen.address() instanceof InetSocketAddress at
                ? new ProxyServer(at.getHostString(), at.getPort(), null)
                : null;
    }

    /**
     * For the JDK's client, which finds the proxy by itself, but not its password.
     *
     * @throws IllegalArgumentException if the proxy is unusable
     */
    public static HttpRequest.Builder requestTo(URI url) {
        HttpRequest.Builder request = HttpRequest.newBuilder(url);
        ProxyServer proxy = toward(url);
        if (proxy != null && proxy.login() != null) {
            request.header("Proxy-Authorization", proxy.login().header());
        }
        return request;
    }

    @Override
    public List<Proxy> select(URI url) {
        if (!decides(url)) {
            return ofProperties.select(url);
        }
        ProxyServer proxy = byVariables(url);
        return List.of(
                proxy == null
                        ? Proxy.NO_PROXY
                        : new Proxy(Proxy.Type.HTTP, InetSocketAddress.createUnresolved(proxy.host(), proxy.port())));
    }

    private boolean decides(URI url) {
        return byScheme.containsKey(url.getScheme()) || problemsByScheme.containsKey(url.getScheme());
    }

    private @Nullable ProxyServer byVariables(URI url) {
        Origin origin = Origin.of(url);
        if (exceptions.stream().anyMatch(exception -> exception.test(origin))) {
            return null;
        }
        String problem = problemsByScheme.get(url.getScheme());
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        return byScheme.get(url.getScheme());
    }

    @Override
    public void connectFailed(URI uri, SocketAddress proxy, IOException failure) {
        ofProperties.connectFailed(uri, proxy, failure);
    }

    /** As in curl, the name in small letters wins, and an empty variable counts as unset. */
    private static String variable(Map<String, String> environment, String name) {
        String small = environment.getOrDefault(name, "").strip();
        return small.isEmpty()
                ? environment.getOrDefault(name.toUpperCase(Locale.ROOT), "").strip()
                : small;
    }

    /** An entry is {@code *}, a range of addresses, or an address or a domain with an optional port. No name is looked up for it. */
    private static Predicate<Origin> exception(String entry) {
        if (entry.equals("*")) {
            return _ -> true;
        }
        if (entry.contains("/")) {
            return range(entry);
        }
        if (isAddress(entry)) {
            return origin -> isAddress(origin.host())
                    && InetAddress.ofLiteral(origin.host()).equals(InetAddress.ofLiteral(entry));
        }
        int colon = Hosts.portColon(entry);
        if (colon >= 0) {
            return exception(entry.substring(0, colon))
                    .and(origin -> entry.substring(colon).equals(":" + origin.port()));
        }
        String suffix = '.' + Hosts.withoutRoot(entry.replaceFirst("^\\*?\\.", ""));
        return origin -> ('.' + Hosts.withoutRoot(origin.host()))
                .toLowerCase(Locale.ROOT)
                .endsWith(suffix);
    }

    /** As in curl, an entry that is no range matches nothing. Docker, for one, lists the path of its socket. */
    private static Predicate<Origin> range(String entry) {
        String[] parts = entry.split("/", 2);
        try {
            InetAddress first = InetAddress.ofLiteral(parts[0]);
            var range = new IpSubnetFilterRule(first, Integer.parseInt(parts[1]), IpFilterRuleType.ACCEPT);
            return origin -> isAddress(origin.host())
                    && InetAddress.ofLiteral(origin.host()).getClass().equals(first.getClass())
                    && range.matches(new InetSocketAddress(InetAddress.ofLiteral(origin.host()), 0));
        } catch (IllegalArgumentException _) {
            return _ -> false;
        }
    }

    private static boolean isAddress(String host) {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }
}
