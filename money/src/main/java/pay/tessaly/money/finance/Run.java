package pay.tessaly.money.finance;

import java.util.regex.Pattern;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A payout run, as the home shard knows it.
 *
 * @param schedule the id of the schedule that started it, or empty
 * @param progress empty until the run is over, since the shards have it
 */
public record Run(
        String id,
        Terms terms,
        String schedule,
        long createdAtMs,
        boolean canceled,
        long finishedAtMs,
        Progress progress)
        implements Encodable {
    /** Before the run's id, this makes the id of each of its payouts. */
    public static final String PAYOUT_PREFIX = "run-";

    public static final int MAX_ID_CHARS = 60;

    /** The further payouts of a balance that is drawn on several gateways have {@code pt2-} and so on in its place. */
    private static final Pattern PAYOUT_ID = Pattern.compile("(run|pt[2-9])-.+");

    /** Empty if no run would give a payout this id. */
    public static String ofPayout(String payoutId) {
        return PAYOUT_ID.matcher(payoutId).matches() ? payoutId.substring(PAYOUT_PREFIX.length()) : "";
    }

    /** The id of the part that may follow one of a run's payouts. */
    public static String payoutAfter(String payoutId) {
        int part = payoutId.startsWith(PAYOUT_PREFIX) ? 1 : Character.digit(payoutId.charAt(2), 10);
        return "pt" + (part + 1) + '-' + ofPayout(payoutId);
    }

    Run cancel() {
        return new Run(id, terms, schedule, createdAtMs, true, finishedAtMs, progress);
    }

    Run finish(Progress summary, long nowMs) {
        boolean cutShort = summary.examined < summary.accounts
                || summary.of(Progress.Fate.CANCELED).count() > 0;
        return new Run(id, terms, schedule, createdAtMs, cutShort, Math.max(createdAtMs, nowMs), summary);
    }

    public boolean isFinal() {
        return progress.isOver();
    }

    @Override
    public void write(Encoder out) {
        terms.write(out.text(id));
        progress.write(out.text(schedule).number(createdAtMs).flag(canceled).number(finishedAtMs));
    }

    public static Run read(Decoder in) {
        return new Run(in.text(), Terms.read(in), in.text(), in.number(), in.flag(), in.number(), Progress.read(in));
    }
}
