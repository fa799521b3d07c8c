package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.Text;

/** One gateway operation that a saga needs, and how far it has got. It is a view of one of the saga's {@link Steps}. */
public final class Step implements Encodable {
    private static final int FIRST_DATED_ATTEMPT = 100_000_000;
    private static final int DATED_ATTEMPTS = 400_000_000;

    private final Steps all;
    private final int at;

    /** For a saga that has no other. */
    public Step() {
        this(new Steps(1, 0), 0);
    }

    Step(Steps all, int at) {
        this.all = all;
        this.at = at;
    }

    /** Opens the next attempt, under a new key. */
    public void open(long nowMs) {
        Invariant.check(!hasSucceeded(), "a step that has moved money is never opened again");
        all.set(at, Steps.OPEN, attempt() + 1);
        all.setExtra(at, Steps.DELAY_MS, nowMs - all.usualSinceMs);
        all.setExtra(at, Steps.WITHHELD, withheldNext());
    }

    /**
     * Opens an attempt whose number comes from the clock. A lost cluster may have used any number of ordinary attempts,
     * and a key that is used again would get that attempt's stored answer.
     */
    public void openBeyondLostKeys(long nowMs) {
        all.set(at, Steps.OPEN, FIRST_DATED_ATTEMPT + Math.floorMod(nowMs / 100, DATED_ATTEMPTS));
        open(nowMs);
    }

    /** Forgets a decline, so that the step can be opened with another reference, under that one's first key. */
    public void startAfresh() {
        Invariant.check(isDeclined(), "only a declined step starts afresh");
        all.set(at, Steps.UNUSED, 0, 0);
        all.setExtra(at, Steps.DECLINE_CODE, 0);
    }

    /** Lowers the amount of later attempts. An open one keeps its own, since its key may have been used. */
    public void withhold(long amount) {
        all.setExtra(at, Steps.WITHHELD_NEXT, amount);
    }

    /** What the latest attempt leaves out of the step's full amount. */
    public long withheld() {
        return all.extra(at, Steps.WITHHELD);
    }

    public long withheldNext() {
        return all.extra(at, Steps.WITHHELD_NEXT);
    }

    public boolean isReduced() {
        return all.isReduced(at);
    }

    /** Whether its open attempt is for another amount than is due by now. */
    public boolean isOutdated() {
        return isOpen() && withheld() != withheldNext();
    }

    /** Only for a step with no attempt that has moved money, or still could. It may be opened again. */
    public void waive() {
        all.set(at, Steps.WAIVED, attempt());
        all.setExtra(at, Steps.WITHHELD, 0);
    }

    /** It had succeeded or been waived, and a late fact has made it due again. */
    public void markDoneBefore() {
        all.setExtra(at, Steps.WAS_DONE, 1);
    }

    public boolean wasDoneBefore() {
        return all.extra(at, Steps.WAS_DONE) != 0;
    }

    public boolean awaits(Outcome outcome) {
        return awaits(outcome.ref().attempt());
    }

    private boolean awaits(int attempt) {
        return isOpen() && attempt == attempt();
    }

    /** Returns false, and changes nothing, for an outcome that is repeated or belongs to an earlier attempt. */
    public boolean settle(Outcome outcome, long nowMs) {
        return settle(
                outcome.ref().attempt(),
                outcome.result(),
                Text.of(outcome.operation()),
                Text.of(outcome.declineCode()),
                nowMs);
    }

    /** The same, from an outcome's parts. */
    public boolean settle(int attempt, Outcome.Result result, Text operation, Text declineCode, long nowMs) {
        if (!awaits(attempt)) {
            return false;
        }
        all.set(
                at,
                result == Outcome.Result.SUCCEEDED ? Steps.SUCCEEDED : Steps.DECLINED,
                attempt,
                all.keep(operation));
        all.setExtra(at, Steps.DECLINE_CODE, all.keep(declineCode));
        if (result == Outcome.Result.KEY_DEAD) {
            open(nowMs);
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
        var ref = new OperationRef(kind, owner, part, attempt());
        return new GatewayCall(ref, gateway, sinceMs(), amount - withheld(), currency, subject, GatewayCall.PLAIN);
    }

    public boolean isUnused() {
        return all.state(at) == Steps.UNUSED;
    }

    public boolean isOpen() {
        return all.state(at) == Steps.OPEN;
    }

    public boolean hasSucceeded() {
        return all.state(at) == Steps.SUCCEEDED;
    }

    public boolean isDeclined() {
        return all.state(at) == Steps.DECLINED;
    }

    public boolean isWaived() {
        return all.state(at) == Steps.WAIVED;
    }

    public int attempt() {
        return all.attempt(at);
    }

    /** When an open attempt was decided on. */
    public long sinceMs() {
        return isOpen() ? all.usualSinceMs + all.extra(at, Steps.DELAY_MS) : 0;
    }

    /** The gateway's id, once the outcome is known. */
    public String operation() {
        return operationText().toString();
    }

    public Text operationText() {
        return all.operation(at);
    }

    /** The gateway's reason for declining the step, or empty. */
    public String declineCode() {
        return isDeclined() ? all.text((int) all.extra(at, Steps.DECLINE_CODE)).toString() : "";
    }

    @Override
    public void write(Encoder out) {
        all.write(at, out);
    }

    public static Step read(Decoder in) {
        return Steps.readEach(1, in).get(0);
    }
}
