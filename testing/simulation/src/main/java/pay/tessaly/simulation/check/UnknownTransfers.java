package pay.tessaly.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.SpoiledKeys;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Watches the refunds and payouts at one gateway whose outcome a node doesn't know. None may get a second key unless its first
 * is closed, and no key may be sent after its lifetime. Every suite has this check.
 *
 * <p>It also plays the operator, but only where the rules call for one: the gateway closes no keys, and a key has stored an
 * error, is too short-lived to be sent again, or is for an amount that a late fact has changed. Any other payment that waits for an operator misses its minute.
 */
public final class UnknownTransfers implements CardGateway.Exchanges {
    private static final String SEARCH = "/v1/operations?reference=";
    private static final long LOOK_EVERY_MS = 2000;
    private static final long LONG_SEARCH_MS = 10_000;

    /** A new leader allows an hour for the error of its clock, and sends a key only in the first half of its life. */
    private static final long SHORT_KEY_TTL_MS = 2 * 3_600_000;

    private record FirstCopy(String key, long sentMs, String era) {}

    private final World world;
    private final Timeline time;
    private final CardGateway gateway;

    // All by reference.
    private final Map<String, FirstCopy> mayHaveRun = new HashMap<>();
    private final Map<String, Long> firstSentUs = new HashMap<>();
    private final Map<String, Long> firstSearchedMs = new HashMap<>();
    private final Set<String> spoiled = new HashSet<>();
    private final Set<String> settled = new HashSet<>();

    private final Set<String> closedKeys = new HashSet<>();
    private long nextLookMs;

    private UnknownTransfers(World world, CardGateway gateway) {
        this.world = world;
        this.gateway = gateway;
        time = world.time();
    }

    public static void watch(World world) {
        world.gateways().forEach(gateway -> gateway.onExchange(new UnknownTransfers(world, gateway)));
    }

    public static boolean hasShortKeys(World world) {
        return world.shape().keyTtlMs() <= SHORT_KEY_TTL_MS;
    }

    @Override
    public void asked(Machine caller, Request request) {
        if (request.target().startsWith(SEARCH)) {
            onSearch(request.target().substring(SEARCH.length()));
        } else if (isTransfer(request)) {
            firstSentUs.putIfAbsent(referenceOf(request), gateway.nowUs());
            checkKey(caller, request);
        }
    }

    /** A call that waits for an operator goes on searching, so no list need be read before that. */
    private void onSearch(String reference) {
        if (!world.hasOperator()
                || world.closesKeys()
                || !List.of("p", "r", "x").contains(kindOf(reference))) {
            return;
        }
        long sinceMs = firstSearchedMs.computeIfAbsent(reference, _ -> time.nowMs());
        boolean isSuspect =
                spoiled.contains(reference) || hasShortKeys(world) || time.nowMs() - sinceMs > LONG_SEARCH_MS;
        if (isSuspect && !settled.contains(reference) && time.nowMs() >= nextLookMs) {
            nextLookMs = time.nowMs() + LOOK_EVERY_MS;
            time.afterMs(LOOK_EVERY_MS, this::look);
        }
    }

    private void checkKey(Machine caller, Request request) {
        String reference = referenceOf(request);
        FirstCopy first = mayHaveRun.get(reference);
        if (first == null || !binds(first) || reversesWholeCapture(request)) {
            return;
        }
        if (!first.key.equals(keyOf(request))) {
            time.fail(caller + " gives " + reference + " a new key, though its first isn't closed", null);
        } else if (time.nowMs() - first.sentMs > world.shape().keyTtlMs()) {
            time.fail(caller + " sends " + first.key + " after its lifetime", null);
        }
    }

    /** A restored cluster can't know what the lost one sent, but it answers for its own calls. */
    private boolean binds(FirstCopy first) {
        return !closedKeys.contains(first.key) && first.era.equals(era());
    }

    private String era() {
        return world.placement().map(Era::of).orElse("");
    }

    /** The gateway declines a second one, so it may get a new key. */
    private boolean reversesWholeCapture(Request request) {
        JsonNode body = Json.MAPPER.readTree(request.body());
        return kindOf(referenceOf(request)).equals("x")
                && gateway.operations().stream()
                        .anyMatch(each -> each.id().equals(body.path("capture").asString())
                                && each.amount() == body.path("amount").asLong());
    }

    @Override
    public void answered(Machine caller, Request request, Response response) {
        if (request.target().equals(HttpGateway.CLOSE_PATH) && response.status() == 200) {
            closedKeys.add(Json.MAPPER.readTree(request.body()).path("key").asString());
        } else if (isTransfer(request) && (response.status() == 0 || response.status() == 500)) {
            String reference = referenceOf(request);
            mayHaveRun.merge(
                    reference,
                    new FirstCopy(keyOf(request), time.nowMs(), era()),
                    (earlier, later) -> binds(earlier) ? earlier : later);
            if (response.status() == 500) {
                spoiled.add(reference);
            }
        }
    }

    private boolean mayNeedOperator(String reference) {
        return spoiled.contains(reference) || hasShortKeys(world) || wasOvertaken(reference);
    }

    /** Whether a chargeback or a late failure has changed what a refund or reversal of its checkout should return. */
    private boolean wasOvertaken(String reference) {
        List<OperationRecord> operations = gateway.operations();
        List<OperationRecord> captures = operations.stream()
                .filter(each -> each.type() == OperationType.CAPTURE && reference.contains(':' + each.checkout() + ':'))
                .toList();
        return captures.stream()
                .anyMatch(capture -> capture.status() == OperationStatus.DECLINED
                        || operations.stream()
                                .anyMatch(each -> each.type() == OperationType.CHARGEBACK
                                        && capture.id().equals(each.parent())));
    }

    private void look() {
        for (String list : List.of("transfers", "checkouts")) {
            world.client().call("GET", "/v1/stuck-" + list + "?for_s=0&limit=500", "", reply -> {
                for (JsonNode waiting : reply.body().findValues("waiting")) {
                    if (waiting.path("cause").asString("").equals("needs_operator")) {
                        waiting.path("references").forEach(reference -> settle(reference.asString()));
                    }
                }
            });
        }
    }

    /** The operator has asked the gateway's staff. */
    private void settle(String reference) {
        if (!firstSearchedMs.containsKey(reference)
                || settled.contains(reference)
                || !mayNeedOperator(reference)
                || hasMadeSomething(reference)) {
            return;
        }
        String word = "{\"reference\": \"%s\", \"outcome\": \"failed\"}".formatted(reference);
        // An older shard has nowhere to keep the word, so it is repeated for as long as the payment is listed.
        boolean isKept = world.placement().stream()
                .allMatch(now -> now.featureLevel().atLeast(SpoiledKeys.Cause.OPERATOR.since()));
        world.client().call("POST", "/v1/stuck-calls/settle", word, reply -> {
            if (reply.isSuccess() && isKept && settled.add(reference)) {
                time.count("payments that an operator failed", 1);
            }
        });
    }

    /** The record names no attempt, so an earlier attempt's reversal is told apart by its time. */
    private boolean hasMadeSomething(String reference) {
        long sentUs = firstSentUs.getOrDefault(reference, Long.MAX_VALUE);
        return gateway.operations().stream()
                // Stripe keeps no object for a refusal, so only its staff can tell of one whose answer was lost.
                .filter(each -> !gateway.playsProvider() || each.status() != OperationStatus.DECLINED)
                .anyMatch(each -> each.createdUs() >= sentUs && isOf(reference, each));
    }

    private static boolean isOf(String reference, OperationRecord operation) {
        String[] parts = reference.split(":", -1);
        return parts[1].equals("p")
                ? parts[2].equals(operation.seller()) && parts[3].equals(operation.payout())
                : operation.type() == OperationType.REFUND
                        && parts[2].equals(operation.checkout())
                        && (parts[1].equals("r")
                                ? parts[3].equals(operation.refund())
                                : operation.refund() == null && parts[3].equals(operation.seller()));
    }

    private static boolean isTransfer(Request request) {
        return request.target().equals("/v1/refunds") || request.target().equals("/v1/payouts");
    }

    private static String referenceOf(Request request) {
        return Json.MAPPER.readTree(request.body()).path("reference").asString();
    }

    private static String kindOf(String reference) {
        String[] parts = reference.split(":", -1);
        return parts.length > 4 ? parts[1] : "";
    }

    private static String keyOf(Request request) {
        return String.valueOf(request.headers().get("idempotency-key"));
    }
}
