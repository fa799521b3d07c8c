package pay.tessaly.simulation.finance;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Sellers with a reserve and a balance to keep, who sell, refund, are charged back, take out all they can, and settle their debts. An
 * order may have two of them and a coupon, and may fail over. Their statements are then played through a model that keeps each held
 * amount with its time.
 */
public final class ReservedSellers implements Scenario {
    private static final int SELLERS = 4;
    private static final long BPS = 2500;
    private static final long HOLD_MS = 6000;
    private static final long KEEP = 150;

    private record Lot(long heldAtMs, long amount) {}

    private final World world;
    private final Timeline time;

    /** The path of each repayment and write-off, and whether it was accepted. */
    private final Map<String, Boolean> settlements = new TreeMap<>();

    private int orders;
    private int unanswered;

    public ReservedSellers(World world) {
        this.world = world;
        time = world.time();
        for (int seller = 0; seller < SELLERS; seller++) {
            world.client()
                    .await("PUT", "/v1/sellers/s" + seller + "/settings", """
                {"reserve": {"bps": %d, "hold_s": %d}, "keep": {"USD": %d}}""".formatted(BPS, HOLD_MS / 1000, KEEP));
        }
        time.repeat(500, world::isFaulty, this::sell);
        time.repeat(1500, world::isFaulty, this::dispute);
    }

    private void sell() {
        String id = "c" + orders++;
        int first = time.random().nextInt(SELLERS);
        String seller = "s" + first;
        long amount = time.random().nextLong(100, 2000);
        String legs = leg(seller, amount) + (time.chance(0.4) ? ',' + leg("s" + (first + 1) % SELLERS, 500) : "");
        boolean hasTwoGateways = world.gateways().size() > 1;
        String card = hasTwoGateways
                ? "'payment_methods':[{'gateway':'gateway-1','token':'%s'},{'gateway':'gateway-2','token':'tok'}]"
                        .formatted(time.chance(0.2) ? "tok_timeout" : "tok")
                : "'payment_method':'tok'";
        String order = "{'shopper':'u','currency':'USD',%s,'legs':[%s]}".formatted(card, legs);
        insist("PUT", "/v1/checkouts/" + id + "?wait=5", order, _ -> {
            // One that names no gateway gets 503 for as long as neither has the whole amount.
            String money = "{'currency':'USD','gateway':'gateway-1','amount':%d}".formatted(amount * 2 / 3);
            insist("PUT", "/v1/sellers/" + seller + "/payouts/" + id, money, _ -> {});
            if (time.chance(0.2)) {
                insist("PUT", "/v1/payout-runs/r" + id, "{'currency':'USD'}", _ -> {});
            }
            if (time.chance(0.5)) {
                String refund = "{'seller':'%s','amount':%d}".formatted(seller, amount);
                time.afterMs(time.between(500, 8000), () -> refund(id, seller, refund));
                unanswered++;
            }
        });
    }

    private String leg(String seller, long amount) {
        String funding = time.chance(0.3) ? ",'funding':[{'source':'coupon','amount':50}]" : "";
        return "{'seller':'%s','amount':%d,'fee':7%s}".formatted(seller, amount, funding);
    }

    /** Disputes a part of a capture, or has the platform win a dispute. */
    private void dispute() {
        CardGateway gateway = time.any(world.gateways());
        boolean isWin = time.chance(0.4);
        List<OperationRecord> open = gateway.operations().stream()
                .filter(each -> each.type() == (isWin ? OperationType.CHARGEBACK : OperationType.CAPTURE))
                .filter(each -> each.status() == OperationStatus.SUCCEEDED)
                .toList();
        if (!open.isEmpty()) {
            OperationRecord chosen = time.any(open);
            gateway.control(
                    "POST",
                    isWin ? "/sim/chargeback-reversals" : "/sim/chargebacks",
                    "{\"operation\": \"%s\", \"amount\": %d}"
                            .formatted(chosen.id(), 1 + time.random().nextLong(chosen.amount())));
        }
    }

    private void refund(String id, String seller, String body) {
        unanswered--;
        insist("PUT", "/v1/checkouts/" + id + "/refunds/r?wait=5", body, _ -> {
            String path = "/v1/sellers/" + seller + (time.chance(0.5) ? "/repayments/" : "/write-offs/") + id;
            String settlement = "{'currency':'USD','amount':%d,'reason':'r'}".formatted(time.between(10, 900));
            for (int copies = 2; copies > 0; copies--) {
                insist(
                        "PUT",
                        path,
                        settlement,
                        reply -> settlements.merge(path, reply.isSuccess(), Boolean::logicalOr));
            }
        });
    }

    private void insist(String method, String path, String body, Consumer<Reply> then) {
        unanswered++;
        time.afterMs(
                time.between(1, 500),
                () -> world.client().call(method, path, body.replace('\'', '"'), reply -> {
                    unanswered--;
                    if (reply.isRetriable()) {
                        insist(method, path, body, then);
                    } else {
                        then.accept(reply);
                    }
                }));
    }

    @Override
    public String unfinished() {
        return unanswered == 0 ? "" : unanswered + " calls of the sellers have no answer";
    }

    @Override
    public void inspect() {
        // A dispute may wait for a refund in doubt, and what it then gives back is held for the whole time.
        long seen;
        long untilMs = time.nowMs() + 120_000;
        do {
            Violation.unless(time.nowMs() < untilMs, "the sellers' accounts never came to rest");
            seen = countEntries();
            time.passMs(HOLD_MS + 20_000);
        } while (countEntries() > seen);
        settlements.forEach((path, isAccepted) -> {
            if (isAccepted) {
                world.client().get(path);
            }
        });
        for (int seller = 0; seller < SELLERS; seller++) {
            JsonNode statement = statementOf(seller);
            Violation.unless(!statement.path("more").asBoolean(), "the statement of s%d is too long", seller);
            play(statement.path("entries"));
        }
    }

    private long countEntries() {
        return IntStream.range(0, SELLERS)
                .mapToLong(seller -> statementOf(seller).path("total_entries").asLong())
                .sum();
    }

    private JsonNode statementOf(int seller) {
        return world.client().get("/v1/sellers/s" + seller + "/statement?currency=USD&limit=1000");
    }

    private void play(JsonNode lines) {
        Deque<Lot> lots = new ArrayDeque<>();
        Map<String, JsonNode> settled = new TreeMap<>();
        var model = new ReserveModel();
        long dueMove = 0;
        for (JsonNode line : lines) {
            String kind = line.path("kind").asString();
            long atMs = Instant.parse(line.path("posted_at").asString()).toEpochMilli();
            long change = line.path("payable_change").asLong();
            long payable = line.path("balance").path("payable").asLong();
            long reserve = line.path("balance").path("reserve").asLong();
            boolean followsAnother = kind.startsWith("reserve_") && !kind.equals("reserve_released");
            Violation.unless(
                    dueMove == (followsAnother ? change : 0),
                    "the reserve should have moved %d before or by %s",
                    dueMove,
                    line);
            dueMove = 0;
            String checkout = line.path("checkout").asString("");
            if (kind.equals("sale")) {
                dueMove = -model.hold(change * BPS / 10_000, payable);
                time.count("sales at " + line.path("gateway").asString(""), 1);
            } else if (!checkout.isEmpty() && !kind.startsWith("reserve_") && !kind.startsWith("break_")) {
                String refund = line.path("refund").asString("");
                dueMove = change < 0
                        ? -model.debit(checkout, refund, -change, reserve)
                        : -model.credit(checkout, refund, change, payable);
            }
            switch (kind) {
                case "reserve_held", "reserve_restored" -> lots.add(new Lot(atMs, -change));
                case "reserve_drawn" -> take(lots, change, Long.MAX_VALUE, line);
                case "reserve_released" -> take(lots, change, atMs - HOLD_MS, line);
                case "payout_reserved" -> Violation.unless(payable >= KEEP, "too little was kept by %s", line);
                case "debt_repaid", "debt_written_off" ->
                    Violation.unless(
                            payable <= 0
                                    && settled.put(
                                                    line.path("repayment").asString("")
                                                            + line.path("write_off")
                                                                    .asString(""),
                                                    line)
                                            == null,
                            "this is a repeat, or more than the debt: %s",
                            line);
                default -> {}
            }
            time.count(kind, 1);
        }
        Violation.unless(lots.isEmpty() && dueMove == 0, "these were never released: %s", lots);
    }

    private static void take(Deque<Lot> lots, long amount, long heldByMs, JsonNode line) {
        for (long left = amount; left > 0; ) {
            Lot oldest = lots.poll();
            Violation.unless(oldest != null && oldest.heldAtMs <= heldByMs, "%s isn't due: %s", oldest, line);
            left -= requireNonNull(oldest).amount;
            if (left < 0) {
                lots.addFirst(new Lot(oldest.heldAtMs, -left));
            }
        }
    }
}
