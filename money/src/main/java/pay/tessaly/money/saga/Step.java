package pay.tessaly.money.saga;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.MalformedException;

/** One gateway operation that a saga needs, and how far it has got. */
public final class Step implements Encodable {
    /** In the binary form it comes before the state, and is no state's number. */
    private static final int WITHHELD_FOLLOWS = 100;

    /** It comes before that. */
    private static final int WAS_DONE = 120;

    private enum State {
        UNUSED,
        OPEN,
        SUCCEEDED,
        DECLINED,
        /** Nothing is left for it to move. */
        WAIVED;

        static final List<State> ALL = List.of(values());
    }

    private State state = State.UNUSED;
    private int attempt;
    private long sinceMs;
    private String operation = "";
    private String declineCode = "";
    private long withheld;
    private long withheldNext;
    private boolean wasDone;

    /** Opens the next attempt, under a new key. */
    public void open(long nowMs) {
        Invariant.check(state != State.SUCCEEDED, "a step that has moved money is never opened again");
        state = State.OPEN;
        attempt++;
        sinceMs = nowMs;
        withheld = withheldNext;
    }

    /** Lowers the amount of later attempts. An open one keeps its own, since its key may have been used. */
    public void withhold(long amount) {
        withheldNext = amount;
    }

    /** What the latest attempt leaves out of the step's full amount. */
    public long withheld() {
        return withheld;
    }

    public long withheldNext() {
        return withheldNext;
    }

    public boolean isReduced() {
        return withheld != 0 || withheldNext != 0;
    }

    /** Whether its open attempt is for another amount than is due by now. */
    public boolean isOutdated() {
        return isOpen() && withheld != withheldNext;
    }

    /** Only for a step with no attempt that has moved money, or still could. It may be opened again. */
    public void waive() {
        state = State.WAIVED;
        withheld = 0;
    }

    /** It had succeeded or been waived, and a late fact has made it due again. */
    public void markDoneBefore() {
        wasDone = true;
    }

    public boolean wasDoneBefore() {
        return wasDone;
    }

    public boolean isWaived() {
        return state == State.WAIVED;
    }

    public boolean awaits(Outcome outcome) {
        return state == State.OPEN && outcome.ref().attempt() == attempt;
    }

    /** Returns false, and changes nothing, for an outcome that is repeated or belongs to an earlier attempt. */
    public boolean settle(Outcome outcome, long nowMs) {
        if (!awaits(outcome)) {
            return false;
        }
        operation = outcome.operation();
        declineCode = outcome.declineCode();
        switch (outcome.result()) {
            case SUCCEEDED -> state = State.SUCCEEDED;
            case DECLINED -> state = State.DECLINED;
            case KEY_DEAD -> open(nowMs);
        }
        return true;
    }

    /** @param amount the step's full one */
    public GatewayCall call(
            OperationRef.Kind kind,
            String owner,
            String part,
            GatewayNumber gateway,
            long amount,
            String currency,
            String subject) {
        var ref = new OperationRef(kind, owner, part, attempt);
        return new GatewayCall(ref, gateway, sinceMs, amount - withheld, currency, subject, GatewayCall.PLAIN);
    }

    /** Whether it is still as it was made. */
    public boolean isBlank() {
        return state == State.UNUSED && !wasDone && !isReduced();
    }

    /** Whether {@link #succeededAs} would make its like. */
    public boolean succeededAtOnce() {
        return state == State.SUCCEEDED && attempt == 1 && !operation.isEmpty() && !wasDone && !isReduced();
    }

    public static Step succeededAs(String operation) {
        Step step = new Step();
        step.state = State.SUCCEEDED;
        step.attempt = 1;
        step.operation = operation;
        return step;
    }

    public boolean isUnused() {
        return state == State.UNUSED;
    }

    public boolean isOpen() {
        return state == State.OPEN;
    }

    public boolean hasSucceeded() {
        return state == State.SUCCEEDED;
    }

    public boolean isDeclined() {
        return state == State.DECLINED;
    }

    public int attempt() {
        return attempt;
    }

    /** When an open attempt was decided on. */
    public long sinceMs() {
        return sinceMs;
    }

    /** The gateway's id, once the outcome is known. */
    public String operation() {
        return operation;
    }

    /** The gateway's reason for declining the step, or empty. */
    public String declineCode() {
        return isDeclined() ? declineCode : "";
    }

    @Override
    public void write(Encoder out) {
        if (!declineCode().isEmpty()) {
            out.number(Outcome.DECLINE_CODE_FOLLOWS).text(declineCode);
        }
        if (wasDone) {
            out.number(WAS_DONE);
        }
        if (isReduced()) {
            out.number(WITHHELD_FOLLOWS).number(withheld).number(withheldNext);
        }
        out.choice(state);
        switch (state) {
            case UNUSED -> {}
            case OPEN -> out.number(attempt).number(sinceMs);
            case SUCCEEDED, DECLINED, WAIVED -> out.number(attempt).text(operation);
        }
    }

    public static Step read(Decoder in) {
        Step step = new Step();
        if (in.skipIf(Outcome.DECLINE_CODE_FOLLOWS)) {
            step.declineCode = in.text();
        }
        step.wasDone = in.skipIf(WAS_DONE);
        int first = in.count();
        if (first == WITHHELD_FOLLOWS) {
            step.withheld = in.number();
            step.withheldNext = in.number();
            first = in.count();
        }
        if (first >= State.ALL.size()) {
            throw MalformedException.unknown("state of a step", first);
        }
        step.state = State.ALL.get(first);
        step.attempt = step.isUnused() ? 0 : in.count();
        if (step.isOpen()) {
            step.sinceMs = in.number();
        } else if (!step.isUnused()) {
            step.operation = in.text();
        }
        return step;
    }
}
