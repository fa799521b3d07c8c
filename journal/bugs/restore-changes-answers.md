# restore-changes-answers

**Found by** a model's reading of the manual and the journal.

**How it showed.** A refund or payout that failed after the backup reads 404 in the restored cluster. Reasons, versions and the dates of entries can differ too.

**Cause.** The gateway has no record of a request that the books refused, nor of those details.

**Fix.** **It is open.** Nothing that survives has them, unless the cluster has a synchronous archive. The [era](../recovery.md#refusing-in-both-histories) keeps the repeat of such a request from moving money. Refusing every read of an unknown id would avoid the 404, but for good and for new ids too, so it wasn't built.

**Test.** `UntracedTest.aPayoutThatFailedStillReadsSo` is expected to fail.
