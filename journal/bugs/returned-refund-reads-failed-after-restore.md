# returned-refund-reads-failed-after-restore

**Found by** a model-run test of the fixes to restores.

**How it showed.** After the backup a refund succeeded, and failed late. Sent again just after `promote` it read `failed`, with a `refund.failed` event. So did one that was open in the backup, and a payout that had read `returned`,
whenever it was sent again. The balances were right.

**Cause.** A search shows such an operation as declined. Only its row shows that it had succeeded, and nothing waited for the feed.

**Fix.** `LostTransfers` keeps an open refund or payout that the search shows as declined until the feed has been read. If it has a row, its success and its failure are booked in one command.
A 503 for the request was the first idea, but would have missed those that were open in the backup.

One that nobody sends again still reads 404, like any declined refund of the lost history. It moved no money in the end.

**Cost.** Such a one is `pending` until the next read of the feed. Until `--finish` each payout costs one more search.

**Test.** `LostFailuresTest.aTransferReadsAsItDid`, and `ResentTooSoonTest.aRefundThatFailedLateStillReadsSucceeded`. The simulated gateway couldn't fail a payout late, and now can.
