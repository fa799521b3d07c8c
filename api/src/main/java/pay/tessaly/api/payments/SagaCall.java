package pay.tessaly.api.payments;

import static java.util.Objects.requireNonNull;

import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.RulesForNew;
import pay.tessaly.api.SingleReads;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Transfer;
import pay.tessaly.money.saga.Verdict;

/** A request about one saga. It answers with the saga, after the wait that the request asks for. */
final class SagaCall<S extends Saga> {
    private static final int MAX_WAIT_S = 60;

    /** A wait is made in parts, so that a shard soon forgets a client who has left. */
    static final long MAX_HOLD_MS = 10_000;

    static final long NO_WAIT = Long.MIN_VALUE;

    private static final long RETRY_MS = 100;
    /** Less than a client waits for an answer. */
    private static final long TRACE_WAIT_MS = 3000;

    private static final Pattern SECONDS = Pattern.compile("[0-9]+(\\.[0-9]*)?|\\.[0-9]+");

    private final Exchange exchange;
    private final Shard shard;
    private final String key;
    private boolean hasSaga;
    private final BiFunction<String, Decoder, S> reader;
    private final BiConsumer<S, JsonBuffer> view;
    private final Query.Until until;
    private final long deadlineMs;
    /** If the call is about one leg, its wait and its status code go by that. */
    private Query.@Nullable AwaitLeg leg;

    /** What ends the wait while a checkout isn't authorized, if not what the request names. */
    private Query.@Nullable Until beforeAuthorized;

    private Runnable rulesIfUntraced = () -> {};

    /** Null until the wait begins. */
    private @Nullable S latest;

    SagaCall(
            Exchange exchange,
            Shard shard,
            String key,
            BiFunction<String, Decoder, S> reader,
            BiConsumer<S, JsonBuffer> view) {
        this.exchange = exchange;
        this.shard = shard;
        this.key = key;
        this.reader = reader;
        this.view = view;
        deadlineMs = deadlineOf(exchange);
        until = switch (exchange.target().parameter("until")) {
            case null -> Query.Until.FINAL;
            case "final" -> Query.Until.FINAL;
            case "authorized" -> forCheckout(Query.Until.AUTHORIZED);
            case "action" -> forCheckout(Query.Until.ACTION);
            default -> throw Problem.invalid("until", "must be action, authorized or final");
        };
    }

    SagaCall<S> aboutLeg(String seller) {
        leg = new Query.AwaitLeg(key, seller, 0);
        return this;
    }

    /** When the request's wait ends, or {@link #NO_WAIT}. */
    static long deadlineOf(Exchange exchange) {
        String wait = exchange.target().parameter("wait");
        if (wait != null && !(SECONDS.matcher(wait).matches() && Double.parseDouble(wait) <= MAX_WAIT_S)) {
            throw Problem.invalid("wait", "must be a number of seconds from 0 to " + MAX_WAIT_S);
        }
        return wait == null ? NO_WAIT : exchange.reactor().loop().nowMs() + (long) (Double.parseDouble(wait) * 1000);
    }

    private Query.Until forCheckout(Query.Until asked) {
        return shard.kind().equals(ShardKinds.CHECKOUT) && !Saga.hasOwner(key) ? asked : Query.Until.FINAL;
    }

    /** The shopper can't act until this call has answered, so its wait ends at a challenge, and at a decline that another card may follow. */
    void stopAtChallenge() {
        beforeAuthorized = Query.Until.ACTION;
    }

    /** The same for a shopper who is back from a challenge. */
    void stopAtDecline() {
        if (until != Query.Until.ACTION && exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8)) {
            beforeAuthorized = Query.Until.DECIDED;
        }
    }

    private Query.Until until(S saga) {
        return beforeAuthorized != null && !Query.Until.AUTHORIZED.test(saga) ? beforeAuthorized : until;
    }

    /** If the cluster has no time for new work, this answers 429 and returns false. */
    boolean admit() {
        boolean hasRoom = hasRoom();
        if (!hasRoom) {
            exchange.refuseAtCapacity();
        }
        return hasRoom;
    }

    /** See {@link Exchange#admitAt}. */
    boolean hasRoom() {
        return exchange.admitAt(shard);
    }

    /** For a write that there is no room for. A repeat needs none, since a read can answer it. */
    void showIfSaved(Predicate<S> isSame) {
        exchange.ask(shard, asItIs(), answer -> {
            Decoder saved = answer instanceof Answer.Ok ok ? ok.body() : null;
            if (saved != null
                    && saved.choice(Verdict.ALL) == Verdict.OK
                    && isSame.test(reader.apply(key, saved.fork()))) {
                onSaga(saved);
            } else {
                exchange.refuseAtCapacity();
            }
        });
    }

    private Query asItIs() {
        return new Query.Find(key, Query.Until.NOW, 0);
    }

    /** See {@link RulesForNew}. */
    void checkIfNew(Runnable rules, Predicate<S> isSame, Runnable then) {
        new RulesForNew(exchange, shard, asItIs())
                .checkPayment(rules, saved -> isSame.test(reader.apply(key, saved)), waiting -> {
                    rulesIfUntraced = waiting;
                    then.run();
                });
    }

    /** See {@link Allowance#checkIfNew}. */
    void checkAllowance(String currency, long amount, Runnable then) {
        new Allowance(exchange, shard, Saga.hasOwner(key) ? Saga.ownerOf(key) : key)
                .checkIfNew(asItIs(), currency, amount, then);
    }

    void write(Command command) {
        boolean cancels = command instanceof CheckoutCommand.CancelLeg
                || (command instanceof CheckoutCommand.Signal signal
                        && signal.action() == CheckoutCommand.Action.CANCEL);
        exchange.requireLevel(command.since());
        exchange.write(shard, Requesters.sign(exchange, command), cancels ? this::onCancel : this::onSaga);
        trace();
    }

    /** A cancel is confirmed only once no restore can overlook it. */
    private void onCancel(Decoder answer) {
        if (Query.Until.TRACED.test(reader.apply(key, answer.fork()))) {
            onSaga(answer);
        } else {
            exchange.reactor()
                    .router()
                    .await(
                            shard.id(),
                            leftMs -> new Query.Find(key, Query.Until.TRACED, leftMs),
                            TRACE_WAIT_MS,
                            later -> exchange.run(() -> confirmCancel(later)));
        }
    }

    private void confirmCancel(Answer answer) {
        Decoder saga = answer instanceof Answer.Ok ? Exchange.open(answer) : null;
        if (saga == null || !Query.Until.TRACED.test(reader.apply(key, saga.fork()))) {
            throw new Problem(504, "outcome_unknown", "the gateway has yet to confirm the void; send the cancel again");
        }
        onSaga(saga);
    }

    void write(CheckoutCommand.Submit submit, ResentPayments resent) {
        resent.ifNeeded(exchange, rulesIfUntraced).write(exchange, shard, submit, this::onSaga);
        trace();
    }

    void write(Transfer transfer, ResentPayments resent) {
        write(transfer, resent, then -> then.accept(transfer));
    }

    void write(Transfer transfer, ResentPayments resent, PaymentWrites.Completion completion) {
        resent.ifNeeded(exchange, rulesIfUntraced).write(exchange, shard, transfer, completion, this::onSaga);
        trace();
    }

    private void trace() {
        String traceId = exchange.traceId();
        if (traceId != null) {
            exchange.reactor().router().read(shard.id(), new Instruction.Trace(key, traceId), 0, _ -> {});
        }
    }

    void read() {
        SingleReads.read(exchange, shard, asItIs(), this::onSaga);
    }

    /** Whether its write is known to be saved, or never to be. */
    boolean isWritten() {
        return hasSaga || (exchange.isAnswered() && !exchange.hasEffects());
    }

    private void onSaga(Decoder answer) {
        hasSaga = true;
        awaitFrom(reader.apply(key, answer));
    }

    /** The saga is saved, so from here on no failure may become an error: the worst is an early answer. */
    private void awaitFrom(S saga) {
        Reactor reactor = exchange.reactor();
        if (deadlineMs == NO_WAIT
                || (leg == null ? until(saga) : leg).test(saga)
                || awaitsOtherLegs(saga)
                || reactor.loop().nowMs() >= deadlineMs) {
            show(saga);
            return;
        }
        if (exchange.isAnswered()) {
            return;
        }
        if (latest == null) {
            exchange.hold(() -> show(requireNonNull(latest)));
        }
        latest = saga;
        long holdMs = Math.clamp(deadlineMs - reactor.loop().nowMs(), 1, MAX_HOLD_MS);
        reactor.router()
                .await(
                        shard.id(),
                        leftMs -> leg == null
                                ? new Query.Find(key, until(saga), leftMs)
                                : new Query.AwaitLeg(key, leg.seller(), leftMs),
                        holdMs,
                        answer -> exchange.run(() -> {
                            switch (answer) {
                                case Answer.Ok _ -> onSaga(Exchange.open(answer));
                                case Answer.Refused refused when refused.overloaded() -> show(saga);
                                case Answer.Refused _
                                when reactor.view().contacts().isCutOff() -> show(saga);
                                default -> awaitAgain(saga);
                            }
                        }));
    }

    /** The capture of such a leg can't get further for days, so it is answered at once. A read may wait all the same. */
    private boolean awaitsOtherLegs(S saga) {
        return leg != null
                && !exchange.isRead()
                && saga instanceof Checkout checkout
                && checkout.awaitsOtherLegs(checkout.order().legOf(leg.seller()));
    }

    private void awaitAgain(S saga) {
        Loop loop = exchange.reactor().loop();
        loop.schedule(Math.clamp(deadlineMs - loop.nowMs(), 0, RETRY_MS), () -> exchange.run(() -> awaitFrom(saga)));
    }

    private void show(S saga) {
        exchange.json(
                exchange.isRead() || (leg == null ? saga.isFinal() : leg.test(saga)) ? 200 : 202,
                json -> view.accept(saga, json));
    }
}
