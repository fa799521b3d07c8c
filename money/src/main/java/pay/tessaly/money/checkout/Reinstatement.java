package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.checkout.Checkout.Reason;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Step;

/**
 * Gives a checkout the outcome that its whole record at the gateway shows. A step with no {@link Trace} was never made.
 *
 * <ul>
 *   <li>A void or a reversal shows that it was undone, and why. Only the void of legs that ended alone doesn't.
 *   <li>Otherwise it is sold if every capture was made, whatever became of them later.
 *   <li>An authorization or capture that was due and never made stays so. The lost cluster can't have shown that
 *       checkout or leg as sold, but may have shown it as failed.
 * </ul>
 *
 * @param traces at most one for each step, apart from reversals
 */
record Reinstatement(Checkout checkout, List<Trace> traces, Context context) {
    /**
     * Takes the authorization and the captures. A checkout with reversals must not become final before they are taken,
     * so it counts one more unposted entry until {@link #end}.
     */
    void begin() {
        checkout.unposted += hasReversals() ? 1 : 0;
        Step authorization = steps().authorization();
        Trace hold = find(Kind.AUTHORIZATION, NO_LEG);
        Trace voiding = find(Kind.VOID, NO_LEG);
        steps().skipsVoidKeys = voiding == null;
        if (checkout.awaitsShopper() && traces.stream().allMatch(each -> each.equals(hold))) {
            // The wait has its own rules for a pass. A failure that came too late would have been followed by a void.
            if (hold != null && hold.status() == Trace.Status.DECLINED) {
                settleHold();
            } else if (hold != null && hold.wasMade() && checkout.perLeg() != null) {
                // These captures were due at the pass, and one that failed alone leaves no void.
                PerLeg.of(checkout).declineUnopened(checkout, context);
            } else if (isChargedAtItsPass() && context.level().atLeast(FeatureLevel.V0_6)) {
                // The lost cluster may have confirmed a cancel without making a void. If the shopper now passed the
                // challenge, the card would be charged before the shop could say so again.
                undo(Reason.TIMED_OUT);
            }
            return;
        }
        if (authorization.isOpen() && hold == null) {
            undo(Reason.TIMED_OUT);
        } else if (authorization.isOpen() && hold != null && !hold.wasMade()) {
            if (voiding != null) {
                undo(reasonOf(voiding));
            } else if (hold.status() == Trace.Status.DECLINED) {
                undo(Reason.AUTHORIZATION_DECLINED);
            } else if (checkout.order().threeDSecure() != null
                    && context.level().atLeast(FeatureLevel.V0_6)) {
                // Its challenge's deadline is lost, and may have passed.
                undo(Reason.TIMED_OUT);
            }
        } else if (checkout.phase() != Phase.UNDOING && hasLegsThatEndAlone(voiding) && !wasUndoneUnheld(voiding)) {
            endLegs(voiding);
        } else {
            captureOrUndo();
        }
    }

    private boolean isChargedAtItsPass() {
        PerLeg asked = checkout.perLeg();
        return asked == null
                ? !checkout.awaitsCaptureRequest()
                : !asked.awaitsOtherLegs(steps()) && legs().anyMatch(leg -> asked.state(leg) == PerLeg.State.CAPTURING);
    }

    private boolean hasLegsThatEndAlone(@Nullable Trace voiding) {
        boolean isShown = traces.stream().anyMatch(each -> LegTerms.isLabelOf(checkout.order(), each.reason()))
                || (voiding != null && voiding.reason().startsWith(PerLeg.LEGS));
        return checkout.perLeg() != null || (isShown && checkout.awaitsCaptureRequest());
    }

    /** A leg that needs no card is sold as soon as the funds are held. So a void that says that nothing was sold came before that, unless it shows that the leg failed with the order's one capture. */
    private boolean wasUndoneUnheld(@Nullable Trace voiding) {
        PerLeg known = checkout.perLeg();
        boolean failedTogether =
                steps().oneCapture && voiding != null && voiding.reason().startsWith(PerLeg.LEGS);
        return known != null
                && !failedTogether
                && soldNothing(voiding)
                && legs().anyMatch(leg -> known.state(leg) == PerLeg.State.CAPTURING
                        && !checkout.order().needsCard(leg));
    }

    private static boolean soldNothing(@Nullable Trace voiding) {
        return voiding != null && !voiding.reason().equals(PerLeg.LEGS_ENDED);
    }

    private void captureOrUndo() {
        Trace sign = traces.stream()
                .filter(each -> each.ref().kind() == Kind.VOID || each.ref().kind() == Kind.REVERSAL)
                .findFirst()
                .orElse(null);
        if (checkout.order().manualCapture()
                && !checkout.captureAsked
                && charges().anyMatch(charge -> find(Kind.CAPTURE, charge) != null)) {
            // The lost cluster's clock for this capture began earlier, so this never gives up sooner than it would
            // have.
            checkout.captureAsked = true;
            checkout.deadlineMs = context.nowMs() + checkout.order().timeoutS() * 1000L;
        }
        if (sign != null || checkout.phase() == Phase.UNDOING) {
            undo(sign == null ? checkout.reason() : reasonOf(sign));
        } else if (!checkout.awaitsCaptureRequest() && !charges().allMatch(this::isCapturedOrPending)) {
            undo(charges().anyMatch(this::isDeclined) ? Reason.CAPTURE_DECLINED : Reason.TIMED_OUT);
        } else {
            settleHold();
            if (checkout.phase() == Phase.HELD && checkout.captureAsked) {
                checkout.advance(context);
            }
            charges().forEach(charge -> settle(Kind.CAPTURE, charge));
        }
    }

    private boolean isCapturedOrPending(int charge) {
        return steps().isPaid(charge) || (find(Kind.CAPTURE, charge) != null && !isDeclined(charge));
    }

    private boolean isDeclined(int charge) {
        Trace capture = find(Kind.CAPTURE, charge);
        return capture != null && capture.status() == Trace.Status.DECLINED;
    }

    /** A void shows that no leg was left waiting, but not whether one was canceled or expired.
     * Nor does it show whether a leg that needs no card was sold, so that one waits for its call to be sent again. */
    private void endLegs(@Nullable Trace voiding) {
        settleHold();
        charges().forEach(charge -> {
            Trace capture = find(Kind.CAPTURE, charge);
            LegTerms terms = capture == null ? null : LegTerms.ofLabel(capture.reason());
            if (capture != null && charge == NO_LEG && LegDecisions.isLabelOf(checkout.order(), capture.reason())) {
                LegDecisions.repeat(capture.reason(), checkout, context);
            } else if (capture != null && terms != null) {
                long emptied = LegTerms.emptiedBefore(capture.reason());
                PerLeg.capture(checkout, steps().partOf(charge), terms, emptied, context);
            }
        });
        if (voiding != null && hadExpired(voiding)) {
            PerLeg.of(checkout).expire(context);
            checkout.advance(context);
        } else if (voiding != null) {
            checkout.waitingLegs().stream()
                    .filter(leg -> leg.card() > 0 || soldNothing(voiding))
                    .forEach(leg -> PerLeg.cancel(checkout, leg.seller(), context));
            if (!checkout.waitingLegs().isEmpty() && steps().voiding().isUnused()) {
                steps().voiding().open(checkout.createdAtMs);
            }
        }

        charges().forEach(charge -> {
            Trace capture = find(Kind.CAPTURE, charge);
            if (capture == null) {
                settleUnmade(Kind.CAPTURE, charge, Outcome.Result.DECLINED);
            } else if (soldNothing(voiding)) {
                // It may have a row, if its failure overtook its success.
                StepOutcomes.settle(checkout, capture.asDeclined().outcome(attemptOf(Kind.CAPTURE, charge)), context);
            } else {
                settle(Kind.CAPTURE, charge);
            }
        });
        if (voiding != null && checkout.phase() == Phase.UNDOING) {
            steps().reason = reasonOf(voiding);
        }
    }

    private boolean hadExpired(Trace voiding) {
        return reasonOf(voiding) == Reason.TIMED_OUT
                || (!nameIn(voiding).equals("canceled") && context.nowMs() >= checkout.deadlineMs);
    }

    private void settleHold() {
        Trace hold = find(Kind.AUTHORIZATION, NO_LEG);
        if (checkout.awaitsShopper() && hold != null) {
            CheckoutSignals.endWait(
                    checkout, hold.outcome(steps().authorization().attempt()), context);
        } else {
            settle(Kind.AUTHORIZATION, NO_LEG);
        }
    }

    /** The steps are set before the saga advances, or it would open calls that the lost cluster never had. */
    private void undo(Reason why) {
        checkout.giveUp(why, context);
        checkout.capturesInDoubt = false;
        steps().abandonChallenge(context);
        Step authorization = steps().authorization();
        Trace hold = find(Kind.AUTHORIZATION, NO_LEG);
        boolean isVoided = find(Kind.VOID, NO_LEG) != null;
        if (hold != null && (isVoided || hold.status() != Trace.Status.PENDING)) {
            // A challenge that a void has declined was given up before that, and so has no code.
            Trace told = isVoided ? hold.withoutDeclineCode() : hold;
            authorization.settle(told.outcome(authorization.attempt()), context.nowMs());
        } else if (hold == null) {
            authorization.settle(unmade(Kind.AUTHORIZATION, NO_LEG, Outcome.Result.DECLINED), context.nowMs());
        }
        if (authorization.isDeclined() && (isVoided || (hold == null && why != Reason.AUTHORIZATION_DECLINED))) {
            steps().markHoldAbandoned(context);
        }
        if (isVoided && steps().voiding().isUnused()) {
            steps().voiding().open(checkout.createdAtMs);
        }
        charges().forEach(this::undoCapture);
        checkout.advance(context);
    }

    private void undoCapture(int charge) {
        Step capture = steps().capture(charge);
        Trace shown = find(Kind.CAPTURE, charge);
        if (shown == null) {
            if (capture.isOpen()) {
                capture.waive();
            }
        } else {
            if (capture.isUnused()) {
                capture.open(checkout.createdAtMs);
            }
            if (shown.status() != Trace.Status.PENDING) {
                capture.settle(shown.outcome(capture.attempt()), context.nowMs());
            }
        }
        Step reversal = steps().reversal(charge);
        if (reversal.isReduced()) {
            context.clawbacks().reviewCharge(checkout, charge, context);
        }
        Trace first = find(Kind.REVERSAL, charge);
        if (first != null && capture.hasSucceeded() && reversal.isUnused()) {
            CheckoutEntries.postHeld(checkout, charge, context);
            reopen(charge, first);
        }
    }

    /**
     * Takes one attempt at a reversal, unless the saga has got past it.
     *
     * @param stands whether it was made and hasn't failed since, which makes every later attempt needless
     */
    void reverse(Trace attempt, boolean stands) {
        int charge = steps().chargeOf(attempt.ref().part());
        Step reversal = steps().reversal(charge);
        int nextAttempt = reversal.attempt() + (reversal.isOpen() ? 0 : 1);
        boolean isPast = nextAttempt > attempt.ref().attempt() && !stands;
        if (checkout.phase() == Phase.UNDOING && !reversal.isUnused() && !reversal.hasSucceeded() && !isPast) {
            reopen(charge, attempt);
            if (attempt.status() != Trace.Status.PENDING) {
                StepOutcomes.settle(checkout, attempt.outcome(reversal.attempt()), context);
            }
        }
    }

    /** A chargeback may have lowered the attempt's amount. */
    private void reopen(int charge, Trace attempt) {
        Step reversal = steps().reversal(charge);
        long withheld = checkout.soldCard(charge) - attempt.amount();
        long withheldNext = reversal.withheldNext();
        reversal.withhold(withheld);
        while (!reversal.isOpen() || reversal.attempt() < attempt.ref().attempt() || reversal.withheld() != withheld) {
            reversal.open(checkout.createdAtMs);
        }
        reversal.withhold(withheldNext);
    }

    /**
     * Follows the late facts. A reversal that was never made leaves out what they have given the shopper back. If no void was
     * made, the reason may differ from the lost cluster's, and the gateway would reject it under a key that has stored an
     * error. So a reversal's first key is skipped. Later ones had waited for the void.
     */
    void end() {
        boolean isUnvoided = find(Kind.VOID, NO_LEG) == null;
        charges().forEach(charge -> {
            Step reversal = steps().reversal(charge);
            boolean isPending = traces.stream()
                    .anyMatch(each -> isOf(each, Kind.REVERSAL, charge) && each.status() == Trace.Status.PENDING);
            if (!isPending && (reversal.isOutdated() || (isUnvoided && !hasReversals()))) {
                settleUnmade(Kind.REVERSAL, charge, Outcome.Result.KEY_DEAD);
            }
        });
        settle(Kind.VOID, NO_LEG);
        if (hasReversals()) {
            checkout.unposted--;
            checkout.advance(context);
        }
    }

    private boolean hasReversals() {
        return traces.stream().anyMatch(each -> each.ref().kind() == Kind.REVERSAL);
    }

    private void settle(Kind kind, int charge) {
        Trace shown = find(kind, charge);
        if (shown != null && shown.status() != Trace.Status.PENDING) {
            StepOutcomes.settle(checkout, shown.outcome(attemptOf(kind, charge)), context);
        }
    }

    private void settleUnmade(Kind kind, int charge, Outcome.Result result) {
        StepOutcomes.settle(checkout, unmade(kind, charge, result), context);
    }

    private Outcome unmade(Kind kind, int charge, Outcome.Result result) {
        return new Outcome(
                new OperationRef(kind, checkout.key(), steps().partOf(charge), attemptOf(kind, charge)), result, "");
    }

    private int attemptOf(Kind kind, int charge) {
        Step step = steps().find(kind, charge);
        return step == null ? 0 : step.attempt();
    }

    /** The first release gave the gateway no reason. */
    private static Reason reasonOf(Trace undoing) {
        return Reason.ALL.stream()
                .filter(reason -> reason != Reason.NONE && reason.name().equalsIgnoreCase(nameIn(undoing)))
                .findFirst()
                .orElse(Reason.CANCELED);
    }

    private static String nameIn(Trace undoing) {
        return undoing.reason().substring(undoing.reason().startsWith(PerLeg.LEGS) ? PerLeg.LEGS.length() : 0);
    }

    private @Nullable Trace find(Kind kind, int charge) {
        return traces.stream()
                .filter(each -> isOf(each, kind, charge))
                .findFirst()
                .orElse(null);
    }

    private boolean isOf(Trace trace, Kind kind, int charge) {
        return trace.ref().kind() == kind && trace.ref().part().equals(steps().partOf(charge));
    }

    private IntStream charges() {
        return steps().charges();
    }

    private IntStream legs() {
        return IntStream.range(0, checkout.order().legCount());
    }

    private CheckoutSteps steps() {
        return checkout.steps;
    }
}
