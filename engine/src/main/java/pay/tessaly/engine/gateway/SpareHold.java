package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.LaterSearches;
import pay.tessaly.money.checkout.SpareOperation;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;

/**
 * Releases one hold that its checkout doesn't use: it voids the hold, and then refunds any {@link EarlyCaptures early
 * capture} of it. Neither a void nor the refund of a whole capture can move money twice, so only their ids are saved, for the search.
 */
final class SpareHold {
    private static final String REASON = "spare_hold";

    /** A refund gets this many keys at the watch's pace, and then one for each pause. */
    private static final int PROMPT_KEYS = 20;

    private static final long PAUSE_MS = 60_000;

    /** This long after its checkout, a capture whose refunds are all declined stays a break. A chargeback may have taken its money. */
    private static final long GIVE_UP_MS = 7 * 24 * 3_600_000L;

    private final CallDispatcher dispatcher;
    private final GatewayScheduler scheduler;
    private final String hold;
    private final Set<String> kept = new HashSet<>();
    private long voidedMs = Long.MAX_VALUE;
    private long pausedUntilMs = Long.MIN_VALUE;
    private @Nullable AbsenceProof absence;
    private int chargesDone;
    private int attempt = 1;
    private boolean busy;
    private boolean released;

    SpareHold(CallDispatcher dispatcher, GatewayScheduler scheduler, String hold) {
        this.scheduler = scheduler;
        this.dispatcher = dispatcher;
        this.hold = hold;
    }

    boolean isReleased() {
        return released;
    }

    /** Goes on until an answer brings no progress. Until the checkout is final, it may yet count a capture as its own. */
    void proceed(Checkout checkout) {
        if (busy || dispatcher.loop().nowMs() < pausedUntilMs) {
            return;
        }
        if (voidedMs == Long.MAX_VALUE) {
            undo(
                    checkout,
                    Kind.VOID,
                    hold,
                    0,
                    () -> voidedMs = dispatcher.loop().nowMs());
        } else if (!mayHaveEarlyCaptures(checkout) || !checkout.steps().isCharge(chargeOf(checkout))) {
            released = true;
        } else if (!checkout.steps().needsCard(chargeOf(checkout))) {
            nextCharge();
            proceed(checkout);
        } else if (checkout.isFinal()) {
            lookForCapture(checkout);
        }
    }

    private boolean mayHaveEarlyCaptures(Checkout checkout) {
        return !checkout.order().manualCapture()
                && !checkout.order().mayFailOver()
                && !checkout.order().allowsAttempts()
                && dispatcher.gateways().of(checkout).place() == scheduler.place();
    }

    private void lookForCapture(Checkout checkout) {
        GatewayCall capture = checkout.steps().firstCapture(chargeOf(checkout), hold, 0);
        AbsenceProof proof = absence == null ? dispatcher.absenceProof(capture) : absence;
        absence = proof;
        long provableMs = voidedMs + gateway().profile().searchMarginMs(Kind.CAPTURE);
        boolean isLateEnough = dispatcher.loop().nowMs() >= provableMs;
        proof.afterCanaries(
                voidedMs,
                () -> ask(gateway()::lookUp, capture, found -> {
                    if (found
                                    instanceof
                                    GatewayResult.Decided(boolean succeeded, String operation, String _, long _, long _)
                            && succeeded
                            && !operation.equals(
                                    checkout.steps().capture(chargeOf(checkout)).operation())) {
                        undo(checkout, Kind.REVERSAL, operation, capture.amount(), this::nextCharge);
                    } else if (found instanceof GatewayResult.Decided
                            || ((found == GatewayResult.Nothing.NOT_FOUND
                                            || found == GatewayResult.Nothing.REFERENCE_TAKEN)
                                    && isLateEnough
                                    && proof.vouchedMs() >= voidedMs)) {
                        nextCharge();
                        proceed(checkout);
                    }
                }));
    }

    /** It takes a seller's place in the reference of the call that undoes this operation. */
    static String nameOf(String operation) {
        return "spare-" + UUID.nameUUIDFromBytes(operation.getBytes(UTF_8));
    }

    private int chargeOf(Checkout checkout) {
        return checkout.steps().firstCharge() + chargesDone;
    }

    private void nextCharge() {
        chargesDone++;
        attempt = 1;
        absence = null;
    }

    /**
     * A key is kept until it fails, so that a replay shows what became of a pending operation. A refund that succeeded unseen
     * has every later one declined, so each decline searches for {@link EarlierAttempt one}.
     */
    private void undo(Checkout checkout, Kind kind, String subject, long amount, Runnable onSuccess) {
        var ref = new OperationRef(kind, checkout.key(), nameOf(subject), attempt);
        var call = new GatewayCall(
                ref,
                GatewayNumber.of(scheduler.place() + 1),
                0,
                amount,
                checkout.order().currency(),
                subject,
                new GatewayCall.Undoing(REASON));
        Runnable done = () -> {
            attempt = 1;
            onSuccess.run();
            proceed(checkout);
        };
        keep(checkout, subject);
        sendOnceArchived(call, answer -> {
            if (answer instanceof GatewayResult.Decided decided) {
                keep(checkout, decided.operation());
            } else if (answer instanceof GatewayResult.Pending pending) {
                keep(checkout, pending.operation());
            }
            if (answer.isSuccess()) {
                done.run();
            } else if (answer instanceof GatewayResult.Decided || answer == GatewayResult.Nothing.KEY_SPOILED) {
                pausedUntilMs = ++attempt > PROMPT_KEYS ? dispatcher.loop().nowMs() + PAUSE_MS : Long.MIN_VALUE;
            }
            if (kind == Kind.REVERSAL && answer instanceof GatewayResult.Decided && !answer.isSuccess()) {
                ask(gateway()::search, EarlierAttempt.of(call, dispatcher.feed()), earlier -> {
                    if (earlier.isSuccess()
                            || (attempt > PROMPT_KEYS
                                    && dispatcher.loop().wallMs() - checkout.changedAtMs() > GIVE_UP_MS)) {
                        done.run();
                    }
                });
            }
        });
    }

    private void keep(Checkout checkout, String operation) {
        if (dispatcher.level().atLeast(FeatureLevel.V0_6) && kept.add(operation)) {
            dispatcher.leader().propose(LaterSearches.found(new SpareOperation(checkout.key(), operation)));
        }
    }

    /** A restored cluster must agree that the hold is spare, and that the capture isn't the checkout's own. */
    private void sendOnceArchived(GatewayCall call, Consumer<GatewayResult> then) {
        if (busy) {
            return;
        }
        busy = true;
        dispatcher.leader().gate().whenArchived(() -> {
            busy = false;
            if (dispatcher.mayCall()) {
                ask(scheduler::sendOnce, call, then);
            }
        });
    }

    private void ask(
            BiConsumer<GatewayCall, Consumer<GatewayResult>> request, GatewayCall call, Consumer<GatewayResult> then) {
        if (busy) {
            return;
        }
        long askedMs = dispatcher.loop().nowMs();
        busy = true;
        request.accept(call, answer -> {
            busy = false;
            scheduler.observeUnqueued(answer, askedMs);
            if (dispatcher.mayCall()) {
                then.accept(answer);
            }
        });
    }

    private Gateway gateway() {
        return scheduler.gateway();
    }
}
