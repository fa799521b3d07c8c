# once-restored-run-strands-rejected-payout

**Found by** a model-run test of the fixes to the restore.

**How it showed.** Long after a restore was finished, a run's payout that the gateway rejected waited for an operator, and the run never ended.

**Cause.** Since the fix of [finish-strands-repeated-run](finish-strands-repeated-run.md), every payout of a run was treated as one that the lost cluster may have sent, and no rejection fails those.

**Fix.** Once the restore is finished, one that the search doesn't show starts as a new call.

**Cost.** None. The time before `recover --finish` has [a fix of its own](rejected-transfer-waits-for-finish.md).

**Test.** `RepeatedRunTest.aNewRunsRejectedPayoutFailsOnceTheRestoreIsFinished`.
