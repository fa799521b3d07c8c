package pay.tessaly.http;

import java.util.Arrays;
import java.util.List;

/**
 * An entry of HPACK's tables. One that HTTP/2 forbids takes its place there too, or the two ends' tables would differ.
 *
 * @param number that of a status or a length, so that one from a table isn't parsed again
 */
record HeaderField(HeaderName name, String value, boolean hasValidValue, int size, long number) {
    /** RFC 7541, appendix A. Its indexes start at 1. */
    static final List<HeaderField> STATIC_TABLE = Arrays.stream("""
            :authority; :method=GET; :method=POST; :path=/; :path=/index.html; :scheme=http; :scheme=https;
            :status=200; :status=204; :status=206; :status=304; :status=400; :status=404; :status=500;
            accept-charset; accept-encoding=gzip, deflate; accept-language; accept-ranges; accept;
            access-control-allow-origin; age; allow; authorization; cache-control; content-disposition;
            content-encoding; content-language; content-length; content-location; content-range; content-type;
            cookie; date; etag; expect; expires; from; host; if-match; if-modified-since; if-none-match; if-range;
            if-unmodified-since; last-modified; link; location; max-forwards; proxy-authenticate;
            proxy-authorization; range; referer; refresh; retry-after; server; set-cookie;
            strict-transport-security; transfer-encoding; user-agent; vary; via; www-authenticate""".split(";\\s"))
            .map(entry -> (entry + '=').split("=", -1))
            .map(parts -> new HeaderField(HeaderName.of(parts[0].intern()), parts[1].intern(), true))
            .toList();

    HeaderField(HeaderName name, String value, boolean hasValidValue) {
        this(name, value, hasValidValue, HeaderSize.of(name.text(), value), numberOf(name.kind(), value));
    }

    private static long numberOf(HeaderName.Kind kind, String value) {
        boolean isNumber =
                kind == HeaderName.Kind.CONTENT_LENGTH || (kind == HeaderName.Kind.STATUS && value.length() == 3);
        try {
            return isNumber ? Math.max(Http2Head.NOT_A_NUMBER, Long.parseLong(value)) : Http2Head.NOT_A_NUMBER;
        } catch (NumberFormatException _) {
            return Http2Head.NOT_A_NUMBER;
        }
    }
}
