package pay.tessaly.http;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.util.Locale;

/** The name of an HTTP/2 field, with what the protocol makes of it, so that a name in HPACK's tables is checked only once. */
record HeaderName(String text, Kind kind) {
    /** The pseudo-headers come first, and a request's before an answer's. */
    enum Kind {
        METHOD,
        SCHEME,
        AUTHORITY,
        PATH,
        PROTOCOL,
        STATUS,
        CONTENT_LENGTH,
        TE,
        ORDINARY,
        FORBIDDEN
    }

    /** By RFC 9113, 8.2 and 8.3. */
    static HeaderName of(String text) {
        Kind kind = switch (text) {
            case ":method" -> Kind.METHOD;
            case ":scheme" -> Kind.SCHEME;
            case ":authority" -> Kind.AUTHORITY;
            case ":path" -> Kind.PATH;
            case ":protocol" -> Kind.PROTOCOL;
            case ":status" -> Kind.STATUS;
            case "content-length" -> Kind.CONTENT_LENGTH;
            case "te" -> Kind.TE;
            case "", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade" -> Kind.FORBIDDEN;
            default -> isLowerCaseToken(text) ? Kind.ORDINARY : Kind.FORBIDDEN;
        };
        return new HeaderName(text, kind);
    }

    private static boolean isLowerCaseToken(String text) {
        return HttpHeaderValidationUtil.validateToken(text) < 0 && text.equals(text.toLowerCase(Locale.ROOT));
    }
}
