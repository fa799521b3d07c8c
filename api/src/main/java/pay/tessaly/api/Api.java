package pay.tessaly.api;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.gather.ShardSurvey;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Request;

/** Finds a request's route, checks its key, and runs it. */
public final class Api {
    private static final Set<String> PROBED = Set.of("/", "/readyz", "/healthz");

    private final Node node;
    private final String adminKey;
    private final Seal seal;
    private final List<Route> routes;
    private final Admissions admission;
    private final ShardSurvey survey;
    private final List<Wakefulness> wakefulnesses;
    private final List<ReadBudget> budgets;

    public Api(Node node, String adminKey, Seal seal, List<Route> routes) {
        this.seal = seal;
        this.node = node;
        this.adminKey = adminKey;
        this.routes = routes.stream().map(StoredTexts::guard).toList();
        survey = new ShardSurvey(node.reactors().getFirst(), node.scatterGather());
        node.scatterGather().offer(survey);
        wakefulnesses = node.reactors().stream()
                .map(each -> new Wakefulness(each.loop()))
                .toList();
        budgets = node.reactors().stream()
                .map(each -> new ReadBudget(each.loop(), node.newWorker()))
                .toList();
        admission = new Admissions(node.reactors().stream().map(Reactor::loop).toList());
    }

    public Handler on(Reactor reactor, Meters meters, boolean accessLog) {
        RequestLog log = new RequestLog(meters, accessLog);
        RouteTree<RequestLog.Counted> templates = new RouteTree<>();
        routes.forEach(route -> templates.add(route.path(), log.count(route)));
        Keyring keys = new Keyring(reactor.view(), adminKey);
        Wakefulness wakefulness = wakefulnesses.get(reactor.index());
        ReadBudget budget = budgets.get(reactor.index());
        return (request, respond) -> {
            Exchange exchange = new Exchange(
                    reactor, asProbe(request), respond, log, admission, survey, node.settingsReach(), budget, seal);
            exchange.serve(() -> handle(exchange, find(exchange, templates, keys), keys, wakefulness));
        };
    }

    /** HAProxy checks health with OPTIONS, and with {@code OPTIONS /} unless it is given a path. */
    private static Request asProbe(Request request) {
        if (!request.method().equals("OPTIONS") || !PROBED.contains(request.target())) {
            return request;
        }
        return Request.get(request.target().equals("/") ? "/readyz" : request.target(), request.headers());
    }

    private void handle(Exchange exchange, Route route, Keyring keys, Wakefulness wakefulness) {
        Route.Access access = route.access();
        if (access != Route.Access.OPEN && access != Route.Access.GATEWAY) {
            Scope scope = authenticate(exchange, keys, access).scope();
            if (!scope.allows(route)) {
                throw new Problem(403, "forbidden", "a key with the scope " + scope.label() + " can't make this call");
            }
            if (!route.has(Route.Trait.NEEDS_NO_DIRECTORY)
                    && !ApiKey.ROOT.equals(exchange.key())
                    && !exchange.hearsFromDirectory()) {
                throw Problem.unavailable(
                        "this node can't reach the directory, which may have revoked this key; TPAY_ADMIN_KEY works here");
            }
            if (route.evadesAllowance() && exchange.key().limits().hasAllowance()) {
                throw new Problem(403, "forbidden", "a key with a daily_amount can't make this call");
            }
            if (route.isUnbounded()) {
                exchange.key().limits().requireNone("make this call, which can let any amount be paid");
            }
        }
        if (access != Route.Access.OPEN && access != Route.Access.SETUP && !node.isFounded()) {
            throw Problem.unavailable(node.whyNotReady());
        }
        if (!exchange.isRead()
                && !route.has(Route.Trait.SERVES_IN_STANDBY)
                && StandbySetting.isOn(exchange.placement())) {
            String why = "the cluster was restored, and waits for `tpay promote`";
            throw access == Route.Access.ADMIN ? new Problem(409, "not_promoted", why) : Problem.unavailable(why);
        }
        if (!exchange.isRead()
                && !route.path().startsWith("/v1/cluster")
                && ArchiveMove.isAwaited(exchange.placement())) {
            throw Problem.unavailable(
                    "the cluster was founded with an archive that isn't on yet; let `tpay init` finish, or go without by `tpay archive cancel`");
        }
        if (access == Route.Access.GATEWAY && !exchange.hearsFromDirectory()) {
            throw Problem.unavailable("this node can't reach the directory, so its webhook secret may be old");
        }
        // A callback tells of a fact, which is never out of date.
        if (!exchange.isRead() && access != Route.Access.GATEWAY && wakefulness.hasJustWoken()) {
            throw Problem.unavailable("this node has just woken from a stall, and can't tell how old this request is");
        }
        if (!exchange.isRead() && access == Route.Access.ADMIN) {
            // Some of these name their actor only once they have acted.
            var _ = Requesters.of(exchange);
            SeenVersion.require(exchange);
        }
        route.handler().accept(exchange);
    }

    private static Route find(Exchange exchange, RouteTree<RequestLog.Counted> templates, Keyring keys) {
        String method = exchange.isRead() ? "GET" : exchange.request().method();
        RequestLog.Counted found =
                templates.find(exchange.target(), each -> each.route().method().equals(method));
        if (found != null) {
            exchange.routed(found);
            return found.route();
        }
        Set<String> allowed = new TreeSet<>();
        templates
                .all(exchange.target())
                .forEach(each -> allowed.add(each.route().method()));
        if (allowed.contains("GET")) {
            allowed.add("HEAD");
        }
        if (exchange.request().target().startsWith("/v1/")) {
            authenticate(exchange, keys, Route.Access.ADMIN);
        }
        throw allowed.isEmpty()
                ? Problem.notFound("there is no such call")
                : Problem.methodNotAllowed(String.join(", ", allowed));
    }

    private static ApiKey authenticate(Exchange exchange, Keyring keys, Route.Access access) {
        String header = exchange.request().headers().get("authorization");
        // A cluster that has yet to be founded has no stored keys.
        boolean isCurrent = exchange.hasCurrentSettings()
                || (access == Route.Access.SETUP && !exchange.reactor().view().hasPlacement());
        ApiKey key = keys.find(header);
        if (!isCurrent && header != null && !ApiKey.ROOT.equals(key)) {
            throw Problem.unavailable("this node is out of touch with the cluster, so only TPAY_ADMIN_KEY works here");
        }
        if (key == null) {
            Problem unknown =
                    new Problem(401, "unauthorized", "the Authorization header must be Bearer and a valid key");
            throw Keyring.mayBeStored(header) && exchange.reactor().view().hasPlacement()
                    ? new BySettings(unknown)
                    : unknown;
        }
        if (key.state() == ApiKey.State.REVOKED) {
            throw new Problem(401, "unauthorized", "this key was revoked");
        }
        exchange.signIn(key);
        if (key.limits().expiresAtMs() != KeyLimits.NEVER
                && exchange.reactor().loop().wallMs() >= key.limits().expiresAtMs()) {
            throw new Problem(401, "unauthorized", "this key has expired");
        }
        if (key.state() != ApiKey.State.LIVE) {
            throw new BySettings(new Problem(
                    401,
                    "unauthorized",
                    "this key is suspended, since the cluster was restored; an admin can run `tpay keys reinstate`"));
        }
        return key;
    }
}
