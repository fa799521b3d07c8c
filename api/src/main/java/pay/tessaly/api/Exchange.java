package pay.tessaly.api;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.directory.SettingsReach;
import pay.tessaly.cluster.gather.ShardSurvey;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.SettingsLease;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.QueueShare;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.trace.SpanContext;
import pay.tessaly.engine.trace.Traced;
import pay.tessaly.engine.trace.Tracer;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Responder;
import pay.tessaly.http.Response;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.part.Permit;
import pay.tessaly.money.saga.Verdict;

/** One request on its way to an answer. It stays on the reactor that it came in on. */
public final class Exchange {
    private static final Answer AT_CAPACITY = Answer.overloaded(Answer.AT_CAPACITY);
    private static final Response AT_CAPACITY_RESPONSE = Problem.of(AT_CAPACITY).toResponse();

    private static final long CONFIRMATION_POLL_MS = 25;

    private final Reactor reactor;
    private final Consumer<Response> respond;
    private final Target target;
    private final RequestLog log;
    private final Admissions admission;
    private final ShardSurvey survey;
    private final SettingsReach reach;
    private final ReadBudget budget;
    private final Seal seal;
    private final long startedMs;

    // By the time of the answer the request has left the processor's cache, so these two are noted at the start.
    private final boolean isRead;
    private final boolean asksToWait;

    private final @Nullable SpanContext caller;

    /** Null unless the request is traced. Only a caller with a key can ask for that. */
    private Tracer.@Nullable Open span;

    private RequestLog.@Nullable Counted route;
    private @Nullable ApiKey key;
    private @Nullable Approval approval;
    private @Nullable Permit permit;
    private @Nullable Consumer<Runnable> undo;
    private @Nullable QueueShare newWork;
    private ReadBudget.@Nullable Reservation reservation;
    private Request request;
    private boolean answered;
    private Runnable handler = () -> {};
    private long versionAtStart;
    private boolean isRepeat;

    /** The commands that were sent and not refused, and whatever else may have changed something. */
    private int effects;

    Exchange(
            Reactor reactor,
            Request request,
            Consumer<Response> respond,
            RequestLog log,
            Admissions admission,
            ShardSurvey survey,
            SettingsReach reach,
            ReadBudget budget,
            Seal seal) {
        this.seal = seal;
        this.budget = budget;
        this.reach = reach;
        this.survey = survey;
        this.admission = admission;
        this.reactor = reactor;
        this.request = request;
        this.respond = respond;
        this.log = log;
        startedMs = reactor.loop().nowMs();
        target = new Target(request.target());
        isRead = request.method().equals("GET") || request.method().equals("HEAD");
        asksToWait = target.asksToWait();
        caller = SpanContext.parse(request.headers().get("traceparent"));
    }

    public Reactor reactor() {
        return reactor;
    }

    public Request request() {
        return request;
    }

    public Target target() {
        return target;
    }

    /** The newest that this node has heard of, saved or not. */
    public Placement placement() {
        return reactor.view().newest();
    }

    /** Runs the request's handler. It may run once more, if it refused by settings that turn out to be old. */
    void serve(Runnable whole) {
        handler = whole;
        versionAtStart = reactor.view().hasPlacement() ? placement().version() : 0;
        run(whole);
    }

    void routed(RequestLog.Counted found) {
        route = found;
    }

    /** The trace id in the caller's W3C traceparent header, if that is there and valid. */
    public @Nullable String traceId() {
        return caller == null ? null : caller.traceId();
    }

    void signIn(ApiKey presented) {
        key = presented;
        if (span == null && !isRepeat) {
            span = log.tracer().startRequest(caller);
        }
    }

    /** An approved request, to be made in its requester's name. In place of their limits, it is held to its approval. */
    Exchange onBehalfOf(Approval approved, Request saved, Consumer<Response> then) {
        var other = new Exchange(
                reactor, saved, answer -> run(() -> then.accept(answer)), log, admission, survey, reach, budget, seal);
        other.key = new ApiKey(approved.requester().key(), key().scope(), "", 0, ApiKey.State.LIVE, KeyLimits.NONE);
        other.approval = approved;
        return other;
    }

    /** Null unless this is made {@link #onBehalfOf} someone. */
    public @Nullable Approval approval() {
        return approval;
    }

    /** Its commands from here on make one change between them. */
    void carry(Permit given) {
        permit = given;
    }

    /** Its one effect so far is taken back by this command if the rest is refused, so that the refusal has saved nothing. */
    void undoIfTurnedAway(Shard shard, Encodable command) {
        undo = then -> reactor.router().write(shard.id(), command, answer -> {
            effects -= answer instanceof Answer.Ok ? 1 : 0;
            run(then);
        });
    }

    public Seal seal() {
        return seal;
    }

    Route route() {
        return requireNonNull(route).route();
    }

    /** The caller's key, on a route that needs one. */
    public ApiKey key() {
        return requireNonNull(key);
    }

    /** Never reused. It is {@code admin} for {@code TPAY_ADMIN_KEY}, and empty if no key was checked. */
    public String keyName() {
        return key == null ? "" : key.name();
    }

    public boolean isRead() {
        return isRead;
    }

    boolean asksToWait() {
        return asksToWait;
    }

    /** A segment of the path that must be an id. Nothing can have been saved under a bad one. */
    public String id(int segment, String name) {
        String text = target.segment(segment);
        if (!Ids.isValid(text)) {
            throw isRead() ? Problem.of(Verdict.NOT_FOUND) : Problem.invalid(name, Ids.RULE);
        }
        return text;
    }

    public Fields body(Set<String> known) {
        String encoding = request.headers().get("content-encoding");
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            throw new Problem(415, "unsupported_encoding", "the body must be sent without a Content-Encoding");
        }
        return Fields.parse(request.body(), known);
    }

    /**
     * The answer will be held back for long, so the request's body and headers are let go.
     *
     * @param hurry answers at once, when the client has gone or the node is stopping
     */
    public void hold(Runnable hurry) {
        request = new Request(request.method(), request.target(), Headers.NONE, new byte[0]);
        if (respond instanceof Responder responder) {
            responder.whenHurried(() -> run(hurry));
        }
    }

    public boolean isAnswered() {
        return answered;
    }

    /** Refuses a request that a node of an earlier release couldn't take part in, while there may be one. */
    public void requireLevel(FeatureLevel level) {
        if (!placement().featureLevel().atLeast(level)) {
            throw Problem.unavailable("this needs every node to run release " + level.release() + " or later");
        }
    }

    /** For new work, before any effort is spent on it. If the cluster has no time for it, the caller must send no command. */
    public boolean admitAt(Shard shard) {
        if (approval != null) {
            return true;
        }
        newWork = admission.shareAt(shard, route(), reactor.view(), startedMs);
        return newWork.admits(startedMs);
    }

    /** Answers 429. It throws nothing, since under overload most requests end here. */
    public void refuseAtCapacity() {
        refuse(Problem.of(AT_CAPACITY), AT_CAPACITY_RESPONSE);
    }

    public Admissions admissions() {
        return admission;
    }

    /** Commits a command and goes on with its result. Any refusal or error is answered from here. */
    public void write(Shard shard, Encodable command, Consumer<Decoder> then) {
        commit(shard.id(), command, ok -> ok.body().choice(Verdict.ALL) != Verdict.OK, answer -> {
            if (answer instanceof Answer.Refused) {
                // At a slow gateway most requests end here, so nothing is thrown.
                refuse(Problem.of(answer));
            } else {
                then.accept(open(answer));
            }
        });
    }

    /**
     * Like {@link #write}, for a caller that reads the answer itself. A client's first command is admitted here, unless its request was
     * by {@link #admitAt}. An admin's, a gateway's and an approved one are never refused.
     *
     * @param changedNothing whether the shard turned the command down
     */
    public void commit(int shard, Encodable command, Predicate<Answer.Ok> changedNothing, Consumer<Answer> then) {
        QueueShare queue = newWork;
        if (queue == null && approval == null && shard != Shard.DIRECTORY_ID && route().isOfClients()) {
            long nowMs = reactor.loop().nowMs();
            queue = admission.shareAt(placement().shard(shard), route(), reactor.view(), nowMs);
            if (effects == 0 && !queue.admits(nowMs)) {
                resume(() -> then.accept(AT_CAPACITY));
                return;
            }
        }
        TimedWrite timed = new TimedWrite(reactor, shard, queue);
        effects++;
        Encodable whole = permit == null ? command : permit.on(command);
        reactor.router()
                .write(
                        shard,
                        span == null || shard == Shard.DIRECTORY_ID
                                ? whole
                                : Traced.of(placement(), List.of(span.context()), whole),
                        changedNothing,
                        timed::endUnsaved,
                        answer -> run(() -> {
                            timed.end(answer instanceof Answer.Ok);
                            if (answer instanceof Answer.Refused
                                    || (answer instanceof Answer.Ok ok && changedNothing.test(ok))) {
                                effects--;
                            }
                            then.accept(answer);
                        }));
        timed.sent();
    }

    /** For a change that is made other than by {@link #commit}. From here on no answer says that nothing was saved. */
    public void noteEffect() {
        effects++;
    }

    public boolean hasEffects() {
        return effects > 0;
    }

    /** False while a key or a secret may have been withdrawn without this node knowing. */
    public boolean hasCurrentSettings() {
        return reactor.view().settings().isValid(startedMs);
    }

    /** Stricter than {@link #hasCurrentSettings}, for which most nodes may vouch while the directory decides without them. */
    public boolean hearsFromDirectory() {
        return reactor.view().settings().reachesDirectory(startedMs);
    }

    /** Goes on when a change that has just committed holds at every node, even at one that hasn't heard of it. */
    public void onceOldSettingsExpire(Runnable then) {
        onceOldSettingsCannotLast(() -> reactor.loop().schedule(SettingsLease.EXPIRED_EVERYWHERE_MS, () -> run(then)));
    }

    /** Goes on if every node has a change that has just committed, or will lose its lease. Otherwise it answers 504. */
    public void onceOldSettingsCannotLast(Runnable then) {
        reach.findLaggards(unlessLagging("the old key or secret may still work", then));
    }

    /** Goes on once every node that answers has a change that has just committed. It answers 504 if the others could work on without it. */
    public void onceSpread(Runnable then) {
        reach.spread(unlessLagging("it may not hold yet", then));
    }

    private Consumer<List<String>> unlessLagging(String harm, Runnable then) {
        return laggards -> resume(() -> {
            if (!laggards.isEmpty()) {
                throw new Problem(
                        504,
                        "outcome_unknown",
                        "the change is saved, but " + harm + " at " + String.join(", ", laggards)
                                + ", which can't be reached; reconnect or remove those nodes");
            }
            then.run();
        });
    }

    /**
     * Goes on once the {@link ReadBudget} has room, which the request keeps until its answer. Otherwise it answers 429.
     *
     * @param rows what it may cost, in entries of the journal
     */
    public void inBulk(int rows, Runnable then) {
        reservation = budget.reserve(
                rows,
                () -> run(then),
                () -> run(() -> {
                    throw Problem.of(Answer.overloaded("too many long reads are waiting at this node"));
                }));
    }

    ReadBudget budget() {
        return budget;
    }

    /** For an answer that takes long to write. That is done off the reactor, so it may use nothing that changes. */
    public void respondInBulk(Supplier<Response> answer) {
        budget.writer().execute(() -> {
            try {
                Response response = answer.get();
                resume(() -> respond(response));
            } catch (RuntimeException bug) {
                resume(() -> {
                    throw bug;
                });
            }
        });
    }

    /** Like {@link #write}, for a query. */
    public void read(Shard shard, Encodable query, Consumer<Decoder> then) {
        ask(shard, query, answer -> then.accept(open(answer)));
    }

    /** Like {@link #read}, for a caller that reads the answer itself. */
    public void ask(Shard shard, Encodable query, Consumer<Answer> then) {
        reactor.router().read(shard.id(), query, 0, answer -> run(() -> then.accept(answer)));
    }

    /** Asks every shard of a kind, and gives the answers in the shards' order. */
    public void readAll(String kind, Encodable query, Consumer<List<Decoder>> then) {
        readEach(placement().shards(kind), query, then);
    }

    /** Gives the answers in the shards' order. */
    public void readEach(List<Shard> shards, Encodable query, Consumer<List<Decoder>> then) {
        readApart(shards, _ -> query, then);
    }

    /** @param queries gives each shard's, by its place in the list */
    public void readApart(List<Shard> shards, IntFunction<Encodable> queries, Consumer<List<Decoder>> then) {
        BiConsumer<Shard, Answer> collector = collect(shards, then);
        for (int each = 0; each < shards.size(); each++) {
            Shard shard = shards.get(each);
            reactor.router().read(shard.id(), queries.apply(each), 0, answer -> collector.accept(shard, answer));
        }
    }

    /** Like {@link #readEach}, for most of the cluster's shards, and a query that changes nothing and has a short answer. */
    public void survey(List<Shard> shards, Encodable query, Consumer<List<Decoder>> then) {
        survey.read(reactor, shards, query, collect(shards, then));
    }

    private BiConsumer<Shard, Answer> collect(List<Shard> shards, Consumer<List<Decoder>> then) {
        if (shards.isEmpty()) {
            resume(() -> then.accept(List.of()));
        }
        Map<Integer, Decoder> answers = new HashMap<>();
        return (shard, answer) -> run(() -> {
            answers.put(shard.id(), open(answer));
            if (answers.size() == shards.size()) {
                then.accept(shards.stream()
                        .map(each -> requireNonNull(answers.get(each.id())))
                        .toList());
            }
        });
    }

    /** The body of an answer that has no verdict in front. */
    public static Decoder body(Answer answer) {
        if (answer instanceof Answer.Ok ok) {
            return ok.body();
        }
        throw Problem.of(answer);
    }

    /** The body of an answer, after its verdict. */
    public static Decoder open(Answer answer) {
        Decoder body = body(answer);
        Verdict verdict = body.choice(Verdict.ALL);
        if (verdict != Verdict.OK) {
            throw verdict == Verdict.ALREADY_PAID ? Problem.alreadyPaid(body.text()) : Problem.of(verdict);
        }
        return body;
    }

    public void json(int status, Consumer<JsonBuffer> fields) {
        respond(new Response(status, Headers.JSON, Json.object(fields)));
    }

    /** Only the first answer counts. */
    public void respond(Response response) {
        if (!answered && route != null && UnseenSwitch.holdsBack(reactor, route.route(), response)) {
            UnseenSwitch.await(this, response);
        } else if (!answered) {
            answered = true;
            if (reservation != null) {
                reservation.release();
            }
            log.answered(
                    this, route, response.status(), Math.max(0, reactor.loop().recentMs() - startedMs));
            if (span != null && route != null) {
                log.traced(this, route, span, response.status());
            }
            respond.accept(response);
        }
    }

    /** Refuses once the directory has confirmed this node's settings, or starts again if that brought newer ones. */
    private void refuseOnceConfirmed(Problem refusal, long deadlineMs) {
        if (answered || effects > 0) {
            refuse(refusal);
        } else if (reactor.view().settings().isConfirmedAfter(startedMs)) {
            if (placement().version() == versionAtStart) {
                refuse(refusal);
            } else {
                serveAgain();
            }
        } else if (reactor.loop().nowMs() >= deadlineMs
                || reactor.view().contacts().isCutOff()) {
            refuse(Problem.unavailable("this node can't reach the directory, so its settings may be old. By those, "
                    + refusal.getMessage()));
        } else {
            reactor.loop().schedule(CONFIRMATION_POLL_MS, () -> refuseOnceConfirmed(refusal, deadlineMs));
        }
    }

    private void serveAgain() {
        if (reservation != null) {
            reservation.release();
            reservation = null;
        }
        isRepeat = true;
        run(handler);
    }

    private void refuseBySettings(Problem refusal) {
        if (isRepeat) {
            refuse(refusal);
        } else {
            refuseOnceConfirmed(refusal, startedMs + reactor.view().settings().confirmationMs());
        }
    }

    private boolean restsOnSettings(Problem problem) {
        if (problem.isOfRetiredGateway()) {
            return true;
        }
        return (problem.status() == 404 || problem.status() == 409)
                && route != null
                && route.route().access() == Route.Access.ADMIN
                && !route.route().has(Route.Trait.NEEDS_NO_DIRECTORY);
    }

    private void refuse(Problem problem) {
        Problem shown = problem.status() == 404
                        && isRead()
                        && route != null
                        && route.route().access() == Route.Access.READ
                        && mayConcernLostHistory()
                ? problem.afterLoss()
                : problem;
        refuse(shown, shown.toResponse());
    }

    private boolean mayConcernLostHistory() {
        return Era.mayBeBeforeLoss(placement(), request.headers().get(Problem.ERA_HEADER));
    }

    void refuse(Problem problem, Response response) {
        boolean saysNothingIsSaved = problem.status() == 429 || problem.status() == 503;
        Consumer<Runnable> undoing = undo;
        if (effects == 1 && (saysNothingIsSaved || problem.status() < 500) && undoing != null) {
            undo = null;
            undoing.accept(() -> refuse(problem, response));
            return;
        }
        if (effects > 0 && saysNothingIsSaved) {
            refuse(new Problem(
                    504,
                    "outcome_unknown",
                    "a part of the request may be saved, so send it again: " + problem.getMessage()));
            return;
        }
        if (!answered) {
            log.refused(this, route, problem);
        }
        respond(response);
    }

    /** Like {@link #run}, from another reactor. */
    public void resume(Runnable step) {
        reactor.loop().execute(() -> run(step));
    }

    /** Runs one step. Nothing here holds any of a shard's state, so a bug fails this request and not the node. */
    public void run(Runnable step) {
        try {
            step.run();
        } catch (BySettings unconfirmed) {
            refuseBySettings(unconfirmed.refusal());
        } catch (Problem problem) {
            if (restsOnSettings(problem)) {
                refuseBySettings(problem);
            } else {
                refuse(problem);
            }
        } catch (RuntimeException bug) {
            log.failed(this, route, bug);
            respond(new Problem(500, "internal_error", "the node's log has the cause").toResponse());
        }
    }
}
