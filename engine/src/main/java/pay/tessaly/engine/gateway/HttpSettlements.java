package pay.tessaly.engine.gateway;

import java.util.Iterator;
import java.util.function.Consumer;
import pay.tessaly.base.MalformedException;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import tools.jackson.core.JacksonException;

/** The settlement feed of the gateway protocol that the simulator speaks. */
public record HttpSettlements(HttpGateway.Endpoint endpoint, String key) implements Settlements {
    private static final long TIMEOUT_MS = 30_000;
    private static final long OPERATION_TIMEOUT_MS = 4000;

    @Override
    public void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        fetch(afterSeq, limit, failed, csv -> cut(new FeedPage(csv, afterSeq, limit), then, failed));
    }

    private void cut(FeedPage page, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        long unsure = page.cut();
        if (unsure == 0) {
            then.accept(page);
            return;
        }
        Consumer<String> interrupted = why -> {
            if (page.interrupt(why)) {
                then.accept(page);
            } else {
                failed.accept(why);
            }
        };
        fetch(unsure - 1, 1, interrupted, alone -> {
            if (page.cutAs(alone)) {
                fetch(unsure, 1, interrupted, next -> {
                    page.requireNext(next);
                    then.accept(page);
                });
            } else {
                cut(page, then, failed);
            }
        });
    }

    private void fetch(long afterSeq, int limit, Consumer<String> failed, Consumer<byte[]> then) {
        endpoint.send(get("/v1/settlements?after=" + afterSeq + "&limit=" + limit), TIMEOUT_MS, response -> {
            if (response.status() == 200) {
                then.accept(response.body());
            } else {
                failed.accept(response.status() == 0 ? "no answer" : "status " + response.status());
            }
        });
    }

    @Override
    public void readReference(String operation, Consumer<String> then, Runnable failed) {
        endpoint.send(get(HttpGateway.pathOf(operation)), OPERATION_TIMEOUT_MS, response -> {
            switch (response.status()) {
                case 200, 202 -> then.accept(referenceIn(response.body(), operation));
                case 400, 404, 422 -> then.accept("");
                default -> failed.run();
            }
        });
    }

    private static String referenceIn(byte[] body, String operation) {
        try {
            GatewayOperation found = HttpAnswers.operation(body);
            return found.id().equals(operation) ? found.reference() : "";
        } catch (JacksonException | MalformedException _) {
            return "";
        }
    }

    private Request get(String target) {
        return Request.get(target, Headers.of("authorization", "Bearer " + key));
    }

    @Override
    public String toString() {
        return "HttpSettlements[" + endpoint + ", and a key]";
    }
}
