package pay.tessaly.simulation.payments;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.record.Resource.Kind;
import pay.tessaly.simulation.record.Resource.Leg;
import pay.tessaly.simulation.record.Resource.Wish;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Clients who check out, cancel, capture, refund and pay out. Some retry, some give up, and some send twice. */
final class Shoppers {
    static final List<String> SELLERS = List.of("s1", "s2", "s3", "s4");
    static final List<String> CURRENCIES = List.of("USD", "USD", "USD", "EUR");

    private static final List<String> AWKWARD_CARDS =
            List.of("tok_decline_second_capture", "tok_decline_capture", "tok_decline_refund", "tok_timeout");

    private final World world;
    private final Timeline time;
    private final List<Resource> resources = new ArrayList<>();
    private final List<Resource> checkouts = new ArrayList<>();
    private final Set<Resource> open = new LinkedHashSet<>();
    private int callsUnderWay;

    Shoppers(World world) {
        this.world = world;
        time = world.time();
    }

    List<Resource> resources() {
        return resources;
    }

    void act() {
        int draw = time.random().nextInt(100);
        if (draw < 45 || checkouts.isEmpty()) {
            checkOut();
        } else if (draw < 60) {
            refund(time.any(checkouts).wish());
        } else if (draw < 75) {
            payOut();
        } else {
            call(resources.get(resources.size() - (int) time.between(1, resources.size() + 1)), "GET", "", "", _ -> {});
        }
    }

    private void checkOut() {
        int first = time.random().nextInt(SELLERS.size());
        List<Leg> legs = IntStream.range(first, first + time.random().nextInt(1, 4))
                .mapToObj(seller -> leg(SELLERS.get(seller % SELLERS.size())))
                .toList();
        String id = "c" + resources.size();
        Wish wish = new Wish(Kind.CHECKOUT, id, id, time.any(CURRENCIES), legs, time.chance(0.15));
        String json = "{\"shopper\":\"u1\",\"currency\":\"" + wish.currency()
                + "\",\"payment_method\":\"" + (time.chance(0.1) ? time.any(AWKWARD_CARDS) : "tok_ok")
                + "\",\"timeout_s\":" + (time.chance(0.15) ? 1 : 900)
                + ",\"capture\":\"" + (wish.manual() ? "manual" : "automatic")
                + "\",\"legs\":["
                + legs.stream()
                        .map(leg -> "{\"seller\":\"" + leg.seller() + "\",\"amount\":" + leg.amount() + ",\"fee\":"
                                + leg.fee() + ",\"tax\":" + leg.tax() + '}')
                        .collect(Collectors.joining(","))
                + "]}";
        Resource checkout = ask(wish, json);
        checkouts.add(checkout);
        if (time.chance(0.15)) {
            time.afterMs(time.between(1, 2000), () -> signal(checkout, "/cancel"));
        }
        if (wish.manual()) {
            time.afterMs(time.between(1, 2000), () -> signal(checkout, "/capture"));
        }
    }

    private Leg leg(String seller) {
        long amount = time.between(1, 10_000);
        long fee = time.random().nextLong(amount / 3 + 1);
        return new Leg(seller, amount, fee, time.random().nextLong(amount / 3 + 1));
    }

    private void refund(Wish checkout) {
        Leg sold = time.any(checkout.legs());
        long amount = time.chance(0.3) ? sold.amount() : 1 + time.random().nextLong(sold.amount());
        List<Leg> legs = List.of(new Leg(sold.seller(), amount, 0, 0));
        ask(
                new Wish(Kind.REFUND, "r" + resources.size(), checkout.id(), checkout.currency(), legs, false),
                "{\"seller\":\"" + sold.seller() + "\",\"amount\":" + amount + '}');
    }

    private void payOut() {
        Leg leg = new Leg(time.any(SELLERS), time.between(20, 10_000), 0, 0);
        String currency = time.any(CURRENCIES);
        ask(
                new Wish(Kind.PAYOUT, "p" + resources.size(), "", currency, List.of(leg), false),
                "{\"currency\":\"" + currency + "\",\"amount\":" + leg.amount() + '}');
    }

    private Resource ask(Wish wish, String json) {
        Resource resource = new Resource(wish);
        resources.add(resource);
        put(resource, json);
        if (time.chance(0.1)) {
            put(resource, json);
        }
        return resource;
    }

    private void put(Resource resource, String json) {
        call(resource, "PUT", time.chance(0.6) ? "?wait=2" : "", json, reply -> {
            // The read at the heal may have come too early to find it.
            if (reply.isSuccess() && !world.isFaulty()) {
                follow(resource::equals);
            }
            if (reply.isRetriable() && time.chance(0.6)) {
                time.afterMs(time.between(50, 2000), () -> {
                    if (world.isFaulty()) {
                        put(resource, json);
                    }
                });
            }
        });
    }

    private void signal(Resource checkout, String action) {
        if (world.isFaulty()) {
            call(checkout, "POST", action, "", _ -> {});
        }
    }

    private void call(Resource resource, String method, String suffix, String json, Consumer<Reply> then) {
        callsUnderWay++;
        world.client().call(method, resource.path() + suffix, json, reply -> {
            callsUnderWay--;
            resource.replies().add(reply);
            then.accept(reply);
        });
    }

    boolean isWaitingForAnswers() {
        return callsUnderWay > 0;
    }

    /** Reads each of these until it is final or turns out not to exist. */
    void follow(Predicate<Resource> which) {
        resources.stream().filter(which).filter(open::add).forEach(this::poll);
    }

    private void poll(Resource resource) {
        call(resource, "GET", resource.wish().manual() ? "" : "?wait=5", "", reply -> {
            if (reply.status() == 404 || Resource.isFinal(reply)) {
                open.remove(resource);
            } else if (reply.isSuccess() && resource.wish().manual()) {
                call(
                        resource,
                        "POST",
                        time.any(List.of("/capture?wait=5", "/cancel?wait=5")),
                        "",
                        _ -> pollSoon(resource));
            } else {
                pollSoon(resource);
            }
        });
    }

    private void pollSoon(Resource resource) {
        time.afterMs(time.between(200, 1000), () -> poll(resource));
    }

    Set<Resource> open() {
        return open;
    }
}
