# restore-changes-answers

**Found by** a model's reading of the manual and the journal.

**How it showed.** A refund or payout that failed after the backup reads 404 in the restored cluster. Reasons, versions and the dates of entries can differ too.

**Cause.** The gateway has no record of a request that the books refused, nor of those details.

**Fix.** The 404 said that there was no such payment, which the cluster can't know. Its code is now `maybe_lost`, unless the read names the present [era](../recovery.md#refusing-in-both-histories). The era also keeps its repeat from moving money.

**The rest is open, and has no fix.** Nothing that survives has the first answer, unless the cluster has a synchronous archive. A 503 would be a wait that never ends. Refusing to show a recovered payment at all, because its version or date may differ, would hide money that has moved.

So it is with `funds.released`. A leg of 1,000 that was refunded 400 and then released came back as released with 1,000, and then refunded. The balances agree. A release makes no call, so nothing that survives orders the two in the ledger.
Holding releases until the refunds are booked would only be wrong for the other order, and never releasing would keep the seller's money.

**Test.** `RestoredDetailsTest.whatMayBeLostIsNotSaidNeverToHaveExisted`. `UntracedTest.aPayoutThatFailedStillReadsSo` is expected to fail.
