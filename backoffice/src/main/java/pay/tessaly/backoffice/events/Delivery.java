package pay.tessaly.backoffice.events;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.BackgroundPace;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;

/**
 * Sends one shard's events to one webhook. Nothing queues up, since the events stay in the history. One that fails has
 * its first few retries on a timer of its own, and then goes to the {@link Backlog}, which is gone through again and again.
 * New events, timed retries and the backlog take turns, so none of them holds the others up.
 */
public final class Delivery {
    private static final int PAGE_EVENTS = 32;
    private static final int GONE = 410;
    static final long TIMEOUT_MS = 15_000;
    private static final int MAX_TIMED = 256;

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

    private enum Lane {
        NEW,
        TIMED,
        BACKLOG
    }

    /** @param pauses how many it has had on its own timer */
    private record Attempt(long position, Event.View event, Lane lane, int pauses) {
        boolean isRetry() {
            return lane != Lane.NEW;
        }
    }

    private final Webhook webhook;
    private final @Nullable WebhookSecret secret;
    private final ShardHistory history;
    private final Loop loop;
    private final Leader leader;
    private final Receiver receiver;
    private final Function<Event, Event.View> views;
    private final DeliveryWindow window;
    private final Backlog backlog;
    private final DeliveryLag lag;
    private final Reactor reactor;
    private final BackgroundPace pace;
    private final Queue<Attempt> unsentNew = new ArrayDeque<>();
    private final Queue<Attempt> unsentTimed =
            new PriorityQueue<>(Comparator.comparingInt(Attempt::pauses).thenComparingLong(Attempt::position));
    private final Queue<Attempt> unsentBacklog = new ArrayDeque<>();
    /** The one whose turn is next comes first. */
    private final List<Queue<Attempt>> turns = new ArrayList<>(List.of(unsentNew, unsentTimed, unsentBacklog));

    /** The positions of the events that are unsent, in flight or on a timer. */
    private final Set<Long> open = new TreeSet<>();

    private long next;

    /** The events before this position can be sent. A restore could give later ones' ids to other events. */
    private long archivedEnd;

    private boolean awaitsArchive;
    /** Where the present pass through the backlog has got to. */
    private long retryFrom;

    private int timed;
    private int restsInARow;
    private long retryDueMs = Long.MIN_VALUE;
    private String problem = "";
    private boolean due;
    private boolean suspending;
    private boolean ended;

    Delivery(Webhook webhook, DeliveryPosition position, EventsDuty duty, Leader leader) {
        this.webhook = webhook;
        this.leader = leader;
        history = duty.history;
        loop = duty.reactor.loop();
        String opened = duty.seal.open(webhook.sealedSecret());
        secret = opened == null ? null : new WebhookSecret(opened);
        receiver = duty.receivers.open(duty.reactor.index(), webhook.url().resolve("/"));
        views = duty.views;
        reactor = duty.reactor;
        lag = new DeliveryLag(history, event -> duty.views.apply(event).atMs());
        window = new DeliveryWindow(
                loop, () -> duty.reactor.view().newest().shards().size());
        pace = new BackgroundPace(loop, leader);
        next = position.next();
        backlog = position.backlog().copy();
    }

    void proceed() {
        if (ended
                || suspending
                || !WebhookSuspension.maySend(webhook, reactor.view().newest())
                || !window.hasRoom()
                || !pace.takeStep()) {
            return;
        }
        if (secret == null) {
            problem = "its secret was saved under another TPAY_CLUSTER_SECRET; add the webhook again";
            return;
        }
        boolean more = unsentNew.isEmpty() && onceFetched(this::takeNew);
        more |= unsentBacklog.isEmpty() && onceFetched(this::takeRetries);
        for (int turn = 0; turn < turns.size(); ) {
            Queue<Attempt> unsent = turns.get(turn);
            if (unsent.isEmpty() || !window.hasRoom(unsent.element().isRetry())) {
                turn++;
            } else {
                turns.add(turns.remove(turn));
                send(unsent.remove(), secret);
            }
        }
        if (more) {
            proceedSoon();
        }
    }

    /** Evicted events are taken at a later tick. */
    private static boolean onceFetched(BooleanSupplier taking) {
        try {
            return taking.getAsBoolean();
        } catch (Evicted _) {
            return false;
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

    /** Returns whether the history has more. */
    private boolean takeNew() {
        noteEnd();
        // Only a restore puts the history back to before a position. At least once allows starting over.
        if (next < archivedEnd || next > history.end()) {
            next = Math.max(0, take(new Backlog.Span(next, archivedEnd), Lane.NEW));
        }
        return next < archivedEnd;
    }

    private void noteEnd() {
        if (leader.gate().isLossUnseen()) {
            return;
        }
        long end = history.end();
        if (leader.gate().hasPassed(leader.gate().applied())) {
            archivedEnd = end;
        } else if (!awaitsArchive && archivedEnd < end) {
            awaitsArchive = true;
            leader.gate().whenArchived(() -> {
                awaitsArchive = false;
                archivedEnd = Math.max(archivedEnd, end);
                proceedSoon();
            });
        }
    }

    /** Returns whether the pass goes on. */
    private boolean takeRetries() {
        if (backlog.isEmpty() || loop.nowMs() < retryDueMs) {
            return false;
        }
        Backlog.Span span = backlog.takeFrom(retryFrom);
        if (span == null) {
            retryFrom = 0;
            retryDueMs = loop.nowMs() + Pauses.afterMs(restsInARow++);
            return false;
        }
        long reached = span.from();
        try {
            reached = take(span, Lane.BACKLOG);
        } finally {
            if (reached >= 0 && reached < Math.min(span.until(), history.end())) {
                backlog.add(new Backlog.Span(reached, span.until()));
            }
        }
        retryFrom = Math.max(span.from() + 1, reached);
        return true;
    }

    /** Queues a page of the span's events. Returns where it stopped, or -1 if no record starts the span. */
    private long take(Backlog.Span span, Lane lane) {
        ArrayDeque<Long> positions = new ArrayDeque<>();
        EventPage page = EventPage.scan(history, span, PAGE_EVENTS, positions::add);
        if (page == null) {
            return -1;
        }
        for (Event event : page.events()) {
            Attempt attempt = new Attempt(positions.remove(), views.apply(event), lane, 0);
            if (webhook.types().contains(attempt.event.type())
                    && !event.setsUp(webhook)
                    && open.add(attempt.position)) {
                (lane == Lane.NEW ? unsentNew : unsentBacklog).add(attempt);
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
        long number = window.enter(attempt.isRetry());
        receiver.send(new Request("POST", target, headers, body), TIMEOUT_MS, response -> {
            window.leave(number, response, attempt.isRetry());
            onAnswer(attempt, response.status());
        });
    }

    private void onAnswer(Attempt attempt, int status) {
        timed -= attempt.lane == Lane.TIMED ? 1 : 0;
        if (status / 100 != 2) {
            retryLater(attempt);
            problem = (status == 0 ? "no answer" : "status " + status) + " for " + attempt.event.id();
        } else {
            open.remove(attempt.position);
            if (attempt.isRetry()) {
                restsInARow = attempt.lane == Lane.BACKLOG ? 0 : restsInARow;
                problem = backlog.isEmpty() && timed == 0 ? "" : problem;
            }
        }
        if (status == GONE) {
            suspend();
        }
        proceedSoon();
    }

    private void retryLater(Attempt failed) {
        long pauseMs = Pauses.afterMs(failed.pauses);
        if (failed.lane != Lane.BACKLOG && pauseMs < Pauses.MAX_MS && timed < MAX_TIMED) {
            timed++;
            leader.later(pauseMs, () -> {
                unsentTimed.add(new Attempt(failed.position, failed.event, Lane.TIMED, failed.pauses + 1));
                proceedSoon();
            });
            return;
        }
        if (failed.lane == Lane.BACKLOG) {
            // It rests the pass a little, so that a long backlog of refused events is no flood.
            retryDueMs = Math.max(retryDueMs, loop.nowMs() + Pauses.FIRST_MS / 10);
        } else if (backlog.isEmpty() && unsentBacklog.isEmpty()) {
            retryDueMs = loop.nowMs() + pauseMs;
            restsInARow = failed.pauses;
        }
        open.remove(failed.position);
        backlog.add(failed.position);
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
                        _ -> leader.later(Pauses.FIRST_MS, () -> suspending = false));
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
        var _ = Evicted.interrupts(() -> lag.note(loop.wallMs(), position().acknowledged()));
    }

    long lagMs() {
        return lag.lagMs(loop.wallMs());
    }

    Status status() {
        return new Status(webhook.name(), history.end() - position().acknowledged(), problem);
    }

    void end() {
        ended = true;
        receiver.close();
    }
}
