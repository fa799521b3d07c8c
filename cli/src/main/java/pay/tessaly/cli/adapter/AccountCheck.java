package pay.tessaly.cli.adapter;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.StatedProfile;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * Whether the adapter turns away a request that names another account. One that serves it would capture or pay at the wrong account,
 * after a wrong address or key, and would say of a real payment that it was never made.
 *
 * @param unnamed its requests name no account
 */
record AccountCheck(Adapter unnamed, Sandbox sandbox, String account) {
    private static final List<String> READS =
            List.of("/v1/operations/op_none", "/v1/operations?reference=none", "/v1/settlements?after=0&limit=1");

    /** Names this account in each request, as a node does. */
    static Adapter naming(Adapter adapter, String account) {
        HttpGateway.Endpoint named = (request, timeoutMs, then) -> {
            List<String> fields = new ArrayList<>(List.of(StatedProfile.ACCOUNT_HEADER, account));
            request.headers().forEach((name, value) -> Collections.addAll(fields, name, value));
            Headers headers = Headers.of(fields.toArray(String[]::new));
            adapter.endpoint()
                    .send(new Request(request.method(), request.target(), headers, request.body()), timeoutMs, then);
        };
        return new Adapter(named, adapter.key(), adapter.profile(), adapter.timeoutMs());
    }

    /** @throws Breach if it serves none that a node would take */
    static StatedProfile profileOf(Adapter adapter) {
        Response answer = adapter.get(StatedProfile.PATH);
        String harm = ", so nodes would take no payment at this adapter";
        Breach.unless(answer.status() == 200, () -> "GET " + StatedProfile.PATH + " got " + answer.status() + harm);
        try {
            return StatedProfile.parse(answer.body());
        } catch (IllegalArgumentException wrong) {
            throw new Breach("the profile is wrong: " + wrong.getMessage() + harm);
        }
    }

    Finding run() {
        Adapter other = naming(unnamed, "other-" + UUID.randomUUID());
        READS.forEach(target -> expectRefusal(other.get(target), "GET " + target));
        var orders = sandbox.ordersInTurn(unnamed);
        Parallel.times(Sandbox.CALLS, () -> makesNothing(other, orders.get()));
        String again = profileOf(unnamed).account();
        Breach.unless(again.equals(account), () -> "its account was %s, and then %s".formatted(account, again));
        return Finding.passed("it serves the account " + account + ", and answers 421 for another");
    }

    private Order makesNothing(Adapter other, Order order) {
        Response answer = Adapter.eventually(
                "421 for another account at POST " + order.path(),
                () -> Optional.of(other.send(order)).filter(each -> !Adapter.isStoredError(each)));
        expectRefusal(answer, "POST " + order.path());
        Adapter.sleepUntil(Adapter.nowMs() + unnamed.profile().searchLagMs());
        Breach.unless(
                unnamed.search(order).isEmpty(), () -> "POST " + order.path() + " got 421, and yet made an operation");
        return order;
    }

    private static void expectRefusal(Response answer, String call) {
        Breach.unless(
                answer.status() == StatedProfile.OTHER_ACCOUNT,
                () -> "%s for another account got %d, not 421".formatted(call, answer.status()));
    }
}
