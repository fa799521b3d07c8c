package pay.tessaly.engine.gateway;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.part.AuditLog;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Step;

/**
 * An operator's word on a stuck call, which its shard's leader acts on. It is repeated until the call is settled. The
 * word that a call failed is committed before it is answered, so that no later leader sends the call again.
 *
 * @param ref its attempt is 0 for whichever is the latest
 * @param operation the gateway's id of the call's operation, or empty to say that there is none
 */
public record ManualSettlement(OperationRef ref, String operation) implements Encodable {
    private static final long COMMIT_POLL_MS = 10;

    public enum Status {
        OPEN,
        SUCCEEDED,
        DECLINED,
        /** This attempt moved no money, and the step has gone on under a new key. */
        REPLACED,
        NO_SUCH_CALL,
        /** The gateway's operation of that id isn't this call's. */
        WRONG_OPERATION,
        GATEWAY_SILENT,
        /** The gateway has the call's operation, and has yet to decide it. */
        PENDING_AT_GATEWAY,
        /** A restored cluster holds the call back. */
        HELD,
        /** The leader changed before the word was committed. Since V0_4. */
        UNSAVED;

        static final List<Status> ALL = List.of(values());
    }

    /** @param operation the gateway's id, if the call is settled with one */
    public record Report(Status status, int attempt, String operation) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.choice(status).number(attempt).text(operation);
        }

        public static Report read(Decoder in) {
            return new Report(in.choice(Status.ALL), in.count(), in.text());
        }
    }

    /** Whether the leader has taken the word, or the call has ended as it says. */
    public boolean isTakenIn(Report report) {
        return switch (report.status) {
            case OPEN -> true;
            case SUCCEEDED -> report.operation.equals(operation);
            case DECLINED, REPLACED -> operation.isEmpty();
            default -> false;
        };
    }

    /** The command that files it in the audit log. The word is repeated until the call has ended, and listed once. */
    public static Encodable filing(Act act, Report report) {
        return AuditLog.file(act.type() + ' ' + report.attempt + ' ' + act.id(), act);
    }

    public void carryOut(SagaStateMachine book, CallDispatcher dispatcher, Consumer<Report> then) {
        boolean isTransfer = ref.kind() == OperationRef.Kind.REFUND || ref.kind() == OperationRef.Kind.PAYOUT;
        Saga saga = book.find(isTransfer ? Saga.key(ref.owner(), ref.part()) : ref.owner());
        Step step = stepIn(saga);
        if (saga == null || step == null || step.isUnused() || ref.attempt() > step.attempt()) {
            then.accept(new Report(Status.NO_SUCH_CALL, 0, ""));
        } else if (ref.attempt() != 0 && ref.attempt() < step.attempt()) {
            then.accept(new Report(Status.REPLACED, ref.attempt(), ""));
        } else if (step.isOpen() && saga.isIdle()) {
            then.accept(new Report(Status.PENDING_AT_GATEWAY, step.attempt(), ""));
        } else if (!step.isOpen()) {
            then.accept(new Report(
                    step.hasSucceeded() ? Status.SUCCEEDED : Status.DECLINED, step.attempt(), step.operation()));
        } else {
            var open = new OperationRef(ref.kind(), ref.owner(), ref.part(), step.attempt());
            settle(dispatcher, open, status -> then.accept(new Report(status, open.attempt(), "")));
        }
    }

    private void settle(CallDispatcher dispatcher, OperationRef open, Consumer<Status> then) {
        InFlightCall inFlightCall = dispatcher.find(open);
        if (inFlightCall == null) {
            then.accept(Status.HELD);
        } else if (operation.isEmpty()) {
            if (inFlightCall.failByOperator()) {
                awaitWord(dispatcher, open, then);
            } else {
                then.accept(Status.PENDING_AT_GATEWAY);
            }
        } else {
            GatewayScheduler scheduler = inFlightCall.scheduler;
            scheduler.readInTurn(observer -> scheduler.gateway().read(inFlightCall.call(), operation, gatewayResult -> {
                observer.accept(gatewayResult);
                if (gatewayResult instanceof GatewayResult.Decided decided) {
                    inFlightCall.decide(decided.toOutcome(open));
                }
                then.accept(
                        switch (gatewayResult) {
                            case GatewayResult.Decided _ -> Status.OPEN;
                            case GatewayResult.Pending _ -> Status.PENDING_AT_GATEWAY;
                            case GatewayResult.Nothing.MISMATCH, GatewayResult.Nothing.REJECTED ->
                                Status.WRONG_OPERATION;
                            case GatewayResult.Nothing _, GatewayResult.Throttled _ -> Status.GATEWAY_SILENT;
                        });
            }));
        }
    }

    private static void awaitWord(CallDispatcher dispatcher, OperationRef open, Consumer<Status> then) {
        if (!dispatcher.longProofs().lacksWord(open)) {
            then.accept(Status.OPEN);
        } else if (dispatcher.mayCall()) {
            dispatcher.loop().schedule(COMMIT_POLL_MS, () -> awaitWord(dispatcher, open, then));
        } else {
            then.accept(Status.UNSAVED);
        }
    }

    private @Nullable Step stepIn(@Nullable Saga saga) {
        return switch (saga) {
            case Checkout checkout ->
                ref.kind() == OperationRef.Kind.AUTHORIZATION
                                && !ref.part().equals(checkout.steps().attemptPart())
                        ? null
                        : checkout.steps().find(ref.kind(), checkout.steps().chargeOf(ref.part()));
            case Refund refund -> refund.step();
            case Payout payout -> payout.step();
            case null, default -> null;
        };
    }

    @Override
    public void write(Encoder out) {
        ref.write(out);
        out.text(operation);
    }

    public static ManualSettlement read(Decoder in) {
        return new ManualSettlement(OperationRef.read(in), in.text());
    }
}
