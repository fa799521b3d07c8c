package pay.tessaly.http;

import java.net.URI;
import java.util.Objects;

/** The parts of a client's base URL. */
record Origin(String scheme, String host, int port, String authority, String pathPrefix) {
    static Origin of(URI base) {
        String host = WebUrls.hostOf(base);
        int port = WebUrls.portOf(base);
        if (host.isEmpty() || !("http".equals(base.getScheme()) || "https".equals(base.getScheme()))) {
            throw new IllegalArgumentException("Expected a URL such as http://127.0.0.1:7000, not " + base);
        }
        int standardPort = base.getScheme().equals("https") ? 443 : 80;
        return new Origin(
                base.getScheme(),
                host.replaceAll("[\\[\\]]", ""),
                port < 0 ? standardPort : port,
                port < 0 ? host : host + ":" + port,
                Objects.toString(base.getRawPath(), "").replaceAll("/+$", ""));
    }

    boolean isSecure() {
        return scheme.equals("https");
    }

    String resolve(String target) {
        return pathPrefix.isEmpty() ? target : pathPrefix + target;
    }
}
