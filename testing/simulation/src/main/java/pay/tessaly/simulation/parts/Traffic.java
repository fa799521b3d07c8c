package pay.tessaly.simulation.parts;

import java.util.List;
import java.util.regex.Pattern;
import pay.tessaly.engine.connector.LogMessage;
import pay.tessaly.engine.connector.Transaction;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.checkout.LaterSearches;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.simulation.reconcile.Discrepancies;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Some of every request, beside a slow gateway that often fails, so that every part of a shard has something in it. */
final class Traffic {
    /** No other bytes look like this. */
    static final Pattern CHECKOUT_ID = Pattern.compile("order-\\d{5}");

    private static final long MEAN_GAP_MS = 60;
    private static final List<String> DEFERRALS =
            List.of(", \"payable_on_release\": true", ", \"payable_at\": \"2020-01-01T00:00:00Z\"");
    private static final int SELLERS = 5;

    private final World world;
    private final Timeline time;
    private final Witness witness;
    private int orders;
    private int asked;

    /** A key with an allowance, which can be made only after the upgrade. */
    private String clerk = "";

    private Traffic(World world, Witness witness) {
        this.witness = witness;
        this.world = world;
        time = world.time();
    }

    static void start(World world, Witness witness) {
        world.gateway().setWeather(Weather.parse("""
                {"latency_ms": {"p50": 200, "p99": 1500}, "error_500_before": 0.1, "error_500_after": 0.03,
                 "decline_capture": 0.03, "async": 0.1}"""));
        world.receiveWebhooks((_, respond) ->
                respond.accept(new Response(world.time().chance(0.1) ? 500 : 204, Headers.NONE, new byte[0])));
        Reply added = world.client().await("PUT", "/v1/webhooks/shop", "{\"url\": \"http://shop/hooks\"}");
        Violation.unless(added.isSuccess(), "the webhook wasn't added: %s", added);
        // It brings breaks and late facts. Its checks are for a cluster that is never restored.
        var _ = new Discrepancies(world);
        world.time().repeat(MEAN_GAP_MS, world::isFaulty, new Traffic(world, witness)::act);
    }

    private void act() {
        asked++;
        String seller = "s" + time.random().nextInt(SELLERS);
        String recent = path(orders - time.random().nextInt(Math.min(orders + 1, 60)));
        switch (time.random().nextInt(20)) {
            case 0, 1, 2 -> send("PUT", recent + "/refunds/r" + asked, "{\"seller\": \"main\", \"amount\": 300}");
            case 3 -> send("POST", recent + time.any(List.of("/capture", "/cancel")), "");
            case 4 -> send("POST", recent + "/legs/main" + time.any(List.of("/capture", "/cancel")), "");
            case 5, 6 ->
                send("PUT", "/v1/sellers/" + seller + "/payouts/p" + asked, "{\"currency\": \"USD\", \"amount\": 50}");
            case 7 -> send("PUT", "/v1/payout-runs/run" + asked, "{\"currency\": \"USD\"}");
            case 8 -> {
                endHoldWatch(recent.substring(recent.lastIndexOf('/') + 1));
                logTransaction();
            }
            case 9 -> send("POST", recent + "/legs/" + seller + "/release", "");
            case 10 -> payAsClerk(seller);
            case 11 ->
                send("PUT", "/v1/sellers/" + seller + "/settings", "{\"reserve\": {\"bps\": 1000, \"hold_s\": 9}}");
            default -> checkOut(seller);
        }
    }

    private void payAsClerk(String seller) {
        if (clerk.isEmpty()) {
            String key = "{\"name\": \"k%d\", \"scope\": \"payouts\", \"daily_amount\": {\"USD\": 1}}".formatted(asked);
            world.client().call("POST", "/v1/keys", key, reply -> clerk = clerk.isEmpty() ? reply.text("key") : clerk);
        } else {
            String path = "/v1/sellers/" + seller + "/payouts/p" + asked;
            world.client()
                    .callWithKey(
                            clerk, world.anyMachine(), "PUT", path, "{\"currency\": \"USD\", \"amount\": 1}", _ -> {});
        }
    }

    /** A leader would do so only after minutes. */
    private void endHoldWatch(String id) {
        witness.propose(PartTag.LATER_SEARCHES, LaterSearches.searched(id, List.of(), false));
    }

    /** Only a cluster with a connector would. */
    private void logTransaction() {
        var fee =
                new Transaction("t" + asked, asked, List.of(new Transaction.Row("f" + asked, "fee", "", "", "USD", 1)));
        witness.propose(PartTag.TRANSACTIONS, new LogMessage.Begin("account", 0, false, List.of()));
        witness.propose(PartTag.TRANSACTIONS, new LogMessage.Append("account", 0, 0, asked, List.of(fee)));
    }

    private void checkOut(String seller) {
        send("PUT", path(++orders), """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "capture": "%s", "timeout_s": %d, "legs": [
                 {"seller": "main", "amount": 1000, "fee": 90, "tax": 70}, {"seller": "%s", "amount": 400%s}]}""".formatted(
                        time.any(List.of("automatic", "automatic", "automatic", "manual", "manual")),
                        time.chance(0.2) ? 3 : 900,
                        seller,
                        time.chance(0.3) ? time.any(DEFERRALS) : ""));
    }

    private static String path(int order) {
        return "/v1/checkouts/order-%05d".formatted(order);
    }

    /** Many are refused for what has come before them, but none may be unreadable. */
    private void send(String method, String path, String json) {
        world.client()
                .call(
                        method,
                        path,
                        json,
                        reply -> Violation.unless(
                                reply.status() != 400 && !reply.text("code").equals("invalid_field"),
                                "a request is wrong: %s",
                                reply));
    }
}
