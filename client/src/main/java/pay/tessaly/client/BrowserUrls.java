package pay.tessaly.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a URL that a browser takes. {@link URI} is stricter, so what it would refuse is escaped. */
final class BrowserUrls {
    private static final Pattern PARTS =
            Pattern.compile("(?s)([A-Za-z][A-Za-z0-9+.-]*://\\[[0-9A-Fa-f:.]+])?([^#]*)(?:#(.*))?");
    private static final Pattern REFUSED = Pattern.compile("[^A-Za-z0-9._~:/?@!$&'()*+,;=%-]|%(?!\\p{XDigit}{2})");
    private static final HexFormat ESCAPES = HexFormat.of().withPrefix("%").withUpperCase();

    private BrowserUrls() {}

    static URI parse(String url) {
        Matcher parts = PARTS.matcher(url);
        if (!parts.matches()) {
            throw new IllegalStateException("every text matches");
        }
        String literalHost = parts.group(1) == null ? "" : parts.group(1);
        String fragment = parts.group(3) == null ? "" : '#' + escape(parts.group(3));
        return URI.create(literalHost + escape(parts.group(2)) + fragment);
    }

    private static String escape(String text) {
        return REFUSED.matcher(text)
                .replaceAll(found -> ESCAPES.formatHex(found.group().getBytes(UTF_8)));
    }
}
