package pay.tessaly.server.events;

import java.net.URI;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.server.annex.Annex;
import pay.tessaly.server.gateway.WebhookSecret;
import pay.tessaly.server.json.Json;

/**
 * Sends one shard's events to one webhook, a batch at a time. Nothing queues up: the events stay in the archive, and a
 * receiver that is down costs one request now and then.
 */
final class Delivery {
    private static final int BATCH_EVENTS = 32;
    private static final long TIMEOUT_MS = 15_000;
    private static final long FIRST_PAUSE_MS = 1000;
    private static final long MAX_PAUSE_MS = 60_000;

    /** @param problem why the last attempt failed, or empty */
    record Status(String webhook, long behindBytes, String problem) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.text(webhook).number(behindBytes).text(problem);
        }

        static Status read(Decoder in) {
            return new Status(in.text(), in.number(), in.text());
        }
    }

    private final Webhook webhook;
    private final @Nullable WebhookSecret secret;
    private final Archive archive;
    private final Loop loop;
    private final Leader leader;
    private final Receiver receiver;
    private final ArrayDeque<Event.View> unsent = new ArrayDeque<>();
    private long deliveredUpTo;
    private long batchEnd;
    private int inFlight;
    private int failures;
    private long dueMs = Long.MIN_VALUE;
    private String problem = "";
    private boolean ended;

    Delivery(Webhook webhook, long position, EventAnnex annex, Leader leader) {
        this.webhook = webhook;
        this.leader = leader;
        archive = annex.archive();
        loop = annex.lane().loop();
        String opened = annex.seal().open(webhook.sealedSecret());
        secret = opened == null ? null : new WebhookSecret(opened);
        receiver = annex.receivers().open(annex.lane().index(), webhook.url().resolve("/"));
        deliveredUpTo = position;
        batchEnd = position;
    }

    void proceed() {
        if (ended || inFlight > 0 || loop.nowMs() < dueMs || leader.backlogMs() > Annex.YIELD_AT_BACKLOG_MS) {
            return;
        }
        if (secret == null) {
            problem = "its secret was saved under another TPAY_CLUSTER_SECRET; add the webhook again";
            return;
        }
        if (unsent.isEmpty()) {
            takeBatch();
        }
        // While it fails, one event at a time finds out whether the receiver is back.
        for (int left = failures > 0 ? 1 : BATCH_EVENTS; left > 0 && !unsent.isEmpty(); left--) {
            send(unsent.remove(), secret);
        }
    }

    private void takeBatch() {
        deliveredUpTo = batchEnd;
        EventPage page = EventPage.scan(archive, batchEnd, BATCH_EVENTS);
        if (page == null) {
            // A restore has put the archive back to before the webhook was added. At least once allows starting over.
            batchEnd = 0;
            return;
        }
        batchEnd = page.next();
        page.events().stream()
                .map(Event::viewForWebhook)
                .filter(event -> webhook.types().contains(event.type()))
                .forEach(unsent::add);
        if (unsent.isEmpty()) {
            deliveredUpTo = batchEnd;
            if (page.more()) {
                dueMs = Long.MAX_VALUE;
                leader.later(1, () -> {
                    dueMs = Long.MIN_VALUE;
                    proceed();
                });
            }
        }
    }

    private void send(Event.View event, WebhookSecret signer) {
        byte[] body = Json.object(event::write);
        String id = event.id();
        String timestamp = Long.toString(loop.wallMs() / 1000);
        Headers headers = Headers.of(
                "content-type",
                "application/json",
                "webhook-id",
                id,
                "webhook-timestamp",
                timestamp,
                "webhook-signature",
                signer.sign(id, timestamp, body));
        URI url = webhook.url();
        String target = (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
                + (url.getRawQuery() == null ? "" : '?' + url.getRawQuery());
        inFlight++;
        receiver.send(
                new Request("POST", target, headers, body), TIMEOUT_MS, response -> onAnswer(event, response.status()));
    }

    private void onAnswer(Event.View event, int status) {
        inFlight--;
        if (status / 100 == 2) {
            failures = 0;
            problem = unsent.isEmpty() ? "" : problem;
        } else {
            unsent.add(event);
            problem = (status == 0 ? "no answer" : "status " + status) + " for " + event.id();
            if (loop.nowMs() >= dueMs) {
                long pauseMs = Math.min(MAX_PAUSE_MS, FIRST_PAUSE_MS << Math.min(failures++, Byte.SIZE));
                dueMs = loop.nowMs() + loop.random().nextLong(pauseMs / 2, pauseMs);
            }
        }
        if (inFlight == 0) {
            leader.later(0, this::proceed);
        }
    }

    Webhook webhook() {
        return webhook;
    }

    long deliveredUpTo() {
        return deliveredUpTo;
    }

    Status status() {
        return new Status(webhook.name(), archive.end() - deliveredUpTo, problem);
    }

    void end() {
        ended = true;
        receiver.close();
    }
}
