package pay.tessaly.client;

import java.net.http.HttpRequest;
import java.util.UUID;

/** The headers by which the cluster knows a late copy of one call that changes its settings. */
public final class CallMarks {
    private static final String VERSION_HEADER = "Tpay-Settings-Version";

    private final String id = UUID.randomUUID().toString();
    private String seenVersion = "0";

    public HttpRequest.Builder addTo(HttpRequest.Builder request) {
        return request.header("Tpay-Request-Id", id).header(VERSION_HEADER, seenVersion);
    }

    /** Returns whether the refusal only asked if the caller still wants the change. */
    public boolean follow(Reply refusal) {
        String offered = refusal.header(VERSION_HEADER);
        if (!refusal.code().equals("old_settings") || !offered.matches("[0-9]+") || offered.equals(seenVersion)) {
            return false;
        }
        seenVersion = offered;
        return true;
    }
}
