package pay.tessaly.client;

import java.net.IDN;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's URL, made fit for the JDK's HTTP client, which takes fewer host names than DNS does. */
public final class NodeUrls {
    private static final int MAX_PORT = 65_535;
    private static final Pattern PARTS = Pattern.compile(
            "(?i)(?<scheme>https?)://(?<host>\\[[^]]+]|[^:/?#]+)(?<port>:[0-9]{1,5})?:?(?<rest>[/?#].*)?");

    private NodeUrls() {}

    /** What a call's path is added to. A refusal names the cause, but not the URL, which may hold a password. */
    public static String base(URI url) {
        require(!String.valueOf(url.getRawAuthority()).contains("@"), "must have no user name or password");
        Matcher parts = PARTS.matcher(url.toString());
        require(parts.matches(), "must be http or https, a host and perhaps a port, as in http://127.0.0.1:7101");
        require(url.getRawQuery() == null && url.getRawFragment() == null, "must have no query or fragment");
        String port = parts.group("port") == null ? "" : parts.group("port");
        require(port.isEmpty() || Integer.parseInt(port.substring(1)) <= MAX_PORT, "has a port above " + MAX_PORT);
        // The JDK has IDNA of 2003, which turns a name with one of these into another owner's.
        require(!parts.group("host").matches(".*[\u00df\u1e9e\u03c2\u200c\u200d].*"), "needs its host's xn-- form");
        String scheme = parts.group("scheme").toLowerCase(Locale.ROOT);
        String origin = scheme + "://" + IDN.toASCII(parts.group("host"), IDN.ALLOW_UNASSIGNED);
        if (scheme.equals("https")) {
            require(
                    URI.create(origin).getHost() != null,
                    "has a host that no certificate can name, as with an underscore");
            origin = origin.replaceFirst("\\.$", "");
        }
        return origin + port + url.getRawPath().replaceFirst("/+$", "");
    }

    /** A host that {@link URI} doesn't see, such as one with an underscore, is called by the address that it has now. */
    public static URI toCall(String url) throws UnknownHostException {
        URI written = URI.create(url);
        Matcher parts = PARTS.matcher(url);
        if (written.getHost() != null || !parts.matches()) {
            return written;
        }
        InetAddress found = InetAddress.getByName(parts.group("host"));
        String address = found instanceof Inet6Address ? '[' + found.getHostAddress() + ']' : found.getHostAddress();
        return URI.create(url.substring(0, parts.start("host")) + address + url.substring(parts.end("host")));
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException("a node's URL " + otherwise);
        }
    }
}
