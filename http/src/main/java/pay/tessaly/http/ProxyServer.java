package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An HTTP proxy. Its host is no part of a {@code URI}, which couldn't hold a name with an underscore. */
public record ProxyServer(String host, int port, @Nullable Login login) {
    private static final Pattern URL =
            Pattern.compile("(?i)(?:http://)?(?:([^:/]*):(?!//)(.*)@)?(\\[[^]]*]|[^:/@]*)(?::([0-9]+))?/?");

    public record Login(String user, String password) {
        /** The value of {@code Proxy-Authorization}. */
        public String header() {
            return "Basic " + Base64.getEncoder().encodeToString((user + ':' + password).getBytes(UTF_8));
        }

        @Override
        public String toString() {
            return user;
        }
    }

    /** @throws IllegalArgumentException which names the variable, but not its value, since that may hold a password */
    static ProxyServer parse(String variable, String url) {
        String form = variable + " must be a URL such as http://HOST:PORT or http://USER:PASSWORD@HOST:PORT";
        Matcher parts = URL.matcher(url);
        Hosts.require(parts.matches(), form);
        try {
            int port = parts.group(4) == null ? 80 : Integer.parseInt(parts.group(4));
            Hosts.require(port <= 0xFFFF, form);
            return new ProxyServer(
                    Hosts.toAscii(parts.group(3)),
                    port,
                    parts.group(1) == null ? null : new Login(decode(parts.group(1)), decode(parts.group(2))));
        } catch (IllegalArgumentException _) {
            throw new IllegalArgumentException(form);
        }
    }

    private static String decode(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }
}
