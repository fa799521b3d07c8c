package pay.tessaly.backoffice.payouts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.finance.Sweep;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.journal.FundsSurvey;
import pay.tessaly.money.journal.Holdings;

/** Keeps one shard's part of a run supplied: with a recent survey of the other shards, and with loans whenever a step has stopped short. */
final class RunAllowance {
    private final Allowances allowances;
    private @Nullable Holdings elsewhere;
    private long surveyDueMs = Long.MIN_VALUE;
    private boolean isSurveying;
    private boolean isBorrowing;
    private Sweep.@Nullable Shortfall tried;

    /** Since when the same seller's payout has lacked its money. */
    private long shortSinceMs;

    /** How long the last try for that payout took, and what this shard had lent to those with lower ids when it began. */
    private long lastTryMs;

    private long lentBelow;

    RunAllowance(Allowances allowances) {
        this.allowances = allowances;
    }

    /** What the other shards have, or null if no step can be taken now. */
    @Nullable
    Holdings read(Sweep sweep, long surveyEveryMs) {
        Sweep.Shortfall shortfall = sweep.shortfall();
        if (!isBorrowing && shortfall != null && !shortfall.equals(tried)) {
            borrow(sweep, shortfall);
        } else if (!isBorrowing && !isSurveying && nowMs() >= surveyDueMs) {
            isSurveying = true;
            allowances.survey("", survey -> {
                isSurveying = false;
                surveyDueMs = nowMs() + surveyEveryMs;
                take(survey);
            });
        }
        return isBorrowing ? null : elsewhere;
    }

    private void borrow(Sweep sweep, Sweep.Shortfall shortfall) {
        isBorrowing = true;
        boolean isRepeat = tried != null && tried.seller().equals(shortfall.seller());
        shortSinceMs = isRepeat ? shortSinceMs : nowMs();
        tryLoans(sweep, shortfall.lacking(), isRepeat ? lastTryMs : 0);
    }

    /**
     * Two shards that are short at once may swap their last money again and again, while two sellers go unpaid. So one that has lent to a
     * lower id since its last try first sits out for as long as that try took, and the other pays meanwhile.
     */
    private void tryLoans(Sweep sweep, List<Draw> lacking, long giveWayMs) {
        long startMs = nowMs();
        allowances.survey("", survey -> {
            if (survey == null) {
                endBorrowing(sweep, null);
                return;
            }
            long lentBefore = lentBelow;
            lentBelow = survey.lentBelow(allowances.shard());
            if (giveWayMs > 0 && lentBelow != lentBefore) {
                allowances.reactor().loop().schedule(giveWayMs, () -> tryLoans(sweep, lacking, 0));
                return;
            }
            allowances.borrow(
                    survey,
                    lacking,
                    shortSinceMs,
                    () -> allowances.survey("", after -> {
                        lastTryMs = nowMs() - startMs;
                        endBorrowing(sweep, after);
                    }));
        });
    }

    /** Steps that were under way meanwhile have found the same shortfall. */
    private void endBorrowing(Sweep sweep, @Nullable FundsSurvey survey) {
        tried = sweep.shortfall();
        isBorrowing = false;
        take(survey);
    }

    private void take(@Nullable FundsSurvey survey) {
        elsewhere = survey == null ? null : survey.beside(allowances.shard());
    }

    private long nowMs() {
        return allowances.reactor().loop().nowMs();
    }
}
