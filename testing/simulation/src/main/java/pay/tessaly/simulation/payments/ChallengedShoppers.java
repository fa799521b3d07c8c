package pay.tessaly.simulation.payments;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Shoppers who pass 3-D Secure, fail it, leave, or come back too late, with shops that may never say that they are back. */
public final class ChallengedShoppers implements Scenario {
    private static final List<String> STATUSES =
            List.of("pending", "requires_action", "authorized", "completed", "compensating", "compensated");

    /** More than the nodes' clocks are wrong by. */
    private static final long SKEW_MS = 100;

    private static final class Visit {
        final String id;
        final boolean manual;
        final List<Reply> sightings = new ArrayList<>();
        boolean canceled;
        boolean failed;

        /** Whether its pass has an event. */
        boolean authenticated;

        long expiresMs = Long.MAX_VALUE;
        long passedMs = Long.MAX_VALUE;

        /** The challenge's path, once it has been shown. */
        @Nullable
        String page;

        @Nullable
        Reply ending;

        Visit(String id, boolean manual) {
            this.id = id;
            this.manual = manual;
        }
    }

    private final World world;
    private final Timeline time;
    private final List<Visit> visits = new ArrayList<>();
    private final List<Visit> challenged = new ArrayList<>();

    public ChallengedShoppers(World world) {
        this.world = world;
        time = world.time();
        time.repeat(250, world::isFaulty, this::checkOut);
        time.repeat(1000, world::isFaulty, this::expectNoneStuck);
    }

    private void checkOut() {
        Visit visit = new Visit("c" + visits.size(), time.chance(0.3));
        visits.add(visit);
        boolean patient = time.chance(0.4);
        String order = """
            {"shopper": "u", "currency": "USD", "payment_method": "%s", "capture": "%s", "timeout_s": %s,
             "three_d_secure": {"return_url": "https://shop.example/back", "timeout_s": %s},
             "legs": [{"seller": "a", "amount": 700}, {"seller": "b", "amount": 300}]}""".formatted(
                        time.chance(0.9) ? "tok_3ds" : "tok_ok",
                        visit.manual ? "manual" : "automatic",
                        time.any(List.of(5, 900)),
                        patient ? 600 : time.between(1, 6));
        call(visit, "PUT", time.chance(0.5) ? "?wait=5" : "", order, _ -> {
            follow(visit);
            if (time.chance(0.15)) {
                time.afterMs(time.random().nextLong(3000), () -> cancel(visit));
            }
            if (visit.manual && time.chance(0.3)) {
                call(visit, "POST", "/capture", "", _ -> {});
            }
        });
    }

    private void cancel(Visit visit) {
        visit.canceled = true;
        call(visit, "POST", "/cancel", "", _ -> {});
    }

    private void follow(Visit visit) {
        call(visit, "GET", visit.page == null ? "?wait=2&until=action" : "?wait=2&until=authorized", "", reply -> {
            Violation.unless(reply.isSuccess(), "a saved checkout can't be read: %s", reply);
            if (Resource.isFinal(reply)) {
                visit.ending = reply;
            } else if (reply.body().has("hold_expires_at")
                    && reply.text("status").equals("authorized")) {
                call(visit, "POST", "/capture", "", _ -> follow(visit));
            } else {
                time.afterMs(200, () -> follow(visit));
            }
        });
    }

    private void call(Visit visit, String method, String suffix, String body, Consumer<Reply> then) {
        world.client().insist(method, "/v1/checkouts/" + visit.id + suffix, body, reply -> {
            if (reply.isSuccess()) {
                saw(visit, reply);
            }
            then.accept(reply);
        });
    }

    private void saw(Visit visit, Reply reply) {
        for (Reply earlier : visit.sightings) {
            Violation.unless(
                    reply.sentUs() <= earlier.receivedUs()
                            || (reply.number("version") >= earlier.number("version")
                                    && STATUSES.indexOf(reply.text("status"))
                                            >= STATUSES.indexOf(earlier.text("status"))),
                    "a status went back: %s, after %s",
                    reply,
                    earlier);
        }
        visit.sightings.add(reply);
        JsonNode action = reply.body().path("action");
        Violation.unless(
                action.isObject() == reply.text("status").equals("requires_action"), "its action is wrong: %s", reply);
        if (action.isObject() && visit.page == null) {
            visit.page = URI.create(action.path("url").asString()).getPath();
            visit.expiresMs =
                    Instant.parse(action.path("expires_at").asString()).toEpochMilli();
            challenged.add(visit);
            time.afterMs(world.isFaulty() ? time.random().nextLong(8000) : 0, () -> act(visit));
        }
    }

    /** Only one with little time may walk away, since the run must end. */
    private void act(Visit visit) {
        if (visit.expiresMs < wallMs() + 10_000 && time.chance(0.2)) {
            return;
        }
        if (time.chance(0.15)) {
            visit.failed = press(visit, "/fail");
        } else {
            pass(visit);
        }
        if (!world.isFaulty() || time.chance(0.6)) {
            call(visit, "POST", "/resume", "", _ -> {});
        }
    }

    private void pass(Visit visit) {
        if (press(visit, "/pass")) {
            visit.passedMs = wallMs();
        }
    }

    private boolean press(Visit visit, String button) {
        return world.gateway().control("POST", visit.page + button, "").status() == 303;
    }

    private long wallMs() {
        return Timeline.EPOCH_MS + time.nowMs();
    }

    private void expectNoneStuck() {
        world.client()
                .call(
                        "GET",
                        "/v1/stuck-checkouts?for_s=0",
                        "",
                        reply -> Violation.unless(
                                !reply.body().findValuesAsString("status").contains("requires_action"),
                                "a waiting shopper counts as stuck: %s",
                                reply));
    }

    @Override
    public String unfinished() {
        return visits.stream()
                .filter(visit -> visit.ending == null)
                .map(visit -> visit.id + " isn't final")
                .findFirst()
                .orElse("");
    }

    /** Whoever still can, passes now. */
    @Override
    public void inspect() {
        challenged.forEach(this::pass);
        time.passUntil(world::isReady, 60_000);
        List<String> events = new ArrayList<>();
        JsonNode page = null;
        while (page == null || page.path("more").asBoolean()) {
            page = world.client()
                    .get("/v1/events"
                            + (page == null ? "" : "?after=" + page.path("next").asString()));
            page.path("events")
                    .forEach(event -> events.add(event.path("type").asString()
                            + ' '
                            + event.at("/data/id").asString("")));
        }
        for (Visit visit : challenged) {
            boolean wentOn = visit.sightings.stream()
                    .anyMatch(reply -> reply.text("status").matches("authorized|completed"));
            List<String> own = events.stream()
                    .filter(event -> event.matches("checkout\\.\\w+ " + visit.id))
                    .toList();
            visit.authenticated = own.contains("checkout.authenticated " + visit.id);
            Violation.unless(
                    String.join(",", own)
                            .matches(
                                    "checkout.requires_action \\w+,(checkout.authenticated \\w+,)%s(checkout.authorized \\w+,)?checkout.comp\\w+ \\w+"
                                            .formatted(wentOn ? "" : "?")),
                    "%s has the events %s",
                    visit.id,
                    own);
        }
    }

    @Override
    public void audit() {
        Map<String, List<OperationRecord>> done = world.gateway().operations().stream()
                .filter(each -> each.status() == OperationStatus.SUCCEEDED)
                .collect(Collectors.groupingBy(each -> String.valueOf(each.checkout())));
        for (Visit visit : visits) {
            if (visit.ending != null) {
                audit(visit, visit.ending, done.getOrDefault(visit.id, List.of()));
            }
        }
    }

    private void audit(Visit visit, Reply ending, List<OperationRecord> done) {
        String outcome = ending.text("status").equals("completed") ? "completed" : ending.text("reason");
        boolean late = visit.page != null && visit.passedMs > visit.expiresMs + SKEW_MS;
        long holds = count(done, OperationType.AUTHORIZATION);
        long captures = count(done, OperationType.CAPTURE);
        long refunds = count(done, OperationType.REFUND);
        boolean moneyIsRight = outcome.equals("completed")
                ? holds == 1 && captures == (world.gateway().hasOneCapture() ? 1 : 2) && refunds == 0
                : holds <= count(done, OperationType.VOID) && captures == refunds;
        Violation.unless(moneyIsRight && !(late && captures > 0), "the gateway has %s for %s", done, ending);
        boolean reasonIsRight = switch (outcome) {
            case "canceled" -> visit.canceled;
            case "authorization_declined" -> visit.failed || visit.page == null;
            case "timed_out" ->
                hasUsedUpItsTimeout(visit, ending)
                        || (ending.body().at("/three_d_secure/timeout_s").asInt() < 600
                                && visit.passedMs >= visit.expiresMs - SKEW_MS);
            default -> !late;
        };
        Violation.unless(reasonIsRight, "it ended wrongly: %s", ending);
        time.count(
                (visit.page == null
                                ? "unchallenged, "
                                : visit.passedMs == Long.MAX_VALUE
                                        ? "not passed, "
                                        : late ? "passed late, " : "passed, ")
                        + outcome,
                1);
    }

    /** Its {@code timeout_s} runs until its challenge, and again from a pass that has counted. */
    private boolean hasUsedUpItsTimeout(Visit visit, Reply ending) {
        long timeoutMs = 1000 * ending.number("timeout_s");
        long endedMs = Instant.parse(ending.text("finished_at")).toEpochMilli();
        if (visit.page == null) {
            return endedMs >= Instant.parse(ending.text("created_at")).toEpochMilli() + timeoutMs;
        }
        return visit.authenticated && endedMs - timeoutMs >= visit.passedMs - SKEW_MS;
    }

    private static long count(List<OperationRecord> operations, OperationType type) {
        return operations.stream().filter(each -> each.type() == type).count();
    }
}
