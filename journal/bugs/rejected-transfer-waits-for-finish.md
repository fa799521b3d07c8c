# rejected-transfer-waits-for-finish

**Found by** a model-run test of [the fix for rejected runs](once-restored-run-strands-rejected-payout.md).

**How it showed.** Between `recover --resume` and `--finish`, a new refund or payout that the gateway rejected stayed `pending` until an operator settled it.

**Cause.** It counted as one that the lost cluster may have sent, and no rejection fails a call whose copy may have run.

**Fix.** The resume has outwaited the lost cluster's requests. So the look-up that allows the first copy, with its witnesses, also proves that they made nothing, and the call goes on as a new one. Without promised bounds nothing proves that, and it still needs an operator.

**Cost.** None.

**Test.** `RejectedAfterRestoreTest.aNewRefundAndPayoutFailBeforeTheRestoreIsFinished`.
