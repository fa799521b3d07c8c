package pay.tessaly.engine.gateway;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * Commits the successes of a checkout's captures together, since only the last lets the checkout go on. Any other news
 * ends the gathering. Nothing depends on it: a success that is lost is asked for again.
 */
final class CaptureGatherer {
    /** A seller's id and an operation's. */
    private static final int USUAL_LEG_BYTES = 80;

    private static final int FIRST_ATTEMPT = 1;

    /** Each commit rewrites its checkout, so with more sagas than this in trouble, successes that come one by one are saved up too. */
    private static final int BACKLOG_SAGAS = 500;

    private static final long SAVE_UP_MS = 2000;

    private final CallTable open;
    private final Slices slices;

    /** By checkout. */
    private final Map<String, List<InFlightCall>> savedUp = new LinkedHashMap<>();

    private final Consumer<Command> commit;
    private boolean isCommitDue;

    CaptureGatherer(CallTable open, Slices slices, Consumer<Command> commit) {
        this.slices = slices;
        this.open = open;
        this.commit = commit;
    }

    /** A checkout's captures all open in one task, so none is answered before the last has joined. */
    void opened(InFlightCall inFlightCall, OperationRef ref) {
        inFlightCall.isGathered = isFirstCapture(ref);
    }

    private static boolean isFirstCapture(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.CAPTURE && ref.attempt() == FIRST_ATTEMPT;
    }

    /** Returns false if the outcome can't wait for its siblings', and so is the caller's to commit. */
    boolean take(InFlightCall inFlightCall, Outcome outcome) {
        if (outcome.result() != Outcome.Result.SUCCEEDED) {
            return false;
        }
        if (!inFlightCall.isGathered) {
            return saveUp(inFlightCall, outcome);
        }
        if (!inFlightCall.isOver()) {
            inFlightCall.succeed(Text.of(outcome.operation()));
            if (!open.awaitsSiblingOf(inFlightCall)) {
                release(inFlightCall);
            }
        }
        return true;
    }

    /** Commits the successes that wait with this open call, and lets no more wait. */
    void release(InFlightCall inFlightCall) {
        if (!inFlightCall.isGathered) {
            return;
        }
        List<InFlightCall> siblings = open.gatheredWith(inFlightCall);
        siblings.forEach(each -> each.isGathered = false);
        commitSuccesses(siblings);
    }

    /** Like {@link #release}, and it also commits what is saved up for the checkout. */
    void releaseAll(InFlightCall inFlightCall) {
        release(inFlightCall);
        if (!savedUp.isEmpty()) {
            commitSavedUp(inFlightCall.owner());
        }
    }

    private boolean saveUp(InFlightCall call, Outcome outcome) {
        if (open.awakeSagas() <= BACKLOG_SAGAS
                || call.isOver()
                || !isFirstCapture(outcome.ref())
                || call.call().isPerLeg()) {
            return false;
        }
        call.succeed(Text.of(outcome.operation()));
        savedUp.computeIfAbsent(call.owner(), _ -> new ArrayList<>()).add(call);
        if (open.awakeWithKey(call.key).allMatch(InFlightCall::isOver)) {
            commitSavedUp(call.owner());
        } else if (!isCommitDue) {
            isCommitDue = true;
            slices.timer().schedule(SAVE_UP_MS, () -> {
                isCommitDue = false;
                slices.forEach(List.copyOf(savedUp.keySet()).iterator(), this::commitSavedUp);
            });
        }
        return true;
    }

    private void commitSavedUp(String checkout) {
        commitSuccesses(requireNonNullElse(savedUp.remove(checkout), List.of()));
    }

    private void commitSuccesses(List<InFlightCall> siblings) {
        Encoder successes = new Encoder(USUAL_LEG_BYTES * siblings.size());
        int count = 0;
        for (InFlightCall each : siblings) {
            if (each.success != null) {
                CheckoutCommand.Captured.writeLeg(each.partText(), FIRST_ATTEMPT, each.success, successes);
                count++;
            }
        }
        if (count > 0) {
            commit.accept(CheckoutCommand.Captured.of(siblings.getFirst().owner(), count, successes));
        }
    }
}
