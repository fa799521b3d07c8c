package pay.tessaly.api.finance;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.AuditedRequest;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.GatewayJson;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.RulesForNew;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Valid;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.Schedule;
import pay.tessaly.money.finance.Tally;
import pay.tessaly.money.finance.Terms;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Verdict;

/** Payout runs and their schedules. */
public final class RunRoutes {
    private static final String RUN = "/v1/payout-runs/{id}";
    private static final String SCHEDULE = "/v1/payout-schedules/{id}";

    public static final List<Route> ALL = List.of(
            new Route("PUT", RUN, Access.FINANCE, RunRoutes::start)
                    .judging("id", "gateway")
                    .alsoFor(Scope.PAYOUTS)
                    .that(Trait.CHECKS_ALLOWANCE),
            new Route("GET", RUN, Access.READ, RunRoutes::read),
            new Route("POST", RUN + "/cancel", Access.FINANCE, RunRoutes::cancel)
                    .alsoFor(Scope.PAYOUTS)
                    .judging("id")
                    .that(Trait.MOVES_NO_MONEY),
            new Route("GET", "/v1/payout-runs", Access.READ, RunRoutes::list),
            new Route("PUT", SCHEDULE, Access.FINANCE, RunRoutes::addSchedule)
                    .judging("id", "gateway")
                    .alsoFor(Scope.PAYOUTS)
                    .that(Trait.CHECKS_ALLOWANCE),
            new Route("GET", SCHEDULE, Access.READ, RunRoutes::readSchedule),
            new Route("DELETE", SCHEDULE, Access.FINANCE, RunRoutes::stopSchedule)
                    .alsoFor(Scope.PAYOUTS)
                    .judging("id")
                    .that(Trait.MOVES_NO_MONEY),
            new Route("GET", "/v1/payout-schedules", Access.READ, RunRoutes::listSchedules));

    private RunRoutes() {}

    private static void start(Exchange exchange) {
        String id = id(exchange, Run.MAX_ID_CHARS);

        Terms terms = terms(exchange, exchange.body(Set.of("currency", "minimum", "gateway", "group")));

        new RulesForNew(exchange, Ledgers.home(exchange), new Query.OfFinance(Subject.RUN.of(id)))
                .check(
                        () -> {
                            new CardCheck(exchange).newlyChecked("id", id);
                            requirePayer(exchange, terms);
                        },
                        _ -> true,
                        () -> onceAllowed(
                                exchange,
                                Subject.RUN.of(id),
                                terms,
                                () -> write(exchange, new FinanceCommand.StartRun(id, terms))));
    }

    private static void onceAllowed(Exchange exchange, FinanceQuery find, Terms terms, Runnable then) {
        new Allowance(exchange, Ledgers.home(exchange))
                .checkIfNew(new Query.OfFinance(find), terms.currency(), 0, then);
    }

    private static void requirePayer(Exchange exchange, Terms terms) {
        if (lacksPayer(exchange, terms)) {
            throw Problem.of(Verdict.GATEWAY_RETIRED);
        }
    }

    private static boolean lacksPayer(Exchange exchange, Terms terms) {
        return GatewayRoster.of(exchange.placement()).payers(terms.gateway()).isEmpty();
    }

    private static void cancel(Exchange exchange) {
        screenId(exchange, Subject.RUN, id -> write(exchange, new FinanceCommand.CancelRun(id)));
    }

    private static void screenId(Exchange exchange, Subject subject, Consumer<String> then) {
        String id = exchange.id(3, "id");
        Ledgers.screenNames(exchange, Ledgers.home(exchange), subject.of(id), List.of(id), () -> then.accept(id));
    }

    /** The answer has no progress yet: reading that could fail, and the write has succeeded. */
    private static void write(Exchange exchange, FinanceCommand command) {
        Ledgers.write(exchange, Ledgers.home(exchange), command, answer -> {
            Run run = Run.read(answer);
            Runnable respond = () -> exchange.json(run.isFinal() ? 200 : 202, json -> show(exchange, run, json));
            if (command instanceof FinanceCommand.CancelRun && !run.isFinal()) {
                NoticeWait.await(exchange, respond);
            } else {
                respond.run();
            }
        });
    }

    private static void read(Exchange exchange) {
        Ledgers.askHome(exchange, Subject.RUN.of(exchange.id(3, "id")), answer -> {
            Run run = Run.read(answer);
            RunTallies.read(exchange, List.of(run), tallies -> {
                if (run.isFinal()) {
                    exchange.json(200, json -> show(exchange, run, tallies, json));
                } else {
                    exchange.readAll(
                            ShardKinds.LEDGER,
                            new Query.OfFinance(Subject.SWEEP.of(run.id())),
                            answers -> showOpen(exchange, run, tallies, answers));
                }
            });
        });
    }

    private static void showOpen(Exchange exchange, Run run, RunTallies tallies, List<Decoder> answers) {
        List<Progress> parts = new ArrayList<>();
        answers.forEach(answer -> parts.add(Progress.read(answer)));
        boolean held = answers.stream().anyMatch(Decoder::flag);
        exchange.json(200, json -> {
            show(exchange, run, tallies, json);
            json.writeBooleanProperty("gateway_retired", lacksPayer(exchange, run.terms()));
            progress(Progress.sum(parts), json.writeBooleanProperty("on_hold", held));
        });
    }

    private static void list(Exchange exchange) {
        Ledgers.askHome(
                exchange,
                Subject.RUNS.page(Ledgers.after(exchange), Ledgers.limit(exchange)),
                page -> RunTallies.read(
                        exchange,
                        page.fork().list(Run::read),
                        tallies -> Ledgers.showPage(
                                exchange, "runs", page, Run::read, (run, json) -> show(exchange, run, tallies, json))));
    }

    private static void show(Exchange exchange, Run run, RunTallies tallies, JsonBuffer json) {
        show(exchange, run, json);
        tallies.show(run, json);
    }

    private static void show(Exchange exchange, Run run, JsonBuffer json) {
        show(GatewayRoster.of(exchange.placement()), run, json);
    }

    public static void show(GatewayRoster roster, Run run, JsonBuffer json) {
        String ending = run.canceled() ? "canceled" : "completed";
        String going = run.canceled() ? "canceling" : "running";
        json.writeStringProperty("id", run.id()).writeStringProperty("status", run.isFinal() ? ending : going);
        show(roster, run.terms(), json);
        Json.optional(json, "schedule", run.schedule());
        json.writeStringProperty("payout_id", Run.PAYOUT_PREFIX + run.id())
                .writeStringProperty("created_at", Json.time(run.createdAtMs()));
        if (run.isFinal()) {
            progress(run.progress(), json.writeStringProperty("finished_at", Json.time(run.finishedAtMs())));
        }
    }

    private static void progress(Progress progress, JsonBuffer json) {
        json.writeNumberProperty("accounts", progress.accounts()).writeNumberProperty("examined", progress.examined());
        Progress.Fate.ALL.forEach(fate -> show(Json.name(fate), progress.of(fate), json));
    }

    static void show(String name, Tally tally, JsonBuffer json) {
        json.writeObjectPropertyStart(name)
                .writeNumberProperty("count", tally.count())
                .writeNumberProperty("amount", tally.amount())
                .writeEndObject();
    }

    private static void addSchedule(Exchange exchange) {
        String id = id(exchange, Schedule.MAX_ID_CHARS);

        Fields body = exchange.body(
                Set.of("currency", "minimum", "gateway", "group", "every_s", "first_at", "cron", "time_zone"));
        Schedule.Plan plan = ScheduleFields.read(exchange, body, terms(exchange, body));
        new RulesForNew(exchange, Ledgers.home(exchange), new Query.OfFinance(Subject.SCHEDULE.of(id)))
                .check(
                        () -> {
                            new CardCheck(exchange).newlyChecked("id", id);
                            ScheduleFields.requireClearCron(body);
                            requireTimesIfRestored(exchange, body);
                            requirePayer(exchange, plan.terms());
                        },
                        saved -> Schedule.read(saved).plan().cron().equals(plan.cron()),
                        () -> {
                            FinanceCommand.AddSchedule add = ScheduleFields.toAdd(exchange, id, plan);
                            onceAllowed(
                                    exchange,
                                    Subject.SCHEDULE.of(id),
                                    plan.terms(),
                                    () -> writeSchedule(exchange, add));
                        });
    }

    /** Counted from now, a schedule of the lost cluster's would get other times, and its pending payouts wouldn't be found. */
    private static void requireTimesIfRestored(Exchange exchange, Fields body) {
        if (!body.has("first_at")
                && !body.has("cron")
                && !RecoveryStage.of(exchange.placement()).hasResumed()) {
            throw new Problem(
                    422,
                    "first_at_needed",
                    "first_at is needed until `tpay recover --resume`. If the lost cluster had this schedule, give its first time"
                            + " there, or its pending payouts can be paid again");
        }
    }

    private static void writeSchedule(Exchange exchange, FinanceCommand.AddSchedule add) {
        String request = AuditedRequest.of(exchange, ScheduleFields.chosenFor(add));
        exchange.write(
                Ledgers.home(exchange),
                Requesters.signWithRequest(exchange, request, new LedgerCommand.OfFinance(add)),
                answer -> {
                    if (Schedule.read(answer.fork()).stopped()) {
                        throw new Problem(
                                409,
                                "already_stopped",
                                "the schedule with this id was stopped; a new one needs a new id");
                    }
                    showSchedule(exchange, answer);
                });
    }

    private static void stopSchedule(Exchange exchange) {
        screenId(
                exchange,
                Subject.SCHEDULE,
                id -> Ledgers.write(
                        exchange,
                        Ledgers.home(exchange),
                        new FinanceCommand.StopSchedule(id),
                        answer -> showSchedule(exchange, answer)));
    }

    private static void readSchedule(Exchange exchange) {
        Ledgers.askHome(exchange, Subject.SCHEDULE.of(exchange.id(3, "id")), answer -> showSchedule(exchange, answer));
    }

    private static void listSchedules(Exchange exchange) {
        Ledgers.askHome(
                exchange,
                Subject.SCHEDULES.of(""),
                answer -> exchange.json(
                        200,
                        json -> Json.objects(
                                json, "schedules", answer.list(Schedule::read), each -> show(exchange, each, json))));
    }

    private static void showSchedule(Exchange exchange, Decoder answer) {
        exchange.json(200, json -> show(exchange, Schedule.read(answer), json));
    }

    private static void show(Exchange exchange, Schedule schedule, JsonBuffer json) {
        json.writeStringProperty("id", schedule.id())
                .writeStringProperty("status", schedule.stopped() ? "stopped" : "active");
        show(exchange, schedule.plan().terms(), json);
        ScheduleFields.write(schedule.plan(), json);
        Json.optional(json, "next_at", schedule.stopped() ? "" : Json.time(schedule.nextAtMs()));
    }

    private static Terms terms(Exchange exchange, Fields body) {
        return new Terms(
                body.currency("currency"),
                body.whole("minimum", 0, Split.MAX_AMOUNT, 0),
                GatewayJson.wanted(exchange, body),
                body.has("group") ? group(exchange, body.text("group")) : "");
    }

    static String group(Exchange exchange, String name) {
        exchange.requireLevel(FeatureLevel.V0_7);
        return Valid.id("group", name);
    }

    static void show(Exchange exchange, Terms terms, JsonBuffer json) {
        show(GatewayRoster.of(exchange.placement()), terms, json);
    }

    private static void show(GatewayRoster roster, Terms terms, JsonBuffer json) {
        if (terms.gateway().isRecorded()) {
            GatewayJson.write(terms.gateway(), "", roster, json);
        }
        json.writeStringProperty("currency", terms.currency()).writeNumberProperty("minimum", terms.minimum());
        Json.optional(json, "group", terms.group());
    }

    private static String id(Exchange exchange, int maxChars) {
        String id = exchange.id(3, "id");
        if (id.length() > maxChars) {
            throw Problem.invalid(
                    "id", "must be at most " + maxChars + " characters, since payout ids are made from it");
        }
        return id;
    }
}
