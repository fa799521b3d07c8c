package pay.tessaly.simulation.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Orders that have tokens at several gateways, each of which falls silent or answers late now and then. No order may be captured at two,
 * and none may leave a hold at a gateway that it has left.
 */
public final class FailingOver implements Scenario {
    private static final Weather CALM = weather("'async':0.1,'echo_callback':0.3");
    private static final List<Weather> WEATHERS = List.of(
            CALM,
            CALM,
            weather("'silent':true"),
            weather("'drop_response':1,'echo_callback':0.1"),
            weather("'late':0.9,'late_ms':[1000,29000],'async':0.2,'echo_callback':0.3"),
            weather("'late':1,'late_ms':[2000,4900]"),
            weather("'error_500_before':0.4,'error_500_after':0.4,'drop_request':0.1"));
    private static final long MAX_OUTAGE_IN_PROMOTION_MS = 30_000;
    private static final Set<String> FINAL = Set.of("completed", "compensated");
    private static final Pattern TOKEN = Pattern.compile("tok-at-([0-9])");

    private static final class Sale {
        final String body;
        final long amount;
        String status = "pending";
        String gateway = "";

        Sale(String body, long amount) {
            this.body = body;
            this.amount = amount;
        }
    }

    private final World world;
    private final Timeline time;
    private final Map<String, Sale> sales = new TreeMap<>();
    private final Set<String> open = new TreeSet<>();
    private boolean mayLoseOrders;
    private boolean hasLostHistory;
    private int round;

    public FailingOver(World world) {
        this.world = world;
        time = world.time();
        for (int place = 0; place < world.gateways().size(); place++) {
            if (place >= world.foundingGateways()) {
                Reply added =
                        world.client().await("PUT", "/v1/gateways/" + nameOf(place), CardGateway.resourceOf(place));
                Violation.unless(added.isSuccess(), "a gateway can't be added: %s", added);
            }
            watchTokens(place);
        }
        runWhile(world::isFaulty);
    }

    /** One or two of three gateways are of {@code --gateway}. */
    public static void setUp(World world) {
        if (world.time().chance(0.5)) {
            world.addGateway();
        } else {
            world.addSpareGateway();
        }
        world.addSpareGateway();
    }

    /** A take-over may lose an order that nobody was told of, whose hold then lapses. */
    public FailingOver losingOrders() {
        mayLoseOrders = true;
        return this;
    }

    private static Weather weather(String fields) {
        return Weather.parse(("{'latency_ms':{'p50':40,'p99':300}," + fields + '}').replace('\'', '"'));
    }

    private String nameOf(int place) {
        return (place < world.foundingGateways() ? "gateway-" : "added-") + (place + 1);
    }

    private void watchTokens(int place) {
        world.gateways().get(place).onCall((caller, request) -> {
            Matcher token = TOKEN.matcher(new String(request.body(), UTF_8));
            if (token.find() && Integer.parseInt(token.group(1)) != place) {
                time.fail(caller + " sent " + token.group() + " to " + nameOf(place), null);
            }
        });
    }

    public void runWhile(BooleanSupplier goesOn) {
        time.repeat(150, goesOn, this::sell);
        world.gateways()
                .forEach(gateway -> time.repeat(
                        7000, goesOn, () -> gateway.setWeather(awaitsPromotion() ? CALM : time.any(WEATHERS))));
        limitOutagesInPromotions(goesOn);
    }

    /** The next change of weather may otherwise come later than the minute that a promotion gets. */
    private void limitOutagesInPromotions(BooleanSupplier goesOn) {
        time.afterMs(MAX_OUTAGE_IN_PROMOTION_MS, () -> {
            if (goesOn.getAsBoolean()) {
                if (awaitsPromotion()) {
                    heal();
                }
                limitOutagesInPromotions(goesOn);
            }
        });
    }

    /** A promotion waits until every gateway's feed has been read. */
    private boolean awaitsPromotion() {
        return world.placement().filter(StandbySetting::isOn).isPresent();
    }

    private void sell() {
        List<Integer> places = new ArrayList<>(
                IntStream.range(0, world.gateways().size()).boxed().toList());
        Collections.shuffle(places, time.random());
        String first = time.chance(0.3) ? time.any(List.of("tok_decline", "tok_timeout", "tok_error", "tok_3ds")) : "";
        String methods = places.stream()
                .limit(time.any(List.of(1, 2, 2, 3, 3)))
                .map(place -> "{'gateway':'%s','token':'%s'}"
                        .formatted(
                                nameOf(place),
                                first.isEmpty() || !place.equals(places.getFirst()) ? "tok-at-" + place : first))
                .collect(Collectors.joining(",", "'payment_methods':[", "]"));
        String challenge = first.equals("tok_3ds") ? ",'three_d_secure':{'return_url':'https://shop.test/back'}" : "";
        long amount = time.between(100, 5000);
        String body =
                "{'shopper':'u','currency':'USD',%s%s,'legs':[{'seller':'s1','amount':%d},{'seller':'s2','amount':50}]}"
                        .formatted(time.chance(0.15) ? "'payment_method':'tok'" : methods, challenge, amount - 50);
        String id = "c" + sales.size();
        sales.put(id, new Sale(body.replace('\'', '"'), amount));
        follow(id, round);
    }

    private void follow(String id, int inRound) {
        Sale sale = requireNonNull(sales.get(id));
        open.add(id);
        world.client().insist("PUT", "/v1/checkouts/" + id, sale.body, reply -> {
            if (inRound != round) {
                return;
            }
            if (!reply.text("code").equals(UntracedOrders.codeIn(world))) {
                see(sale, reply);
            }
            if (FINAL.contains(reply.text("status"))) {
                open.remove(id);
                return;
            }
            if (reply.isSuccess() && cancels(reply.text("status"))) {
                world.client().insist("POST", "/v1/checkouts/" + id + "/cancel", "", _ -> {});
            }
            time.afterMs(700, () -> {
                if (inRound == round) {
                    follow(id, inRound);
                }
            });
        });
    }

    private boolean cancels(String status) {
        boolean isChallenged = status.equals("requires_action");
        return world.isFaulty() ? time.chance(isChallenged ? 0.1 : 0.005) : isChallenged;
    }

    private void see(Sale sale, Reply reply) {
        Violation.unless(reply.isSuccess(), "an order failed: %s", reply);
        if (hasLostHistory && FINAL.contains(sale.status) && !FINAL.contains(reply.text("status"))) {
            // It is still being looked up.
            return;
        }
        boolean isBound = hasLostHistory ? sale.status.equals("completed") : !sale.status.equals("pending");
        Violation.unless(
                !isBound || sale.gateway.equals(reply.text("gateway")),
                "it was %s at %s: %s",
                sale.status,
                sale.gateway,
                reply);
        if (!sale.gateway.isEmpty() && !sale.gateway.equals(reply.text("gateway"))) {
            time.count("failovers", 1);
        }
        Violation.unless(
                !FINAL.contains(sale.status) || sale.status.equals(reply.text("status")),
                "it was %s: %s",
                sale.status,
                reply);
        sale.status = reply.text("status");
        sale.gateway = reply.text("gateway");
    }

    /** For a cluster that was restored from a backup. */
    public void sendAllAgain() {
        hasLostHistory = true;
        round++;
        sales.keySet().forEach(id -> follow(id, round));
    }

    @Override
    public void heal() {
        world.gateways().forEach(gateway -> gateway.setWeather(CALM));
    }

    @Override
    public String unfinished() {
        return open.isEmpty() ? "" : "these orders are open: " + open;
    }

    @Override
    public void inspect() {
        time.passMs(60_000);
        JsonNode status = world.client().get("/v1/reconciliation");
        Violation.unless(
                status.path("open_breaks").asInt() == 0
                        && status.path("totals_match").asBoolean(),
                "the books don't agree with the gateways: %s",
                status);
    }

    @Override
    public void audit() {
        Map<String, Long> charged = new HashMap<>();
        for (int place = 0; place < world.gateways().size(); place++) {
            Map<String, OperationRecord> spare = new TreeMap<>();
            for (OperationRecord made : world.gateways().get(place).operations()) {
                if (made.status() != OperationStatus.SUCCEEDED) {
                    continue;
                }
                String id = requireNonNull(made.checkout());
                boolean isOwn = requireNonNull(sales.get(id)).gateway.equals(nameOf(place));
                if (made.type() == OperationType.CAPTURE) {
                    Violation.unless(isOwn, "captured at %s, which isn't its gateway: %s", nameOf(place), made);
                    charged.merge(id, made.amount(), Long::sum);
                } else if (made.type() == OperationType.REFUND) {
                    charged.merge(id, -made.amount(), Long::sum);
                } else if (made.type() == OperationType.VOID) {
                    time.count("voids of abandoned holds", spare.remove(requireNonNull(made.parent())) == null ? 0 : 1);
                } else if (!isOwn) {
                    spare.put(made.id(), made);
                }
            }
            Violation.unless(
                    mayLoseOrders || spare.isEmpty(),
                    "%s still has abandoned holds: %s",
                    nameOf(place),
                    spare.values());
        }
        sales.forEach((id, sale) -> Violation.unless(
                charged.getOrDefault(id, 0L) == (sale.status.equals("completed") ? sale.amount : 0),
                "%s is %s, and its shopper has paid %s",
                id,
                sale.status,
                charged.getOrDefault(id, 0L)));
    }
}
