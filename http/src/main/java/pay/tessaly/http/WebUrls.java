package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static pay.tessaly.http.Hosts.require;

import java.net.URI;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads http and https URLs as a browser's address bar has them. It refuses as {@link Hosts} does, and never quotes one. */
public final class WebUrls {
    private static final Pattern PARTS = Pattern.compile(
            "(?is)(?<scheme>https?)://(?<authority>[^/?#]*)(?<path>[^?#]*)(?<query>\\?[^#]*)?(?:#(?<fragment>.*))?");
    private static final Pattern NOT_IN_QUERY = Pattern.compile("[^\\w.~:/?@!$&'()*+,;=%\\[\\]-]|%(?!\\p{XDigit}{2})");
    private static final Pattern NOT_IN_PATH = Pattern.compile(NOT_IN_QUERY + "|[\\[\\]]");
    private static final Pattern NOT_ASCII = Pattern.compile("[^\\p{ASCII}]");
    private static final Pattern BREAK = Pattern.compile("[\\p{Z}\\p{Cc}\\p{Cs}]");
    private static final HexFormat ESCAPES = HexFormat.of().withPrefix("%").withUpperCase();

    private WebUrls() {}

    /** In ASCII, with its scheme in lower case. Ask {@link #hostOf} for its host. */
    public static URI parse(String written) {
        Matcher parts = PARTS.matcher(requireUnbroken(written.strip()));
        require(parts.matches(), "must begin with http:// or https://");
        String scheme = parts.group("scheme").toLowerCase(Locale.ROOT);
        String authority = parts.group("authority").replaceFirst(":$", "");
        require(!authority.contains("@"), "must have no user name or password");
        authority = Hosts.portColon(authority) < 0 ? Hosts.toAscii(authority) : Hosts.addressToAscii(authority);
        String fragment = parts.group("fragment");
        URI url = URI.create(scheme
                + "://"
                + authority
                + escape(parts.group("path"), NOT_IN_PATH)
                + escape(Objects.toString(parts.group("query"), ""), NOT_IN_QUERY)
                + (fragment == null ? "" : '#' + escape(fragment, NOT_IN_QUERY)));
        if (scheme.equals("https")) {
            Hosts.inCertificate(hostOf(url));
        }
        return url;
    }

    /** One that paths are added to. */
    public static URI parseBase(String written) {
        URI url = parse(written);
        require(url.getRawQuery() == null && url.getRawFragment() == null, "must have no query or fragment");
        return url;
    }

    /** For a URL of any scheme that is only passed on. One in ASCII stays as it is. */
    public static String toAscii(String written) {
        Matcher parts = PARTS.matcher(requireUnbroken(written));
        if (!parts.matches() || !NOT_ASCII.matcher(parts.group("authority")).find()) {
            return escape(written, NOT_ASCII);
        }
        int end = parts.end("authority");
        return parse(written.substring(0, end)) + escape(written.substring(end), NOT_ASCII);
    }

    /** An IPv6 address keeps its brackets. */
    public static String hostOf(URI url) {
        String authority = Objects.toString(url.getRawAuthority(), "");
        int colon = Hosts.portColon(authority);
        return authority.substring(
                authority.lastIndexOf('@') + 1, colon > authority.lastIndexOf('@') ? colon : authority.length());
    }

    /** -1 if it names none. */
    public static int portOf(URI url) {
        String authority = Objects.toString(url.getRawAuthority(), "");
        String port = authority.substring(Hosts.portColon(authority) + 1);
        return Hosts.portColon(authority) >= 0 && port.matches("[0-9]{1,5}") ? Integer.parseInt(port) : -1;
    }

    private static String requireUnbroken(String url) {
        require(!BREAK.matcher(url).find(), "has a space or a control character; write a space as %20");
        return url;
    }

    private static String escape(String text, Pattern refused) {
        return refused.matcher(text)
                .replaceAll(found -> ESCAPES.formatHex(found.group().getBytes(UTF_8)));
    }
}
