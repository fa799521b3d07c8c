# summary-leaves-out-a-chargeback

**Found by** a model-run test on real processes.

**How it showed.** Of a chargeback of 10,000 after a refund of 4,000, the summary counted 6,000.

**Cause.** The rest was a break, and a break's entry doesn't say whether a chargeback or a failed capture caused it.

**Fix.** An entry carries what it adds to the chargebacks beside its kind. Periods from before 0.6 keep their figures. Adding up the late facts would have covered those too, but their times are the checkout shards', so a closed period could have changed.

**Test.** `SummaryTest`.
