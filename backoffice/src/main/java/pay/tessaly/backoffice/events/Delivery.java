package pay.tessaly.backoffice.events;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.extension.StateMachineExtension;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * Sends one shard's events to one webhook. Nothing queues up, since the events stay in the archive. One that fails goes
 * to the {@link Backlog}, which is gone through again and again beside the new events, and so holds none of them up.
 */
public final class Delivery {
    private static final int PAGE_EVENTS = 32;
    private static final int GONE = 410;
    private static final long TIMEOUT_MS = 15_000;
    private static final long FIRST_REST_MS = 1000;
    private static final long MAX_REST_MS = 30_000;
    private static final Pattern SECONDS = Pattern.compile("[0-9]{1,6}");

    /** @param problem why the last attempt failed, or empty */
    public record Status(String webhook, long behindBytes, String problem) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.text(webhook).number(behindBytes).text(problem);
        }

        public static Status read(Decoder in) {
            return new Status(in.text(), in.number(), in.text());
        }
    }

    private record Attempt(long position, Event.View event, boolean isRetry) {}

    private final Webhook webhook;
    private final @Nullable WebhookSecret secret;
    private final Archive archive;
    private final Loop loop;
    private final Leader leader;
    private final Receiver receiver;
    private final Function<Event, Event.View> views;
    private final DeliveryWindow window;
    private final Backlog backlog;
    private final DeliveryLag lag;
    private final Reactor reactor;
    private final ArrayDeque<Attempt> unsent = new ArrayDeque<>();
    /** The positions of the events that are unsent or in flight. */
    private final Set<Long> open = new TreeSet<>();

    private long next;
    /** Where the present pass through the backlog has got to. */
    private long retryFrom;

    private int restsInARow;
    private long retryDueMs = Long.MIN_VALUE;
    private String problem = "";
    private boolean due;
    private boolean suspending;
    private boolean ended;

    Delivery(Webhook webhook, DeliveryPosition position, EventsExtension extension, Leader leader) {
        this.webhook = webhook;
        this.leader = leader;
        archive = extension.archive;
        loop = extension.reactor.loop();
        String opened = extension.seal.open(webhook.sealedSecret());
        secret = opened == null ? null : new WebhookSecret(opened);
        receiver = extension.receivers.open(
                extension.reactor.index(), webhook.url().resolve("/"));
        views = extension.views;
        reactor = extension.reactor;
        lag = new DeliveryLag(archive, event -> extension.views.apply(event).atMs());
        window = new DeliveryWindow(
                loop, () -> extension.reactor.view().newest().shards().size());
        next = position.next();
        backlog = position.backlog().copy();
    }

    void proceed() {
        if (ended
                || suspending
                || !WebhookSuspension.maySend(webhook, reactor.view().newest())
                || !window.hasRoom()
                || leader.backlogMs() > StateMachineExtension.YIELD_AT_BACKLOG_MS) {
            return;
        }
        if (secret == null) {
            problem = "its secret was saved under another TPAY_CLUSTER_SECRET; add the webhook again";
            return;
        }
        boolean more = false;
        if (unsent.isEmpty()) {
            more = takeNew();
            more = takeRetries() || more;
        }
        while (window.hasRoom() && !unsent.isEmpty()) {
            send(unsent.remove(), secret);
        }
        if (more) {
            proceedSoon();
        }
    }

    private void proceedSoon() {
        if (!due) {
            due = true;
            leader.later(1, () -> {
                due = false;
                proceed();
            });
        }
    }

    /** Returns whether the archive has more. */
    private boolean takeNew() {
        // Only a restore puts the archive back to before a position. At least once allows starting over.
        next = next == archive.end() ? next : Math.max(0, take(new Backlog.Span(next, Long.MAX_VALUE), false));
        return next < archive.end();
    }

    /** Returns whether the pass goes on. */
    private boolean takeRetries() {
        if (backlog.isEmpty() || loop.nowMs() < retryDueMs) {
            return false;
        }
        Backlog.Span span = backlog.takeFrom(retryFrom);
        if (span == null) {
            retryFrom = 0;
            retryDueMs = loop.nowMs() + Math.min(MAX_REST_MS, FIRST_REST_MS << Math.min(restsInARow++, Byte.SIZE));
            return false;
        }
        long reached = take(span, true);
        if (reached >= 0 && reached < Math.min(span.until(), archive.end())) {
            backlog.add(new Backlog.Span(reached, span.until()));
        }
        retryFrom = Math.max(span.from() + 1, reached);
        return true;
    }

    /** Queues a page of the span's events. Returns where it stopped, or -1 if no record starts the span. */
    private long take(Backlog.Span span, boolean isRetry) {
        ArrayDeque<Long> positions = new ArrayDeque<>();
        EventPage page = EventPage.scan(archive, span, PAGE_EVENTS, positions::add);
        if (page == null) {
            return -1;
        }
        for (Event event : page.events()) {
            Attempt attempt = new Attempt(positions.remove(), views.apply(event), isRetry);
            if (webhook.types().contains(attempt.event.type()) && open.add(attempt.position)) {
                unsent.add(attempt);
            }
        }
        return page.next();
    }

    private void send(Attempt attempt, WebhookSecret signer) {
        Event.View event = attempt.event;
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
        long number = window.enter();
        receiver.send(new Request("POST", target, headers, body), TIMEOUT_MS, response -> {
            window.leave(number, response.status(), retryAfterMs(response));
            onAnswer(attempt, response.status());
        });
    }

    private static long retryAfterMs(Response response) {
        String seconds = response.status() == 429 || response.status() == 503
                ? response.headers().get("retry-after")
                : null;
        return seconds != null && SECONDS.matcher(seconds).matches() ? Long.parseLong(seconds) * 1000 : 0;
    }

    private void onAnswer(Attempt attempt, int status) {
        open.remove(attempt.position);
        if (status / 100 != 2) {
            // A retry that fails rests the pass a little, so that a long backlog of refused events is no flood.
            long restMs = attempt.isRetry ? FIRST_REST_MS / 10 : backlog.isEmpty() ? FIRST_REST_MS : 0;
            retryDueMs = restMs == 0 ? retryDueMs : Math.max(retryDueMs, loop.nowMs() + restMs);
            backlog.add(attempt.position);
            problem = (status == 0 ? "no answer" : "status " + status) + " for " + attempt.event.id();
        } else if (attempt.isRetry) {
            restsInARow = 0;
            problem = backlog.isEmpty() ? "" : problem;
        }
        if (status == GONE) {
            suspend();
        }
        proceedSoon();
    }

    /** If the directory can't be written, deliveries go on, and the next 410 tries again. */
    private void suspend() {
        if (ended
                || suspending
                || WebhookSuspension.isSuspended(webhook, reactor.view().newest())) {
            return;
        }
        suspending = true;
        reactor.router()
                .write(
                        Shard.DIRECTORY_ID,
                        WebhookSuspension.ofGone(webhook, loop.random().nextLong()),
                        _ -> leader.later(FIRST_REST_MS, () -> suspending = false));
    }

    Webhook webhook() {
        return webhook;
    }

    /** What a new leader must go on from. */
    DeliveryPosition position() {
        Backlog owed = backlog.copy();
        open.forEach(owed::add);
        return new DeliveryPosition(next, owed);
    }

    /** Called about once a second. */
    void sampleLag() {
        lag.note(loop.wallMs(), position().acknowledged());
    }

    long lagMs() {
        return lag.lagMs(loop.wallMs());
    }

    Status status() {
        return new Status(webhook.name(), archive.end() - position().acknowledged(), problem);
    }

    void end() {
        ended = true;
        receiver.close();
    }
}
