package pay.tessaly.simulation.payments;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Shoppers who are declined, and try other cards from two tabs at once, while the shop may cancel and the deadline may pass. Each pays
 * once at most, and no attempt leaves a hold behind.
 */
public final class OtherCards implements Scenario {
    private static final String WAITING = "requires_payment_method";
    private static final List<String> TOKENS =
            List.of("tok_decline", "tok_decline", "tok_3ds", "tok_error", "tok_timeout", "tok_a", "tok_b");

    /** More than the nodes' clocks are wrong by. */
    private static final long SKEW_MS = 100;

    /** Beside the refund, it leaves something of either leg. */
    private static final long DISPUTED = 90;

    private static final class Visit {
        final String id;
        final long retryUntilMs;

        /** By number, the body that was accepted. */
        final Map<Integer, String> accepted = new TreeMap<>();

        final Set<Integer> sent = new TreeSet<>();
        String order = "";
        long cardAmount;
        boolean canceled;

        @Nullable
        Reply ending;

        @Nullable
        Reply endingBeforeRestore;

        Visit(String id, long retryUntilMs) {
            this.id = id;
            this.retryUntilMs = retryUntilMs;
        }
    }

    private final World world;
    private final Timeline time;
    private final List<Visit> visits = new ArrayList<>();
    private final List<String> gateways = new ArrayList<>();
    private boolean mayLoseOrders;
    private boolean hasLostHistory;

    public OtherCards(World world) {
        this.world = world;
        time = world.time();
        world.client()
                .get("/v1/gateways")
                .path("gateways")
                .forEach(each -> gateways.add(each.path("name").asString()));
        time.repeat(300, world::isFaulty, this::checkOut);
    }

    /** A take-over may lose an order or an attempt that nobody was told of, whose hold then lapses. */
    public OtherCards losingOrders() {
        mayLoseOrders = true;
        return this;
    }

    private void checkOut() {
        Visit visit = new Visit("c" + visits.size(), wallMs() + (time.chance(0.4) ? time.between(1, 8000) : 3_600_000));
        visits.add(visit);
        boolean isFunded = time.chance(0.3);
        visit.cardAmount = isFunded ? 800 : 1000;
        // A seller's id may look like an attempt's number.
        visit.order = """
            {"shopper": "u", "currency": "USD", %s, "capture": "%s", "retry_until": "%s",
             "three_d_secure": {"return_url": "https://shop.example/back", "timeout_s": 20},
             "legs": [{"seller": "2", "amount": 700, "payable_on_release": %s%s}, {"seller": "b", "amount": 300}]}""".formatted(
                        tender(time.chance(0.7) ? "tok_decline" : time.any(TOKENS)),
                        time.chance(0.3) ? "manual" : "automatic",
                        Instant.ofEpochMilli(visit.retryUntilMs),
                        time.chance(0.3),
                        isFunded ? ", \"funding\": [{\"source\": \"coupon\", \"amount\": 200}]" : "");
        follow(visit);
    }

    private String tender(String token) {
        if (gateways.size() == 1 || time.chance(0.3)) {
            return "\"payment_method\": \"" + token + '"';
        }
        List<String> shuffled = new ArrayList<>(gateways);
        Collections.shuffle(shuffled, time.random());
        return shuffled.stream()
                .limit(time.random().nextInt(1, 3))
                .map(name -> "{\"gateway\": \"%s\", \"token\": \"%s\"}".formatted(name, token))
                .collect(Collectors.joining(", ", "\"payment_methods\": [", "]"));
    }

    private void follow(Visit visit) {
        boolean wasRestored = hasLostHistory;
        call(visit, "PUT", "?wait=2", visit.order, reply -> {
            if (wasRestored != hasLostHistory) {
                return;
            }
            Violation.unless(
                    reply.isSuccess() || (hasLostHistory && reply.text("code").equals(UntracedOrders.codeIn(world))),
                    "an order failed: %s",
                    reply);
            if (world.gateway().playsProvider() && reply.text("code").equals("not_shown")) {
                forget(visit);
            }
            if (Resource.isFinal(reply)) {
                visit.ending = reply;
            } else {
                act(visit, reply);
                time.afterMs(500, () -> follow(visit));
            }
        });
    }

    /** A provider shows no order whose cards never reached their issuers, so the shop makes that anew. */
    private void forget(Visit visit) {
        Violation.unless(
                world.gateway().operations().stream()
                        .noneMatch(each -> visit.id.equals(each.checkout())
                                && each.type() == OperationType.AUTHORIZATION
                                && each.status() == OperationStatus.SUCCEEDED),
                "%s had a hold, and isn't shown",
                visit.id);
        visit.endingBeforeRestore = null;
    }

    private void act(Visit visit, Reply shown) {
        int next = shown.body().path("attempts").size() + 1;
        switch (shown.text("status")) {
            case WAITING -> {
                Violation.unless(
                        shown.text("decline_code").length() > 0 && next <= PaymentAttempts.MAX,
                        "it can't be waiting: %s",
                        shown);
                if (visit.sent.add(next) || hasLostHistory) {
                    tryAgain(visit, next);
                }
            }
            case "requires_action" -> {
                String page =
                        URI.create(shown.body().at("/action/url").asString("")).getPath();
                world.gateways()
                        .get(gateways.indexOf(shown.text("gateway")))
                        .control("POST", page + (time.chance(0.5) ? "/pass" : "/fail"), "");
                call(visit, "POST", "/resume", "", _ -> {});
            }
            case "authorized" ->
                call(visit, "POST", shown.body().has("hold_in_doubt") ? "/confirm" : "/capture", "", _ -> {});
            case "pending" -> {
                if (world.isFaulty() && next <= PaymentAttempts.MAX && time.chance(0.2)) {
                    attempt(visit, next, "tok_a");
                }
            }
            default -> {}
        }
    }

    private void cancel(Visit visit) {
        visit.canceled = true;
        call(visit, "POST", "/cancel", "", _ -> {});
    }

    private void tryAgain(Visit visit, int number) {
        if (world.isFaulty() && time.chance(0.15)) {
            time.afterMs(time.random().nextLong(10_000), () -> cancel(visit));
            return;
        }
        if (time.chance(0.1)) {
            cancel(visit);
        }
        if (visit.retryUntilMs < wallMs() + 10_000 && time.chance(0.3)) {
            return;
        }
        for (int tab = time.chance(0.5) ? 2 : 1; tab > 0; tab--) {
            String token = world.isFaulty() ? time.any(TOKENS) : "tok_a";
            time.afterMs(time.any(List.of(0L, 0L, 1500L)), () -> attempt(visit, number, token));
        }
    }

    private void attempt(Visit visit, int number, String token) {
        String body = '{' + tender(token) + '}';
        call(visit, "PUT", "/attempts/" + number, body, reply -> {
            time.count("attempts, " + (reply.isSuccess() ? "accepted" : reply.text("code")), 1);
            if (reply.isSuccess() && !hasLostHistory) {
                String first = visit.accepted.computeIfAbsent(number, _ -> body);
                Violation.unless(first.equals(body), "%s was accepted too: %s", first, reply);
            } else {
                Violation.unless(
                        hasLostHistory || reply.text("code").matches("id_reused|attempt_not_due"),
                        "an attempt failed: %s",
                        reply);
            }
        });
    }

    private void call(Visit visit, String method, String suffix, String body, Consumer<Reply> then) {
        world.client().insist(method, "/v1/checkouts/" + visit.id + suffix, body, then);
    }

    private long wallMs() {
        return Timeline.EPOCH_MS + time.nowMs();
    }

    /** For a cluster that was restored from a backup. */
    public void sendAllAgain() {
        hasLostHistory = true;
        for (Visit visit : visits) {
            visit.endingBeforeRestore = visit.ending;
            visit.ending = null;
            follow(visit);
        }
    }

    @Override
    public String unfinished() {
        return visits.stream()
                .filter(visit -> visit.ending == null)
                .map(visit -> visit.id + " isn't final")
                .findFirst()
                .orElse("");
    }

    /** Spare holds get a minute to be found. */
    @Override
    public void inspect() {
        List<Visit> sold = visits.stream()
                .filter(visit ->
                        visit.ending != null && visit.ending.text("status").equals("completed"))
                .toList();
        sold.forEach(this::inspectSale);
        List<Visit> disputed = sold.stream().filter(_ -> time.chance(0.3)).toList();
        disputed.forEach(this::chargeBack);
        time.passMs(60_000);
        disputed.forEach(this::inspectChargeback);
        JsonNode status = world.client().get("/v1/reconciliation");
        Violation.unless(
                status.path("open_breaks").asInt() == 0
                        && status.path("totals_match").asBoolean(),
                "the books don't agree with the gateways: %s",
                status);
        if (!hasLostHistory) {
            inspectEvents();
        }
    }

    /** A refund goes to the gateway of the attempt that paid, and a repeat of an attempt is known for ever. */
    private void inspectSale(Visit visit) {
        String path = "/v1/checkouts/" + visit.id;
        call(
                visit,
                "PUT",
                "/refunds/r",
                "{\"seller\": \"b\", \"amount\": 100}",
                reply -> Violation.unless(reply.isSuccess(), "a refund failed: %s", reply));
        visit.accepted.forEach((number, body) -> {
            if (!hasLostHistory || visit.endingBeforeRestore != null) {
                Reply repeat = world.client().await("PUT", path + "/attempts/" + number, body);
                Violation.unless(repeat.status() == 200, "a repeat failed: %s", repeat);
            }
        });
    }

    private void chargeBack(Visit visit) {
        String name = requireNonNull(visit.ending).text("gateway");
        CardGateway gateway = world.gateways().get(gateways.indexOf(name));
        OperationRecord capture = time.any(gateway.operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE && each.status() == OperationStatus.SUCCEEDED)
                .filter(each -> visit.id.equals(each.checkout()))
                .toList());
        gateway.control(
                "POST",
                "/sim/chargebacks",
                "{\"operation\": \"%s\", \"amount\": %d}".formatted(capture.id(), DISPUTED));
    }

    /** It is booked on the checkout's sellers, whichever attempt paid. */
    private void inspectChargeback(Visit visit) {
        JsonNode entries =
                world.client().get("/v1/checkouts/" + visit.id + "/entries").path("entries");
        long borne = entries.valueStream()
                .filter(entry -> entry.path("kind").asString().equals("chargeback"))
                .mapToLong(entry -> entry.at("/postings/0/debit").asLong())
                .sum();
        Violation.unless(borne == DISPUTED, "a chargeback of %d left %s", DISPUTED, entries);
        time.count(
                "chargebacks after a later attempt",
                requireNonNull(visit.ending).body().path("attempts").size() > 1 ? 1 : 0);
    }

    private void inspectEvents() {
        Map<String, Set<String>> declines = new HashMap<>();
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = world.client().get("/v1/events?types=checkout." + WAITING + "&after=" + after);
            page.path("events")
                    .forEach(event -> declines.computeIfAbsent(
                                    event.at("/data/id").asString(), _ -> new HashSet<>())
                            .add(event.path("id").asString()));
            after = page.path("next").asString();
            more = page.path("more").asBoolean();
        }
        for (Visit visit : visits) {
            int attempts = requireNonNull(visit.ending).body().path("attempts").size();
            int events = declines.getOrDefault(visit.id, Set.of()).size();
            Violation.unless(
                    events == attempts - 1 || events == attempts,
                    "%d events tell of the declines of %s",
                    events,
                    visit.ending);
        }
    }

    @Override
    public void audit() {
        Map<String, List<OperationRecord>> made = new HashMap<>();
        world.gateways()
                .forEach(gateway -> gateway.operations()
                        .forEach(each -> made.computeIfAbsent(String.valueOf(each.checkout()), _ -> new ArrayList<>())
                                .add(each)));
        visits.forEach(visit -> audit(visit, requireNonNull(visit.ending), made.getOrDefault(visit.id, List.of())));
    }

    private void audit(Visit visit, Reply ending, List<OperationRecord> made) {
        boolean isSold = ending.text("status").equals("completed");
        List<String> attempts = ending.body().path("attempts").findValuesAsString("status");
        List<OperationRecord> done = made.stream()
                .filter(each -> each.status() == OperationStatus.SUCCEEDED)
                .toList();
        long paid = sum(done, OperationType.CAPTURE, OperationRecord::amount)
                - sum(done, OperationType.REFUND, each -> each.refund() == null ? each.amount() : 0);
        long standing = sum(
                done,
                OperationType.AUTHORIZATION,
                hold -> done.stream()
                                .anyMatch(each -> each.type() == OperationType.VOID
                                        && hold.id().equals(each.parent()))
                        ? 0
                        : 1);
        Violation.unless(
                paid == (isSold ? visit.cardAmount : 0) && (mayLoseOrders || standing == (isSold ? 1 : 0)),
                "the gateways have %s for %s",
                done,
                ending);
        long declines =
                sum(made, OperationType.AUTHORIZATION, each -> each.status() == OperationStatus.DECLINED ? 1 : 0);
        Violation.unless(
                declines >= attempts.size() - 1
                        && attempts.subList(0, attempts.size() - 1).stream().allMatch("declined"::equals),
                "an attempt didn't follow a decline: the gateways have %s for %s",
                made,
                ending);
        Reply before = visit.endingBeforeRestore;
        Violation.unless(
                before == null || before.text("status").equals(ending.text("status")), "%s became %s", before, ending);
        if (ending.text("reason").equals("authorization_declined")
                && !hasLostHistory
                && attempts.size() < PaymentAttempts.MAX) {
            long endedMs = Instant.parse(ending.text("finished_at")).toEpochMilli();
            Violation.unless(
                    endedMs >= visit.retryUntilMs - SKEW_MS
                            || ending.text("decline_code").isEmpty(),
                    "it ended early: %s",
                    ending);
        }
        Violation.unless(visit.canceled || !ending.text("reason").equals("canceled"), "nobody canceled %s", ending);
        time.count(
                (isSold ? "completed" : ending.text("reason"))
                        + (attempts.size() > 1 ? " at a later attempt" : " at the first"),
                1);
    }

    private static long sum(
            List<OperationRecord> operations, OperationType type, ToLongFunction<OperationRecord> value) {
        return operations.stream()
                .filter(each -> each.type() == type)
                .mapToLong(value)
                .sum();
    }
}
