# found-closing-strands-payments-on-422

**Found by** a model-run test of a fix, on real processes.

**How it showed.** Once nodes had [found the closing call](default-profile-promises-bounds.md), a lost request whose closing got 422 or 404 needed an operator. Release 0.5 ended it by the bounds.

**Cause.** A call that was found counted for as much as one that is promised.

**Fix.** After 5 s of such refusals, that call goes by the bounds. It still waits if the adapter can't tell what became of a stored 500, since that says that the bounds don't hold.

**Cost.** Such a call is only as safe as at an adapter without closings.

**Since 0.7.** Closings are [stated](../stated-account.md) or never used, so no call falls back to the bounds.

**Test.** `StatedClosingTest.aPayoutWhoseClosingsAreRefusedAwaitsAnOperator`.
