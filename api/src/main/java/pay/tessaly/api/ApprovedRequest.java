package pay.tessaly.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;
import pay.tessaly.backoffice.audit.ApprovalEnd;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.approval.ApprovalCommand;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.approval.Making;
import pay.tessaly.money.approval.SavedRequest;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Verdict;
import tools.jackson.databind.JsonNode;

/**
 * Takes a decision on an approval, and then an approved request to its end. Several callers may do so at once.
 *
 * @param route that of the request
 * @param then gets the approval, once that is no longer approved
 */
public record ApprovedRequest(Exchange exchange, Route route, Consumer<Approval> then) {
    /** Takes the caller's decision. A copy that comes after another of the same call decides nothing, since the approval may have been reopened. After a restore, what was approved is repeated from its own record. */
    public void decide(Approval seen, ApprovalCommand.Step step) {
        SingleChange.write(
                exchange,
                Allowance.home(exchange),
                "",
                Requesters.signWithRequest(
                        exchange,
                        step instanceof ApprovalCommand.Approve ? "" : AuditedRequest.of(exchange),
                        PartTag.APPROVALS.address(ApprovalCommand.InRound.of(seen, step))),
                this::goOn,
                () -> exchange.read(
                        Allowance.home(exchange),
                        Approvals.query(step.id()),
                        answer -> afterOtherCopy(Approval.read(answer), step)));
    }

    /** The other copy may have decided since this one read the approval. */
    private void afterOtherCopy(Approval now, ApprovalCommand.Step step) {
        if (!step.decides(now.status())) {
            take(now, step);
        } else if (now.status() == Approval.Status.APPROVED) {
            throw new Problem(504, "outcome_unknown", "the request is being given up; send this again");
        } else {
            throw Problem.of(Verdict.ALREADY_DECIDED);
        }
    }

    /** Commits the step, and then whatever follows from it. */
    private void take(Approval seen, ApprovalCommand.Step step) {
        exchange.write(
                Allowance.home(exchange),
                PartTag.APPROVALS.address(ApprovalCommand.InRound.of(seen, step)),
                this::goOn);
    }

    private void goOn(Decoder answer) {
        Approval now = Approval.read(answer);
        if (now.status() != Approval.Status.APPROVED) {
            then.accept(now);
            return;
        }
        Making making = Making.read(answer);
        if (!making.isGivenUp()) {
            make(
                    now,
                    error -> take(now, new ApprovalCommand.GiveUp(now.request().id(), error)));
        } else if (making.isTraced()) {
            end(now, making);
        } else {
            // It gets no permit any more, so this only finds what release 0.7 may have made.
            make(now, _ -> end(now, making));
        }
    }

    /** Runs the request's own handler, so that it meets every rule as that stands now. */
    private void make(Approval approved, Consumer<String> ifRefused) {
        SavedRequest saved = approved.request();
        Headers headers = Headers.of(
                Problem.ERA_HEADER,
                saved.era(),
                SeenVersion.HEADER,
                Long.toString(exchange.placement().version()));
        var request =
                new Request(saved.method(), saved.path(), headers, saved.body().getBytes(UTF_8));
        Exchange inner = exchange.onBehalfOf(approved, request, made -> {
            if (made.status() / 100 == 2) {
                take(approved, new ApprovalCommand.Finish(saved.id(), ""));
            } else {
                ifRefused.accept(errorIn(made));
            }
        });
        inner.serve(() -> route.handler().accept(inner));
    }

    /** It throws if the request may yet succeed. */
    private static String errorIn(Response refusal) {
        JsonNode problem = Json.MAPPER.readTree(refusal.body());
        String detail = problem.path("detail").asString("");
        if (refusal.status() >= 500 || refusal.status() == 429) {
            throw new Problem(
                    504,
                    "outcome_unknown",
                    "the approval is saved, but its request may not be made yet; approve it again, or reject it: "
                            + detail);
        }
        return problem.path("code").asString("") + ' ' + detail;
    }

    private void end(Approval approved, Making making) {
        Consumer<Answer> ended = answer -> exchange.run(() -> then.accept(Approval.read(Exchange.open(answer))));
        new ApprovalEnd(exchange.reactor().router(), Allowance.home(exchange).id(), approved, making, ended).run();
    }
}
