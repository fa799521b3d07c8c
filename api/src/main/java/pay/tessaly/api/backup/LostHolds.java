package pay.tessaly.api.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.payments.ResentPayments;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.EveryGateway;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.OpenHolds;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.SpareHolds;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * Frees the money that a lost cluster reserved for orders which nobody sent again. That waits for the finish, since until then a repeat of the
 * order may take its hold up. Each call can be repeated.
 */
public record LostHolds(GatewayLinks links, Function<Reactor, Gateways> gateways) {
    private static final String PATH = "/v1/restore/holds";
    private static final int MAX_LISTED = 100;
    private static final long LIST_TIMEOUT_MS = 4000;

    /** The id of the cluster whose operator has given the providers' whole lists. Each restore changes the id. */
    private static final Setting<Long> LISTED_IN = Setting.number("holds-listed-in");

    private record Listed(String text, OperationRef ref) {}

    public List<Route> routes() {
        return List.of(
                new Route("GET", PATH, Route.Access.ADMIN, this::list),
                new Route("POST", PATH, Route.Access.ADMIN, this::release).judging("references"));
    }

    private void list(Exchange exchange) {
        requireFinished(exchange);
        GatewayEntry entry = GatewayRoster.of(exchange.placement())
                .named(Objects.requireNonNullElse(exchange.target().parameter("gateway"), ""));
        if (entry == null) {
            throw Problem.notFound("there is no such gateway");
        }
        String after = Objects.requireNonNullElse(exchange.target().parameter("after"), "");
        HttpGateway.Endpoint client = links.to(entry, exchange.reactor());
        client.send(OpenHolds.request(links.flags().key(), after), LIST_TIMEOUT_MS, answer -> {
            client.close();
            exchange.run(() -> {
                boolean wasListed = LISTED_IN
                        .findIn(exchange.placement())
                        .equals(Optional.of(exchange.placement().clusterId()));
                OpenHolds page =
                        wasListed && answer.status() == 404 ? new OpenHolds(List.of(), "") : OpenHolds.in(answer);
                if (page == null || (!after.isEmpty() && page.next().equals(after))) {
                    String detail = "the gateway " + entry.name() + " doesn't list its open authorizations";
                    throw answer.status() == 404
                            ? new Problem(
                                    409,
                                    "holds_unlisted",
                                    detail
                                            + ", so those of lost orders are still on their cards; get the providers' lists for `tpay recover --finish --holds FILE`")
                            : Problem.unavailable(detail);
                }
                List<String> own = page.references().stream()
                        .filter(each -> holdOf(exchange, each) != null)
                        .toList();
                exchange.json(200, json -> {
                    json.writePOJOProperty("references", own)
                            .writeBooleanProperty("more", !page.next().isEmpty());
                    Json.optional(json, "next", page.next());
                });
            });
        });
    }

    private static @Nullable OperationRef holdOf(Exchange exchange, String reference) {
        OperationRef ref = new References(exchange.placement().clusterName()).parse(OpenHolds.referenceIn(reference));
        return ref != null && ref.kind() == OperationRef.Kind.AUTHORIZATION ? ref : null;
    }

    private void release(Exchange exchange) {
        requireFinished(exchange);
        Fields body = exchange.body(Set.of("references"));
        if (!body.has("references")) {
            new DirectoryWrites(exchange)
                    .configure(
                            LISTED_IN,
                            exchange.placement().clusterId(),
                            () -> exchange.onceSpread(() -> releaseFirst(exchange, List.of())));
            return;
        }
        List<Listed> refs = new ArrayList<>();
        for (String reference : body.texts("references")) {
            OperationRef ref = holdOf(exchange, reference);
            if (ref == null) {
                throw body.invalid(
                        "references[" + refs.size() + ']',
                        "must be that of an authorization of this cluster, as in "
                                + exchange.placement().clusterName() + ":a:CHECKOUT::1");
            }
            refs.add(new Listed(reference, ref));
        }
        if (refs.size() > MAX_LISTED) {
            throw body.invalid("references", "must be at most " + MAX_LISTED);
        }
        List<Listed> lost = new ArrayList<>();
        Fanout.forEach(
                refs,
                (listed, next) -> ifSpare(exchange, listed, next, () -> {
                    lost.add(listed);
                    next.run();
                }),
                () -> releaseFirst(exchange, lost));
    }

    /** Only one, so that no rate limit can make a call fail again and again. The answer names the others. */
    private void releaseFirst(Exchange exchange, List<Listed> lost) {
        List<String> left = lost.stream().skip(1).map(Listed::text).toList();
        Consumer<List<GatewayOperation>> release = holds -> Fanout.forEach(
                holds,
                (hold, done) -> send(exchange, lost.getFirst().ref.owner(), hold, done),
                () -> exchange.json(
                        200,
                        json -> json.writeNumberProperty("voided", holds.size()).writePOJOProperty("left", left)));
        if (lost.isEmpty()) {
            release.accept(List.of());
        } else {
            findIfLost(exchange, lost.getFirst(), release);
        }
    }

    /** A checkout is saved before its authorization leaves, so one that is still unknown after the search didn't make what that shows. */
    private void findIfLost(Exchange exchange, Listed listed, Consumer<List<GatewayOperation>> then) {
        OperationRef ref = listed.ref;
        BiConsumer<GatewayResult, List<GatewayOperation>> take = (result, found) -> exchange.run(() -> {
            if (found.isEmpty()) {
                throw result == GatewayResult.Nothing.NOT_FOUND
                        ? new Problem(409, "not_shown", "no gateway shows an authorization of " + ref.owner())
                        : Problem.unavailable("a gateway's search doesn't answer");
            }
            ifSpare(
                    exchange,
                    listed,
                    () -> then.accept(List.of()),
                    () -> then.accept(found.stream()
                            .filter(each -> each.traceStatus() != Trace.Status.DECLINED)
                            .toList()));
        });
        var everyGateway = new EveryGateway(gateways.apply(exchange.reactor()), true);
        String operation = OpenHolds.idIn(listed.text);
        if (operation.isEmpty()) {
            everyGateway.search(ref, take);
        } else {
            everyGateway.search(ref, operation, take);
        }
    }

    /** An order that is made again can't find a challenge that no search shows, and gets another once the gateway has forgotten its key. */
    private static void ifSpare(Exchange exchange, Listed listed, Runnable ifWanted, Runnable then) {
        String id = listed.ref.owner();
        String operation = OpenHolds.idIn(listed.text);
        Shard owner = exchange.placement().owner(ShardKinds.CHECKOUT, id);
        Query find = new Query.Find(id, Query.Until.NOW, 0);
        Runnable compare = () -> exchange.read(
                owner, find, saved -> (hasAnother(Checkout.read(id, saved), operation) ? then : ifWanted).run());
        ResentPayments.ifUnknown(exchange, owner, find, operation.isEmpty() ? ifWanted : compare, then);
    }

    /** An attempt that has yet to be answered may still turn out to have this one. */
    private static boolean hasAnother(Checkout checkout, String operation) {
        Challenge challenge = checkout.challenge();
        String own = challenge == null ? checkout.steps().authorization().operation() : challenge.operation();
        return !own.equals(operation)
                && (challenge != null || !checkout.steps().authorization().isOpen());
    }

    /** A second void does no harm, and a key may have stored an error, so each has a key of its own. */
    private void send(Exchange exchange, String checkout, GatewayOperation hold, Runnable done) {
        OperationRef ref = SpareHolds.voidOf(checkout, hold.id());
        int attempt = exchange.reactor().loop().random().nextInt(1, Integer.MAX_VALUE);
        var call = new GatewayCall(
                new OperationRef(ref.kind(), checkout, ref.part(), attempt),
                hold.gateway(),
                0,
                0,
                hold.currency().toUpperCase(Locale.ROOT),
                hold.id(),
                new GatewayCall.Undoing("lost_order"));
        gateways.apply(exchange.reactor())
                .of(hold.gateway(), checkout)
                .sendOnce(
                        call,
                        answer -> exchange.run(() -> {
                            if (!answer.isSuccess() && !(answer instanceof GatewayResult.Pending)) {
                                throw new Problem(
                                        504,
                                        "outcome_unknown",
                                        "the gateway didn't confirm the void for " + checkout + "; send this again");
                            }
                            done.run();
                        }));
    }

    private static void requireFinished(Exchange exchange) {
        if (!PayoutGate.isFinishAsked(exchange.placement())) {
            throw new Problem(409, "not_reconciled", "run `tpay recover --finish` first");
        }
        if (!RecoveryStage.hasOutwaited(exchange.placement())) {
            throw Problem.notFound("no restore of this cluster has lost history");
        }
    }
}
