package pay.tessaly.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.ApiKey;
import pay.tessaly.api.ApprovedRequest;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.KeyLimits;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.approval.ApprovalCommand;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.approval.SavedRequest;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Verdict;

/**
 * Lists, approves and rejects what limited keys have asked for. An approver is any other key that could have made the same call.
 *
 * @param guarded by name, the routes whose requests may await approval
 */
public record ApprovalRoutes(Map<String, Route> guarded) {
    private static final String ONE = "/v1/approvals/{id}";

    public static List<Route> of(List<Route> others) {
        var routes = new ApprovalRoutes(others.stream()
                .filter(route -> route.has(Route.Trait.CHECKS_ALLOWANCE))
                .collect(Collectors.toMap(Route::name, route -> route)));
        return List.of(
                new Route("GET", "/v1/approvals", Route.Access.READ, routes::list).alsoFor(Scope.SUPPORT),
                new Route(
                                "GET",
                                ONE,
                                Route.Access.READ,
                                exchange -> routes.find(exchange, found -> answer(exchange, found)))
                        .alsoFor(Scope.SUPPORT),
                routes.decision("approve", routes::approve),
                routes.decision("reject", routes::reject),
                routes.decision("reopen", routes::reopen));
    }

    private Route decision(String verb, BiConsumer<Exchange, Approval> handler) {
        Consumer<Exchange> checked = exchange -> find(exchange, found -> {
            if (!mayMake(exchange, found)) {
                throw new Problem(
                        403,
                        "forbidden",
                        "a key with the scope " + exchange.key().scope().label() + " can't make this request itself");
            }
            handler.accept(exchange, found);
        });
        return new Route("POST", ONE + '/' + verb, Route.Access.FINANCE, checked)
                .judging("id")
                .alsoFor(Scope.PAYOUTS, Scope.ADJUSTMENTS, Scope.SUPPORT)
                .that(Route.Trait.CHECKS_AMOUNT, Route.Trait.CHECKS_ALLOWANCE);
    }

    private Route routeOf(Approval approval) {
        return requireNonNull(guarded.get(approval.request().route()));
    }

    private boolean mayMake(Exchange exchange, Approval approval) {
        return exchange.key().scope().allows(routeOf(approval));
    }

    /** A support key can't read the ledger, so it sees only refunds. */
    private boolean maySee(Exchange exchange, Approval approval) {
        return exchange.key().scope() != Scope.SUPPORT || mayMake(exchange, approval);
    }

    private void list(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        exchange.read(Allowance.home(exchange), Approvals.query(""), answer -> {
            List<Approval> open = answer.list(Approval::read).stream()
                    .filter(each -> maySee(exchange, each))
                    .toList();
            exchange.json(
                    200,
                    json -> Json.objects(json, "approvals", open, each -> {
                        show(each, json);
                        json.writeBooleanProperty("may_decide", mayMake(exchange, each));
                    }));
        });
    }

    private void find(Exchange exchange, Consumer<Approval> then) {
        exchange.requireLevel(FeatureLevel.V0_7);
        exchange.read(Allowance.home(exchange), Approvals.query(exchange.id(3, "id")), answer -> {
            Approval found = Approval.read(answer);
            if (!maySee(exchange, found)) {
                throw Problem.of(Verdict.NOT_FOUND);
            }
            then.accept(found);
        });
    }

    /** A refund's saved amount is only the platform's share, and a {@code max_amount} is for all of it. */
    private static void requireAmount(KeyLimits limits, SavedRequest request) {
        if (request.amount() == 0) {
            limits.requireNone("answer for a request that can let any amount be paid");
        } else {
            long stated = Json.MAPPER.readTree(request.body()).path("amount").asLong(0);
            limits.require(request.currency(), Math.max(request.amount(), stated));
        }
    }

    /** The approval commits first, so nothing is ever made that a rejection could still overtake. */
    private void approve(Exchange exchange, Approval found) {
        requireAmount(exchange.key().limits(), found.request());
        exchange.requireLevel(FeatureLevel.V0_8);
        if (!exchange.hearsFromDirectory()) {
            throw Problem.unavailable("this node can't reach the directory, which may have revoked the key that asked");
        }
        String id = found.request().id();
        String unfit = Stream.of(found.requester(), found.decider())
                .map(Requester::key)
                .filter(name -> found.status().isOpen() && !name.isEmpty() && !mayAnswerFor(exchange, name, found))
                .findFirst()
                .orElse(null);
        String why = "the key " + unfit + " is revoked, suspended or expired";
        if (unfit == null) {
            decide(exchange, found, new ApprovalCommand.Approve(id, Requesters.of(exchange)));
        } else if (found.status() == Approval.Status.APPROVED) {
            decide(exchange, found, new ApprovalCommand.GiveUp(id, "key_revoked " + why));
        } else {
            throw Problem.conflict("key_revoked", why + "; reject its request, and let another key reopen it");
        }
    }

    /** Whether the key still works. It throws if the request is beyond its {@code max_amount}, which release 0.7 could overlook. */
    private static boolean mayAnswerFor(Exchange exchange, String name, Approval found) {
        long wallMs = exchange.reactor().loop().wallMs();
        Optional<ApiKey> working = Stream.concat(Stream.of(ApiKey.ROOT), ApiKey.all(exchange.placement()).stream())
                .filter(key -> key.name().equals(name) && key.state() == ApiKey.State.LIVE && !key.isRetired(wallMs))
                .findFirst();
        if (found.request().amount() != 0) {
            working.ifPresent(key -> requireAmount(key.limits(), found.request()));
        }
        return working.isPresent();
    }

    private void reject(Exchange exchange, Approval found) {
        if (found.status() == Approval.Status.APPROVED) {
            exchange.requireLevel(FeatureLevel.V0_8);
        }
        decide(exchange, found, new ApprovalCommand.Reject(found.request().id(), Requesters.of(exchange)));
    }

    private void reopen(Exchange exchange, Approval found) {
        requireAmount(exchange.key().limits(), found.request());
        decide(exchange, found, new ApprovalCommand.Reopen(found.request().id(), Requesters.of(exchange)));
    }

    private void decide(Exchange exchange, Approval found, ApprovalCommand.Step step) {
        Consumer<Approval> show = now -> {
            if (step instanceof ApprovalCommand.Reject && now.status() == Approval.Status.COMPLETED) {
                throw Problem.of(Verdict.ALREADY_DECIDED);
            }
            answer(exchange, now);
        };
        if (exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8)) {
            new ApprovedRequest(exchange, routeOf(found), show).decide(found, step);
        } else {
            exchange.write(
                    Allowance.home(exchange),
                    PartTag.APPROVALS.address(step),
                    answer -> show.accept(Approval.read(answer)));
        }
    }

    private static void answer(Exchange exchange, Approval approval) {
        exchange.json(200, json -> show(approval, json));
    }

    public static void show(Approval approval, JsonBuffer json) {
        SavedRequest request = approval.request();
        json.writeStringProperty("id", request.id())
                .writeStringProperty("status", Json.name(approval.status()))
                .writeNumberProperty("version", approval.version())
                .writeStringProperty("cause", Json.name(approval.cause()));
        Json.optional(json, "currency", request.currency());
        if (request.amount() != 0) {
            json.writeNumberProperty("amount", request.amount());
        }
        json.writeObjectPropertyStart("request")
                .writeStringProperty("method", request.method())
                .writeStringProperty("path", request.path());
        if (!request.body().isEmpty()) {
            json.writeName("body").writeRawValue(request.body().getBytes(UTF_8));
        }
        json.writeEndObject();
        Requesters.write(approval.requester(), json);
        json.writeStringProperty("created_at", Json.time(approval.createdAtMs()));
        Json.optional(json, "expires_at", approval.status().isOpen() ? Json.time(approval.expiresAtMs()) : "");
        Json.optional(json, "decided_by", approval.decider().key());
        Json.optional(json, "decider_actor", approval.decider().actor());
        if (!approval.error().isEmpty()) {
            String[] error = approval.error().split(" ", 2);
            json.writeStringProperty("error_code", error[0]).writeStringProperty("error_detail", error[1]);
        }
    }
}
