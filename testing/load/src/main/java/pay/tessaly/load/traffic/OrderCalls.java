package pay.tessaly.load.traffic;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.OrderHistory;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.ShownOrder;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/**
 * The calls about one marketplace order. Goods that have left must be paid for, so each call is repeated, also after a
 * refusal, until its answer shows what it waits for. One that is overdue by then breaks a promise.
 */
record OrderCalls(Stage stage, Client client, OrderHistory history) {
    private static final ObjectReader ORDER =
            Json.MAPPER.readerFor(ShownOrder.class).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final long PAUSE_MS = 500;

    /**
     * @param path after the order's own
     * @param ifNotChargeable null unless the call may be refused for its amount
     */
    record Call(
            String method,
            String path,
            Map<String, ?> body,
            LongConsumer maySave,
            @Nullable Runnable ifNotChargeable) {
        Call(String method, String path, Map<String, ?> body, LongConsumer maySave) {
            this(method, path, body, maySave, null);
        }

        Call(String method, String path) {
            this(method, path, Map.of(), _ -> {});
        }
    }

    /** For a call that answers with the order. */
    void awaitOrder(Call call, Predicate<ShownOrder> isDone, Consumer<ShownOrder> then) {
        new Repeat(call, stage.nowUs(), (body, known) -> {
                    ShownOrder shown = ORDER.readValue(body);
                    if (!metadata().equals(shown.metadata())) {
                        history.broken(Promise.PROTOCOL, "shows the metadata " + shown.metadata());
                    }
                    history.see(shown, known, stage.nowUs());
                    return isDone.test(shown) ? () -> then.accept(shown) : null;
                })
                .send();
    }

    /**
     * For a call that answers with a refund or with funds. It goes on with the status, once that isn't pending.
     *
     * @param fromUs when the time to get there starts
     */
    void awaitStatus(Call call, long fromUs, Consumer<String> then) {
        new Repeat(call, fromUs, (body, _) -> {
                    JsonNode answer = Json.MAPPER.readTree(body);
                    String status = answer.path("status").asString("");
                    String reason = answer.path("reason").asString("");
                    return status.equals("pending") ? null : () -> then.accept((status + ' ' + reason).strip());
                })
                .send();
    }

    Map<String, String> metadata() {
        return Map.of("order", history.order().id());
    }

    private interface Reader {
        /** Gives the next step, or null if the call must be repeated. */
        @Nullable
        Runnable read(byte[] body, @Nullable ShownOrder known);
    }

    private final class Repeat {
        private final Call call;
        private final long dueUs;
        private final Reader reader;
        private final String target;
        private final byte[] body;

        Repeat(Call call, long fromUs, Reader reader) {
            this.call = call;
            this.reader = reader;
            dueUs = stage.workload().pass().dueUs(fromUs);
            target = history.order().path() + call.path;
            body = call.body.isEmpty()
                    ? new byte[0]
                    : Json.MAPPER.writeValueAsString(call.body).getBytes(StandardCharsets.UTF_8);
        }

        void send() {
            long sentUs = stage.nowUs();
            ShownOrder known = history.shown();
            client.send(call.method, target, body, response -> answered(response, sentUs, known));
        }

        private void answered(Response response, long sentUs, @Nullable ShownOrder known) {
            boolean refused = Connections.isRefused(response);
            if (!refused) {
                call.maySave.accept(sentUs);
            }
            if (Connections.isSaved(response)) {
                Runnable next;
                try {
                    next = reader.read(response.body(), known);
                } catch (JacksonException _) {
                    fail(Promise.PROTOCOL, response);
                    return;
                }
                if (next != null) {
                    next.run();
                    return;
                }
            } else if (response.status() == 404 && known == null && call.method.equals("GET")) {
                // Nobody said that it was saved, and its submit has been reported as overdue.
                return;
            } else if (call.ifNotChargeable != null && response.bodyText().contains("\"not_chargeable\"")) {
                call.ifNotChargeable.run();
                return;
            } else if (!refused && Connections.isDefinite(response)) {
                fail(response.status() == 404 ? Promise.DURABLE : Promise.PROTOCOL, response);
                return;
            }
            if (sentUs > dueUs) {
                client.countGivenUp();
                fail(Promise.IN_TIME, response);
            } else {
                client.later(Connections.isSaved(response) ? PAUSE_MS : 2 * PAUSE_MS, this::send);
            }
        }

        private void fail(Promise promise, Response response) {
            history.broken(promise, "got, to " + call.method + ' ' + call.path + ", " + Client.quote(response));
        }
    }
}
