package pay.tessaly.gatewaysimulator.rules;

import static java.util.Objects.requireNonNullElse;

import java.util.HexFormat;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.Statement;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** The gateway's account and its promises, as {@code GET /v1/profile} states them. */
final class Profile {
    static final Response OTHER_ACCOUNT =
            new Refusal(421, "other_account", "Tpay-Account names another account").response();

    private static final long HELD_UP_MS = 30_000;
    private static final long SEARCH_LAG_MS = 2000;

    /** A gateway that starts empty has forgotten its keys, and so is another account. */
    private final String ownAccount;

    private volatile Statement statement = Statement.TRUTH;

    Profile(long salt) {
        ownAccount = "acct-" + HexFormat.of().toHexDigits(salt);
    }

    void state(Statement wanted) {
        statement = wanted;
    }

    Statement statement() {
        return statement;
    }

    String account() {
        return requireNonNullElse(statement.account(), ownAccount);
    }

    boolean isForAnotherAccount(Request request) {
        String named = request.headers().get("tpay-account");
        return named != null && !statement.withheld() && !named.equals(account());
    }

    Response answer(long keyTtlMs) {
        Statement stated = statement;
        if (stated.withheld()) {
            return Refusal.notFound("there is no such call").response();
        }
        ObjectNode json = ControlJson.MAPPER
                .createObjectNode()
                .put("account", account())
                .put("key_ttl_ms", requireNonNullElse(stated.keyTtlMs(), keyTtlMs))
                .put("held_up_ms", requireNonNullElse(stated.heldUpMs(), HELD_UP_MS))
                .put("search_lag_ms", requireNonNullElse(stated.searchLagMs(), SEARCH_LAG_MS))
                .put("lists_captures", requireNonNullElse(stated.listsCaptures(), true))
                .put("promises_bounds", requireNonNullElse(stated.promisesBounds(), true))
                .put("closes_keys", requireNonNullElse(stated.closesKeys(), true));
        if (stated.oneCapture()) {
            json.put("one_capture", true);
        }
        if (stated.rate() != null) {
            json.put("rate", stated.rate());
        }
        return new Response(200, Headers.JSON, ControlJson.MAPPER.writeValueAsBytes(json));
    }
}
