package pay.tessaly.money.saga;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;

/** One gateway operation that a saga needs, and how far it has got. */
public final class Step implements Encodable {
    private enum State {
        UNUSED,
        OPEN,
        SUCCEEDED,
        DECLINED;

        static final List<State> ALL = List.of(values());
    }

    private State state = State.UNUSED;
    private int attempt;
    private long sinceMs;
    private String operation = "";

    /** Opens the next attempt, under a new key. */
    public void open(long nowMs) {
        Invariant.check(state != State.SUCCEEDED, "a step that has moved money is never opened again");
        state = State.OPEN;
        attempt++;
        sinceMs = nowMs;
    }

    /** Returns false, and changes nothing, for an outcome that is repeated or belongs to an earlier attempt. */
    public boolean settle(Outcome outcome, long nowMs) {
        if (state != State.OPEN || outcome.ref().attempt() != attempt) {
            return false;
        }
        operation = outcome.operation();
        switch (outcome.result()) {
            case SUCCEEDED -> state = State.SUCCEEDED;
            case DECLINED -> state = State.DECLINED;
            case KEY_DEAD -> open(nowMs);
        }
        return true;
    }

    public GatewayCall call(
            OperationRef.Kind kind, String owner, String part, long amount, String currency, String subject) {
        return new GatewayCall(new OperationRef(kind, owner, part, attempt), sinceMs, amount, currency, subject, "");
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

    @Override
    public void write(Encoder out) {
        out.choice(state);
        switch (state) {
            case UNUSED -> {}
            case OPEN -> out.number(attempt).number(sinceMs);
            case SUCCEEDED, DECLINED -> out.number(attempt).text(operation);
        }
    }

    public static Step read(Decoder in) {
        Step step = new Step();
        step.state = in.choice(State.ALL);
        step.attempt = step.isUnused() ? 0 : in.count();
        if (step.isOpen()) {
            step.sinceMs = in.number();
        } else if (!step.isUnused()) {
            step.operation = in.text();
        }
        return step;
    }
}
