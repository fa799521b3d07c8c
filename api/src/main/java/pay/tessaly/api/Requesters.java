package pay.tessaly.api;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Signature;

/** Who asks: the request's key, and whom its holder says that it acts for. */
public final class Requesters {
    private static final String ACTOR = "tpay-actor";
    private static final int MAX_ACTOR_CHARS = 255;

    /** As RFC 8187 has it, for a client whose headers can only be ASCII. */
    private static final String ENCODED = "UTF-8''";

    private Requesters() {}

    /** It has no actor while a node of an earlier release may have to read it. */
    public static Requester of(Exchange exchange) {
        Approval approved = exchange.approval();
        if (approved != null) {
            return approved.requester().approvedBy(approved.decider().key());
        }
        String header = exchange.request().headers().get(ACTOR);
        return Requester.of(
                exchange.keyName(),
                header == null || !isKept(exchange) ? "" : actor(header.strip(), new CardCheck(exchange)));
    }

    /** For a command that has no place for who asked. */
    public static Encodable sign(Exchange exchange, Encodable command) {
        return isKept(exchange) ? new Signature(of(exchange), "").on(command) : command;
    }

    /** For a change that leaves no trace at a gateway, and whose audit record must therefore say how to repeat it. */
    public static Encodable signWithRequest(Exchange exchange, Encodable command) {
        return signWithRequest(exchange, AuditedRequest.of(exchange), command);
    }

    public static Encodable signWithRequest(Exchange exchange, String request, Encodable command) {
        return isKept(exchange) ? new Signature(of(exchange), request).on(command) : command;
    }

    /** For a step that a shop's own system takes by the million. If the order's key asks alone, the order's record names who did it. */
    public static Encodable signUnlessBy(String usualKey, Exchange exchange, Encodable command) {
        return of(exchange).equals(Requester.of(usualKey, "")) ? command : sign(exchange, command);
    }

    public static void write(Requester requester, JsonBuffer json) {
        Json.optional(json, "key", requester.key());
        Json.optional(json, "actor", requester.actor());
        Json.optional(json, "approved_by", requester.approver());
    }

    private static boolean isKept(Exchange exchange) {
        return exchange.placement().featureLevel().atLeast(FeatureLevel.V0_5);
    }

    /** A header has a character for each byte. Some clients send a name as UTF-8, and others as Latin-1. */
    private static String decoded(String header) {
        if (header.startsWith(ENCODED)) {
            try {
                return URLDecoder.decode(
                        header.substring(ENCODED.length()).replace("+", "%2B"), StandardCharsets.UTF_8);
            } catch (IllegalArgumentException _) {
                throw Problem.invalid("Tpay-Actor", "has a % that two hex digits don't follow");
            }
        }
        String utf8 = new String(header.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
        return utf8.indexOf('\uFFFD') < 0 ? utf8 : header;
    }

    private static String actor(String header, CardCheck cards) {
        String actor = Valid.text("Tpay-Actor", decoded(header), MAX_ACTOR_CHARS);
        if (actor.chars().anyMatch(Character::isISOControl)) {
            throw Problem.invalid("Tpay-Actor", "must have no control character");
        }
        cards.text("Tpay-Actor", actor);
        return actor;
    }
}
