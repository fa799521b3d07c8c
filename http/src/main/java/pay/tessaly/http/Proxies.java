package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Authenticator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@code HTTP_PROXY}, {@code HTTPS_PROXY} and {@code NO_PROXY} to the JVM's choice of a proxy, which knows only its own
 * properties. Those come first. Every client in the process asks the JVM, so all follow one rule.
 */
public final class Proxies extends ProxySelector {
    private static final String LOOPBACK = "localhost,127.0.0.0/8,::1";
    private static final Pattern PROXY_URL =
            Pattern.compile("(?i)(?:http://)?(?:([^:/]*):(?!//)(.*)@)?(\\[[^]]*]|[^:/@]*)(:[0-9]+)?/?");

    private record Setting(
            InetSocketAddress address, @Nullable PasswordAuthentication login) {}

    private final ProxySelector ofProperties;
    private final Map<String, Setting> byScheme = new HashMap<>();
    private final List<Predicate<Origin>> exceptions;

    /** @throws IllegalArgumentException which names the variable, but not its value, since that may hold a password */
    Proxies(Map<String, String> environment, ProxySelector ofProperties) {
        this.ofProperties = ofProperties;
        for (String scheme : List.of("http", "https")) {
            String url = variable(environment, scheme + "_proxy");
            if (!url.isEmpty()) {
                byScheme.put(scheme, parse(scheme.toUpperCase(Locale.ROOT) + "_PROXY", url));
            }
        }
        String listed = byScheme.isEmpty() ? "" : LOOPBACK + ',' + variable(environment, "no_proxy");
        exceptions = Pattern.compile("[^,\\s]+")
                .matcher(listed.toLowerCase(Locale.ROOT))
                .results()
                .map(entry -> exception(entry.group()))
                .toList();
    }

    /** @throws IllegalArgumentException if a variable can't be understood */
    public static void install(Map<String, String> environment) {
        Proxies proxies = new Proxies(environment, ProxySelector.getDefault());
        ProxySelector.setDefault(proxies);
        Authenticator.setDefault(proxies.logins());
    }

    /** Gives a proxy's own user and password, and nobody else's. */
    Authenticator logins() {
        return new Authenticator() {
            @Override
            protected @Nullable PasswordAuthentication getPasswordAuthentication() {
                var asked = InetSocketAddress.createUnresolved(getRequestingHost(), getRequestingPort());
                return byScheme.values().stream()
                        .filter(setting -> setting.address.equals(asked))
                        .flatMap(setting -> Stream.ofNullable(setting.login))
                        .findFirst()
                        .orElse(null);
            }
        };
    }

    @Override
    public List<Proxy> select(URI uri) {
        Setting setting = byScheme.get(uri.getScheme());
        if (setting == null || System.getProperty(uri.getScheme() + ".proxyHost") != null) {
            return ofProperties.select(uri);
        }
        Origin origin = Origin.of(uri);
        return List.of(
                exceptions.stream().anyMatch(exception -> exception.test(origin))
                        ? Proxy.NO_PROXY
                        : new Proxy(Proxy.Type.HTTP, setting.address));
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

    private static Setting parse(String variable, String url) {
        String form = variable + " must be a URL such as http://HOST:PORT or http://USER:PASSWORD@HOST:PORT";
        Matcher parts = PROXY_URL.matcher(url);
        Hosts.require(parts.matches(), form);
        try {
            int port = parts.group(4) == null
                    ? 80
                    : Integer.parseInt(parts.group(4).substring(1));
            return new Setting(
                    InetSocketAddress.createUnresolved(Hosts.toAscii(parts.group(3)), port),
                    parts.group(1) == null
                            ? null
                            : new PasswordAuthentication(
                                    decode(parts.group(1)),
                                    decode(parts.group(2)).toCharArray()));
        } catch (IllegalArgumentException wrong) {
            throw new IllegalArgumentException(form, wrong);
        }
    }

    private static String decode(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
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

    private static Predicate<Origin> range(String entry) {
        String[] parts = entry.split("/", 2);
        try {
            InetAddress first = InetAddress.ofLiteral(parts[0]);
            var range = new IpSubnetFilterRule(first, Integer.parseInt(parts[1]), IpFilterRuleType.ACCEPT);
            return origin -> isAddress(origin.host())
                    && InetAddress.ofLiteral(origin.host()).getClass().equals(first.getClass())
                    && range.matches(new InetSocketAddress(InetAddress.ofLiteral(origin.host()), 0));
        } catch (IllegalArgumentException wrong) {
            throw new IllegalArgumentException(
                    "NO_PROXY has " + entry + ", which is no range of addresses such as 10.0.0.0/8", wrong);
        }
    }

    private static boolean isAddress(String host) {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }
}
