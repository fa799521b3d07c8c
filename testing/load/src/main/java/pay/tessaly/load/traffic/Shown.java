package pay.tessaly.load.traffic;

import static pay.tessaly.load.history.RunClock.NEVER;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.load.history.Answer;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Status;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The body of an answer about a checkout, payout or refund. A field that it lacks is empty or {@link #ABSENT}.
 *
 * @param legsDigest the sum of {@link #legDigest} over its legs, which doesn't depend on their order
 */
record Shown(
        Answer answer, String id, String shopper, String currency, long legsDigest, long amount, long fee, long tax) {
    static final long ABSENT = -1;

    private static final Map<String, Status> STATUSES = byName(Status.values());
    private static final Map<String, Reason> REASONS = byName(Reason.values());

    private static <E> Map<String, E> byName(E[] values) {
        return Stream.of(values).collect(Collectors.toMap(Object::toString, Function.identity()));
    }

    static long legDigest(String seller, long amount, long fee, long tax) {
        return HashCommon.murmurHash3(HashCommon.mix(
                        HashCommon.mix(HashCommon.mix((long) seller.hashCode()) + amount) + fee)
                + tax);
    }

    static Shown parse(byte[] body, Timestamps timestamps) {
        Status status = Status.UNSEEN;
        Reason reason = Reason.NONE;
        String id = "";
        String shopper = "";
        String currency = "";
        long version = ABSENT;
        long createdUs = NEVER;
        long finishedUs = NEVER;
        long legsDigest = 0;
        long amount = ABSENT;
        long fee = ABSENT;
        long tax = ABSENT;
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            Json.expect(parser.nextToken(), JsonToken.START_OBJECT);
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                if (parser.nextToken() == JsonToken.VALUE_NULL) {
                    continue;
                }
                switch (name) {
                    case "status" -> status = known(STATUSES, parser.getString());
                    case "reason" -> reason = known(REASONS, parser.getString());
                    case "id" -> id = parser.getString();
                    case "shopper" -> shopper = parser.getString();
                    case "currency" -> currency = parser.getString();
                    case "version" -> version = Json.whole(parser);
                    case "created_at" -> createdUs = timestamps.parseUs(parser.getString());
                    case "finished_at" -> finishedUs = timestamps.parseUs(parser.getString());
                    case "legs" -> legsDigest = digestLegs(parser);
                    case "amount" -> amount = Json.whole(parser);
                    case "fee" -> fee = Json.whole(parser);
                    case "tax" -> tax = Json.whole(parser);
                    default -> parser.skipChildren();
                }
            }
        }
        if (status == Status.UNSEEN || version < 0) {
            throw new IllegalArgumentException("it lacks a status or a version");
        }
        return new Shown(
                new Answer(status, version, reason, createdUs, finishedUs),
                id,
                shopper,
                currency,
                legsDigest,
                amount,
                fee,
                tax);
    }

    private static <E> E known(Map<String, E> words, String word) {
        E value = words.get(word);
        if (value == null) {
            throw new IllegalArgumentException("'" + word + "' is not expected");
        }
        return value;
    }

    private static long digestLegs(JsonParser parser) {
        Json.expect(parser.currentToken(), JsonToken.START_ARRAY);
        long digest = 0;
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            String seller = "";
            long amount = 0;
            long fee = 0;
            long tax = 0;
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "seller" -> seller = parser.getString();
                    case "amount" -> amount = Json.whole(parser);
                    case "fee" -> fee = Json.whole(parser);
                    case "tax" -> tax = Json.whole(parser);
                    default -> parser.skipChildren();
                }
            }
            digest += legDigest(seller, amount, fee, tax);
        }
        return digest;
    }
}
