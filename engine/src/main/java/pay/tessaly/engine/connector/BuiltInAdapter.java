package pay.tessaly.engine.connector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.connector.Connector.Account;
import pay.tessaly.engine.connector.Errand.Failure;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.StatedProfile;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.Reply;
import tools.jackson.databind.JsonNode;

/**
 * Serves the gateway protocol from a {@link Connector}, with no socket between it and the node. So a connector's answers meet the same
 * checks as an outside adapter's, and the account's binding, restores and reconciliation have no second path.
 */
final class BuiltInAdapter implements HttpGateway.Endpoint {
    private static final String OPERATIONS = "/v1/operations";

    /** Neither time is a promise. They say how long it is worth looking for an operation before a person is asked. */
    private static final long HELD_UP_MS = 30_000;

    private static final long SEARCH_LAG_MS = 2000;

    private final NodeConnector connector;
    private final Reactor reactor;
    private final URI url;
    private final HttpGateway.Endpoint provider;
    private final LogFeed feed;

    BuiltInAdapter(NodeConnector connector, Reactor reactor, URI url, HttpGateway.Endpoint provider) {
        this.connector = connector;
        this.reactor = reactor;
        this.url = url;
        this.provider = provider;
        feed = new LogFeed(reactor, connector.calls());
    }

    @Override
    public void send(Request request, long timeoutMs, Consumer<Response> caller) {
        // An endpoint never answers before it has returned.
        Consumer<Response> then = answer -> reactor.loop().execute(() -> caller.accept(answer));
        String key =
                requireNonNullElse(request.headers().get("authorization"), "").replaceFirst("^Bearer ", "");
        Errand errand = connector.errand(reactor, provider, key, timeoutMs, failure -> {
            if (failure == Failure.KEY_REFUSED) {
                connector.forget(url, key);
            }
            then.accept(answerTo(failure, request));
        });
        Errand beforeAnyCall =
                errand.failingTo(failure -> errand.fail(failure == Failure.KEY_REFUSED ? failure : Failure.NOT_SENT));
        long startMs = reactor.loop().nowMs();
        connector.withAccount(beforeAnyCall, url, startMs, account -> {
            String named = request.headers().get(StatedProfile.ACCOUNT_HEADER);
            if (named != null && !named.equals(account.id())) {
                then.accept(new Response(StatedProfile.OTHER_ACCOUNT, Headers.NONE, new byte[0]));
            } else if (request.method().equals("GET")) {
                read(request.target(), errand, account, then);
            } else if (reactor.loop().nowMs() - startMs < HttpClient.UNWRITTEN_MS_MAX) {
                create(request, errand, account, then);
            } else {
                // Reading the account took so long that the call would leave later than its leader reckons.
                errand.fail(Failure.NOT_SENT);
            }
        });
    }

    /**
     * A profile that can't be served yet still has the provider's date. No shard elects a leader until that has confirmed the nodes'
     * clocks, and the first profile needs a shard, so a new cluster would otherwise wait for good.
     */
    private Response answerTo(Failure failure, Request request) {
        long nowMs = connector.clock().at(reactor.loop().nowMs());
        if (request.target().equals(StatedProfile.PATH) && nowMs >= 0) {
            int status = failure == Failure.KEY_REFUSED ? failure.status : 503;
            return new Response(status, Headers.of("date", HttpDates.format(nowMs)), new byte[0]);
        }
        return switch (failure) {
            case NOT_SENT -> Response.NOT_SENT;
            case UNKNOWN -> Response.NO_ANSWER;
            case KEY_SPOILED -> HttpGateway.storedError();
            case ERROR_REPLAYED -> HttpGateway.ERROR_REPLAYED;
            default -> new Response(failure.status, Headers.NONE, new byte[0]);
        };
    }

    private static Response json(Consumer<JsonBuffer> fields) {
        return new Response(200, Headers.JSON, Json.object(fields));
    }

    private void create(Request request, Errand errand, Account account, Consumer<Response> then) {
        Connector.Order order = orderIn(request);
        boolean movesMoney =
                !order.type().equals("authorization") && !order.type().equals("void");
        Consumer<Operation> answer = made -> {
            if (movesMoney) {
                connector.hint(reactor, true);
            }
            boolean isUndecided =
                    made.state() instanceof Operation.Pending || made.state() instanceof Operation.Challenged;
            then.accept(
                    new Response(isUndecided ? 202 : 200, Headers.JSON, Json.object(connector.sealed(made)::write)));
        };
        if (order.type().isEmpty()) {
            errand.fail(Failure.NO_SUCH_OPERATION);
        } else if (order.currency().isEmpty()) {
            // The node has yet to go by the profile, and so may not know that an order gets one capture.
            errand.fail(Failure.NOT_SENT);
        } else if (order.type().equals("payout") && order.destination().isEmpty()) {
            answer.accept(Operation.refused(order, "no_destination"));
        } else if (!order.type().equals("authorization") || account.currencies().contains(order.currency())) {
            connector.calls().create(errand, order, answer);
        } else {
            // The provider would convert the money, and the ledger would owe sellers a currency that the account
            // doesn't have.
            answer.accept(Operation.refused(order, "currency_not_settled"));
        }
    }

    private static Connector.Order orderIn(Request request) {
        JsonNode body = Json.MAPPER.readTree(request.body());
        Map<String, String> metadata = new TreeMap<>();
        body.path("metadata").forEachEntry((name, value) -> metadata.put(name, value.asString()));
        String type = request.target().matches("/v1/[a-z]+s")
                ? request.target().substring(4, request.target().length() - 1)
                : "";
        String subject = switch (type) {
            case "authorization" -> "payment_method";
            case "capture", "void" -> "authorization";
            case "refund" -> "capture";
            default -> "destination";
        };
        return new Connector.Order(
                type,
                requireNonNullElse(request.headers().get("idempotency-key"), ""),
                body.path("reference").asString(""),
                body.path("amount").asLong(0),
                requireNonNullElse(request.headers().get(HttpGateway.CURRENCY_HEADER), ""),
                body.path(subject).asString(""),
                body.path("return_url").asString(""),
                body.path("destination_account").asString(""),
                metadata);
    }

    private void read(String target, Errand errand, Account account, Consumer<Response> then) {
        Connector calls = connector.calls();
        switch (target.split("\\?", 2)[0]) {
            case StatedProfile.PATH -> whenLogged(errand, account, () -> then.accept(profile(errand, account)));
            case "/v1/settlements" ->
                feed.read(
                        errand,
                        account,
                        Long.parseLong(parameter(target, "after")),
                        Integer.parseInt(parameter(target, "limit")),
                        then);
            case "/v1/holds" ->
                calls.holds(
                        errand,
                        parameter(target, "after"),
                        page -> then.accept(json(json -> {
                            json.writeArrayPropertyStart("references");
                            page.references().forEach(json::writeString);
                            Json.optional(json.writeEndArray(), "next", page.next());
                        })));
            case OPERATIONS -> {
                // An empty search counts only once the feed has been read up to about the same time.
                connector.hint(reactor, false);
                calls.search(
                        errand,
                        parameter(target, "reference"),
                        found -> then.accept(json(json -> Json.objects(
                                json,
                                "operations",
                                found,
                                each -> connector.sealed(each).write(json)))));
            }
            default ->
                calls.read(
                        errand,
                        URLDecoder.decode(target.substring(OPERATIONS.length() + 1), UTF_8),
                        found -> then.accept(json(connector.sealed(found)::write)));
        }
    }

    private static String parameter(String target, String name) {
        for (String pair : target.substring(target.indexOf('?') + 1).split("&")) {
            if (pair.startsWith(name + '=')) {
                String value = pair.substring(name.length() + 1);
                return value.contains("%") ? URLDecoder.decode(value, UTF_8) : value;
            }
        }
        return "";
    }

    /** No call goes out before the account is bound, and it isn't bound before its log has begun. So no payment can precede the log. */
    private void whenLogged(Errand errand, Account account, Runnable then) {
        Placement placement = reactor.view().hasPlacement() ? reactor.view().newest() : null;
        String bound = placement == null ? null : GatewayAccounts.of(placement).accountAt(0);
        if (placement == null || (bound != null && (bound.equals(account.id()) || !connector.mayStartEmpty()))) {
            then.run();
        } else if (!placement.isFounded() || !placement.featureLevel().atLeast(FeatureLevel.V0_7)) {
            errand.fail(Failure.NOT_SENT);
        } else {
            var present = new OpeningBalance.Present(
                    errand.nowMs() / 1000, reactor.loop().wallMs());
            OpeningBalance.Then begin = (sinceS, opening) -> begin(
                    new LogMessage.Begin(account.id(), sinceS, connector.mayStartEmpty(), opening),
                    placement,
                    errand,
                    then);
            if (placement.featureLevel().atLeast(FeatureLevel.V0_8)) {
                new OpeningBalance(connector.calls(), errand, present).read(begin);
            } else {
                begin.begin(present.datedS(), List.of());
            }
        }
    }

    private void begin(LogMessage.Begin begin, Placement placement, Errand errand, Runnable then) {
        reactor.router().write(LogShard.in(placement).id(), begin, answer -> {
            if (!(answer instanceof Answer.Ok ok)) {
                errand.fail(Failure.UNKNOWN);
            } else if (Reply.valueOf(ok.body()).text().equals(begin.account())) {
                then.run();
            } else {
                errand.fail(Failure.KEY_REFUSED);
            }
        });
    }

    private Response profile(Errand errand, Account account) {
        byte[] body = Json.object(json -> json.writeStringProperty("account", account.id())
                .writeNumberProperty("key_ttl_ms", connector.calls().keyTtlMs())
                .writeNumberProperty("held_up_ms", HELD_UP_MS)
                .writeNumberProperty("search_lag_ms", SEARCH_LAG_MS)
                .writeBooleanProperty("lists_captures", true)
                .writeBooleanProperty("promises_bounds", false)
                .writeBooleanProperty("one_capture", true));
        return new Response(200, Headers.of("date", HttpDates.format(errand.nowMs())), body);
    }

    @Override
    public void close() {
        provider.close();
    }
}
