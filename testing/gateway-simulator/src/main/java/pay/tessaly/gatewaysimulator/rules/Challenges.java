package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** The issuer's 3-D Secure page. A shopper has no key, and the weather is only between the nodes and the gateway. */
record Challenges(Worker worker, Callbacks callbacks) {
    static final String PREFIX = "/challenges/";

    private static final Headers HTML = Headers.of("content-type", "text/html; charset=utf-8");

    static String pageOf(String authorization, int restarts) {
        return restarts == 0 ? authorization : authorization + '~' + restarts;
    }

    Response answer(Request request) {
        try {
            String[] path = Query.path(request).substring(PREFIX.length()).split("/", 2);
            Book book = worker.gateway().book;
            String id = path[0].split("~", 2)[0];
            Operation authorization = book.require(id, OperationType.AUTHORIZATION);
            Provider provider = worker.gateway().provider;
            if (!path[0].equals(pageOf(id, provider == null ? 0 : provider.challengeRestarts(id)))) {
                throw over();
            }
            return switch (request.method() + (path.length == 1 ? "" : " " + path[1])) {
                case "GET" -> page(authorization, PREFIX + path[0], book);
                case "POST pass" -> end(authorization, Decline.NONE, book);
                case "POST fail" -> end(authorization, Decline.AUTHENTICATION_FAILED, book);
                default -> throw Refusal.notFound("there is no such call");
            };
        } catch (Refusal refusal) {
            return refusal.response();
        }
    }

    private static Response page(Operation authorization, String path, Book book) {
        if (book.status(authorization) != OperationStatus.REQUIRES_ACTION) {
            throw over();
        }
        String page = """
            <!doctype html>
            <html lang="en"><title>Simulated 3-D Secure</title>
            <h1>Confirm a payment of %d %s, in minor units</h1>
            <form method="post">
            <button formaction="%3$s/pass">Pass</button> <button formaction="%3$s/fail">Fail</button>
            </form></html>
            """.formatted(authorization.amount(), authorization.currency(), path);
        return new Response(200, HTML, page.getBytes(UTF_8));
    }

    private Response end(Operation authorization, Decline decline, Book book) {
        if (!book.endChallenge(authorization, decline, worker.nowUs())) {
            throw over();
        }
        Labels labels = authorization.labels();
        callbacks.announce(authorization, labels.reference(), true);
        return new Response(303, Headers.of("location", labels.destination()), new byte[0]);
    }

    private static Refusal over() {
        return new Refusal(409, "challenge_over", "this payment no longer waits for its shopper");
    }
}
