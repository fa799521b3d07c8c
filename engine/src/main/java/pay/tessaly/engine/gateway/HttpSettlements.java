package pay.tessaly.engine.gateway;

import java.util.Iterator;
import java.util.function.Consumer;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;

/** The settlement feed of the gateway protocol that the simulator speaks. */
public record HttpSettlements(HttpGateway.Endpoint endpoint, String key) implements Settlements {
    private static final long TIMEOUT_MS = 30_000;

    @Override
    public void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        fetch(afterSeq, limit, failed, csv -> {
            long lastSeq = FeedPage.seqBeforeLooseEnd(csv, afterSeq);
            if (lastSeq <= afterSeq || lastSeq >= afterSeq + limit) {
                then.accept(new FeedPage(csv, afterSeq, limit));
                return;
            }
            // If no row follows, the page lacks none, and is read as a full one.
            fetch(
                    lastSeq,
                    1,
                    failed,
                    next -> then.accept(
                            new FeedPage(csv, afterSeq, FeedPage.isEmpty(next) ? (int) (lastSeq - afterSeq) : limit)));
        });
    }

    private void fetch(long afterSeq, int limit, Consumer<String> failed, Consumer<byte[]> then) {
        Request request = Request.get(
                "/v1/settlements?after=" + afterSeq + "&limit=" + limit, Headers.of("authorization", "Bearer " + key));
        endpoint.send(request, TIMEOUT_MS, response -> {
            if (response.status() == 200) {
                then.accept(response.body());
            } else {
                failed.accept(response.status() == 0 ? "no answer" : "status " + response.status());
            }
        });
    }

    @Override
    public String toString() {
        return "HttpSettlements[" + endpoint + ", and a key]";
    }
}
