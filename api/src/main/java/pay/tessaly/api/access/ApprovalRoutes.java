package pay.tessaly.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.ApiKey;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.http.Response;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.approval.ApprovalCommand;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.approval.SavedRequest;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Verdict;
import tools.jackson.databind.JsonNode;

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
                routes.decision(
                        "reject",
                        (exchange, found) -> commit(
                                exchange,
                                new ApprovalCommand.Reject(found.request().id(), Requesters.of(exchange)))),
                routes.decision("reopen", (exchange, found) -> {
                    requireAmount(exchange, found.request());
                    commit(exchange, new ApprovalCommand.Reopen(found.request().id(), Requesters.of(exchange)));
                }));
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

    private static void requireAmount(Exchange exchange, SavedRequest request) {
        if (request.amount() == 0) {
            exchange.key().limits().requireNone("answer for a request that can let any amount be paid");
        } else {
            exchange.key().limits().require(request.currency(), request.amount());
        }
    }

    /** The approval commits first, so nothing is ever made that a rejection could still overtake. */
    private void approve(Exchange exchange, Approval found) {
        requireAmount(exchange, found.request());
        if (found.status() == Approval.Status.AWAITING_APPROVAL
                && ApiKey.revocation(found.requester().key()).in(exchange.placement())) {
            throw Problem.conflict(
                    "key_revoked", "the key that asked for this was revoked; reject it, and let another key reopen it");
        }
        var approve = new ApprovalCommand.Approve(found.request().id(), Requesters.of(exchange));
        exchange.write(Allowance.home(exchange), PartTag.APPROVALS.address(approve), answer -> {
            Approval now = Approval.read(answer);
            if (now.status() == Approval.Status.APPROVED) {
                new Allowance(exchange)
                        .carryOut(
                                now,
                                routeOf(now),
                                made -> commit(
                                        exchange,
                                        new ApprovalCommand.Finish(now.request().id(), errorIn(made))));
            } else {
                answer(exchange, now);
            }
        });
    }

    /** Empty for a success. It throws if the request may yet succeed. */
    private static String errorIn(Response made) {
        if (made.status() / 100 == 2) {
            return "";
        }
        JsonNode problem = Json.MAPPER.readTree(made.body());
        String detail = problem.path("detail").asString("");
        if (made.status() >= 500 || made.status() == 429) {
            throw new Problem(
                    504,
                    "outcome_unknown",
                    "the approval is saved, but its request may not be made yet; send this again: " + detail);
        }
        return problem.path("code").asString("") + ' ' + detail;
    }

    private static void commit(Exchange exchange, ApprovalCommand command) {
        exchange.write(
                Allowance.home(exchange),
                PartTag.APPROVALS.address(command),
                answer -> answer(exchange, Approval.read(answer)));
    }

    private static void answer(Exchange exchange, Approval approval) {
        exchange.json(200, json -> show(approval, json));
    }

    public static void show(Approval approval, JsonBuffer json) {
        SavedRequest request = approval.request();
        json.writeStringProperty("id", request.id())
                .writeStringProperty("status", Json.name(approval.status()))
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
        Json.optional(
                json,
                "expires_at",
                approval.status() == Approval.Status.AWAITING_APPROVAL ? Json.time(approval.expiresAtMs()) : "");
        Json.optional(json, "decided_by", approval.decider().key());
        Json.optional(json, "decider_actor", approval.decider().actor());
        if (!approval.error().isEmpty()) {
            String[] error = approval.error().split(" ", 2);
            json.writeStringProperty("error_code", error[0]).writeStringProperty("error_detail", error[1]);
        }
    }
}
