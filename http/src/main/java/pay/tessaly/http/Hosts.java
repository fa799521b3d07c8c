package pay.tessaly.http;

import io.netty.util.NetUtil;
import java.net.IDN;
import java.security.Security;
import java.util.regex.Pattern;

/**
 * Hosts as people write them. {@link java.net.URI} finds none in a name with an underscore, as containers have, or in another
 * script. A refusal is an {@link IllegalArgumentException} whose message can follow the name of the field or flag.
 */
public final class Hosts {
    private static final int MAX_PORT = 65_535;
    private static final int MAX_NAME_CHARS = 253;
    private static final Pattern NAME = Pattern.compile("[\\w-]{1,63}(\\.[\\w-]{1,63})*\\.?");

    /** Netty can check this too, but its first use starts the logging, which is a quarter of a short command's work. */
    private static final Pattern IPV4 = Pattern.compile("((25[0-5]|2[0-4][0-9]|[01]?[0-9]?[0-9])(\\.(?!$)|$)){4}");

    /** The JDK has IDNA of 2003, which turns a name with one of these into another owner's. */
    private static final Pattern CHANGED_IN_2008 = Pattern.compile("[\u00df\u1e9e\u03c2\u200c\u200d]");

    private Hosts() {}

    /**
     * By default the JVM keeps an address for 30 s and a failure for 10, whatever the record says, and a moved node or gateway is
     * unreachable for that long. While look-ups fail, the last answer serves for an hour. Call it before the first look-up.
     */
    public static void followDnsChanges() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        Security.setProperty("networkaddress.cache.stale.ttl", "3600");
    }

    /** A name, an IPv4 address, or an IPv6 address in brackets. It comes back as it was, unless it needs Punycode. */
    public static String toAscii(String host) {
        if (host.startsWith("[")) {
            require(NetUtil.isValidIpV6Address(host), "has no IPv6 address in its brackets");
            return host;
        }
        require(!host.isEmpty(), "has no host");
        require(host.indexOf(':') < 0, "has a colon in its host; an IPv6 address needs brackets, as in [::1]");
        require(!CHANGED_IN_2008.matcher(host).find(), "has a host name that must be written in its xn-- form");
        String ascii;
        try {
            ascii = IDN.toASCII(host, IDN.ALLOW_UNASSIGNED);
        } catch (IllegalArgumentException wrong) {
            throw new IllegalArgumentException("has a wrong host name (" + wrong.getMessage() + ")", wrong);
        }
        require(withoutRoot(ascii).length() <= MAX_NAME_CHARS, "has a host name of over 253 characters");
        require(NAME.matcher(ascii).matches(), "has a host name with a sign other than a dot, dash or underscore");
        require(!ascii.matches("[0-9.]+") || IPV4.matcher(ascii).matches(), "has a wrong IPv4 address");
        return ascii;
    }

    /** The same for {@code HOST:PORT}. */
    public static String addressToAscii(String address) {
        require(!address.contains("/"), "must be HOST:PORT, and not a URL");
        int colon = portColon(address);
        require(colon >= 0, "has no port; write HOST:PORT");
        String host = toAscii(address.substring(0, colon));
        String port = address.substring(colon + 1);
        require(
                port.matches("[0-9]{1,5}") && Integer.parseInt(port) <= MAX_PORT,
                "has a port that is no number up to " + MAX_PORT);
        return host + ':' + port;
    }

    /** As a certificate has it: with no brackets, and no dot at its end. */
    public static String inCertificate(String host) {
        require(
                host.startsWith("[") || host.indexOf('_') < 0,
                "has an underscore in its host name, which no certificate can name; for TLS use another name or an address");
        return withoutRoot(host.replaceAll("[\\[\\]]", ""));
    }

    static String withoutRoot(String host) {
        return host.replaceFirst("\\.$", "");
    }

    /** -1 if there is no port. */
    static int portColon(String authority) {
        int colon = authority.lastIndexOf(':');
        return colon > authority.lastIndexOf(']') ? colon : -1;
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
