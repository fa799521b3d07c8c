package pay.tessaly.simulation.carts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.simulation.world.Timeline;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Draws the bodies of requests. Small amounts are frequent, since they round the most. */
record Orders(Timeline time) {
    private static final List<String> SOURCES = List.of("spring-sale", "gift-cards", "credit", "shipping");
    private static final List<String> TOKENS =
            List.of("tok_decline", "tok_decline_second_capture", "tok_decline_refund", "tok_3ds", "tok_3ds");

    /** One name is a seller's in some orders, the platform's in others, and a source's too. */
    private static final List<String> NAMES = List.of("s1", "s2", "s3", "shipping");

    static ObjectNode object() {
        return JsonMapper.shared().createObjectNode();
    }

    static String nameOf(JsonNode leg) {
        return leg.path(leg.has("platform") ? "platform" : "seller").asString("");
    }

    static Map<String, Long> fundingOf(JsonNode funded) {
        Map<String, Long> bySource = new TreeMap<>();
        funded.path("funding")
                .forEach(share -> bySource.put(
                        share.path("source").asString(), share.path("amount").asLong()));
        return bySource;
    }

    static long cardOf(JsonNode funded) {
        return funded.path("amount").asLong()
                - fundingOf(funded).values().stream().mapToLong(Long::longValue).sum();
    }

    ObjectNode order() {
        ObjectNode order = object().put("shopper", "u").put("currency", "USD");
        boolean needsNoCard = time.chance(0.2);
        ArrayNode legs = order.putArray("legs");
        someOf(NAMES).forEach(name -> leg(name, needsNoCard || time.chance(0.25), legs.addObject()));
        String token = time.chance(0.6) ? "tok" : time.any(TOKENS);
        if (!needsNoCard || time.chance(0.3)) {
            order.put("payment_method", token);
        }
        if (token.equals("tok_3ds")) {
            order.putObject("three_d_secure").put("return_url", "shop://back").put("timeout_s", 3600);
        }
        return order.put("capture", time.chance(0.5) ? "manual" : "automatic");
    }

    private void leg(String name, boolean isCovered, ObjectNode leg) {
        long amount = between(1, time.any(List.of(6L, 100L, 20_000L, 20_000L, 200_000_000_000L)));
        long tax = between(0, amount / 4);
        if (name.equals("shipping") && time.chance(0.8)) {
            leg.put("platform", name);
        } else {
            leg.put("seller", name).put("fee", between(0, time.chance(0.8) ? amount / 4 : amount - tax));
            leg.put("payable_on_release", time.chance(0.3));
        }
        ArrayNode funding = leg.put("amount", amount).put("tax", tax).putArray("funding");
        List<String> sources = isCovered || time.chance(0.75) ? someOf(SOURCES) : List.of();
        long left = amount;
        for (String source : sources) {
            long share = isCovered && source.equals(sources.getLast()) ? left : between(0, left * 2 / 3);
            if (share > 0) {
                funding.addObject().put("source", source).put("amount", share);
            }
            left -= share;
        }
    }

    ObjectNode capture(JsonNode leg) {
        return time.chance(0.5) ? object() : object().put("amount", partOf(leg, "amount", 1));
    }

    ObjectNode refund(JsonNode leg) {
        JsonNode sold = leg.has("capture") ? leg.path("capture") : leg;
        long amount = partOf(sold, "amount", 1);
        ObjectNode refund = time.chance(0.6) ? object() : shares(sold, amount);
        return refund.put(leg.has("platform") && time.chance(0.5) ? "platform" : "seller", nameOf(leg))
                .put("amount", amount);
    }

    /** They fit the amount and the leg, but may be more than is left of it. */
    ObjectNode shares(JsonNode sold, long amount) {
        ObjectNode shares = object();
        long left = amount;
        for (String field : someOf(List.of("fee", "tax", "platform_share"))) {
            long share = field.equals("platform_share")
                    ? time.any(List.of(left, between(0, left)))
                    : Math.min(left, partOf(sold, field, 0));
            shares.put(field, share);
            left -= share;
        }
        return shares;
    }

    private long partOf(JsonNode whole, String field, long least) {
        long most = whole.path(field).asLong(0);
        return between(least, Math.max(least, time.chance(0.3) ? most : most / 3));
    }

    long between(long least, long most) {
        return time.random().nextLong(least, most + 1);
    }

    <T> List<T> someOf(List<T> all) {
        List<T> shuffled = new ArrayList<>(all);
        Collections.shuffle(shuffled, time.random());
        return shuffled.subList(0, (int) between(1, all.size()));
    }
}
