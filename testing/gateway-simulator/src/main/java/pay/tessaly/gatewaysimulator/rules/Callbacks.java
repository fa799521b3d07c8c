package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Posts one thread's callbacks, signed as the Standard Webhooks specification says. */
final class Callbacks {
    private static final long TIMEOUT_MS = 5000;
    private static final long DUPLICATE_WITHIN_US = 10_000_000;
    private static final long RETRY_AFTER_US = 180_000_000;
    private static final int ATTEMPTS_MAX = 3;
    /** Failed callbacks beyond this are lost, as the protocol allows. */
    private static final int WAITING_RETRIES_MAX = 100_000;

    private final Worker worker;
    private final Book book;
    private final Mac mac;
    private int waitingRetries;

    private record Event(String id, Operation operation, String reference, OperationStatus shown) {}

    Callbacks(Worker worker, SecretKeySpec secret) {
        this.worker = worker;
        this.book = worker.gateway().book;
        try {
            mac = Mac.getInstance(secret.getAlgorithm());
            mac.init(secret);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JDK can't sign callbacks", e);
        }
    }

    /** Tells a node of a decided operation. */
    void announce(Operation operation, String reference, boolean wasPending) {
        Weather weather = worker.weather();
        Dice dice = worker.dice();
        if (dice.chance(weather.loseCallback())) {
            book.noteFault(reference);
            return;
        }
        OperationStatus outcome = operation.decline().outcome();
        var event = new Event(newId(), operation, reference, outcome);
        send(event, 1);
        if (dice.chance(weather.duplicateCallback())) {
            OperationStatus shown = wasPending && dice.chance(0.5) ? OperationStatus.PENDING : outcome;
            Event again =
                    shown == outcome && dice.chance(0.5) ? event : new Event(newId(), operation, reference, shown);
            worker.surroundings().schedule(dice.below(DUPLICATE_WITHIN_US), () -> send(again, 1));
        }
    }

    private void send(Event event, int attempt) {
        worker.whenAudible(event::reference, () -> {
            List<URI> nodes = worker.gateway().conditions().callbacks();
            if (!nodes.isEmpty()) {
                worker.gateway().counters.callbacks.increment();
                URI node = nodes.get((int) worker.dice().below(nodes.size()));
                worker.surroundings().post(node, signed(event), TIMEOUT_MS, answer -> retry(event, attempt, answer));
            }
        });
    }

    private void retry(Event event, int attempt, Response answer) {
        if (answer.status() / 100 != 2 && attempt < ATTEMPTS_MAX && waitingRetries < WAITING_RETRIES_MAX) {
            waitingRetries++;
            worker.surroundings().schedule(RETRY_AFTER_US, () -> {
                waitingRetries--;
                send(event, attempt + 1);
            });
        }
    }

    private Request signed(Event event) {
        Provider played = worker.gateway().provider;
        if (played != null) {
            return played.event(new Backend(worker, this), event.id, event.operation.handle());
        }
        byte[] body = new OperationJson(book).event(event.operation, event.shown);
        String timestamp = Long.toString(worker.nowUs() / 1_000_000);
        mac.update((event.id + "." + timestamp + ".").getBytes(UTF_8));
        String signature = "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
        var headers = Headers.of(
                "content-type",
                "application/json",
                "webhook-id",
                event.id,
                "webhook-timestamp",
                timestamp,
                "webhook-signature",
                signature);
        return new Request("POST", "/v1/gateway/events", headers, body);
    }

    private String newId() {
        return "msg_" + Long.toHexString(worker.dice().below(Long.MAX_VALUE) ^ book.ids.salt());
    }
}
