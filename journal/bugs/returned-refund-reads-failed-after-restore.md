# returned-refund-reads-failed-after-restore

**Found by** a model-run test of the fixes to restores.

**How it shows.** After the backup a refund succeeds, and fails late. Sent again just after `promote` it reads `failed`, with a `refund.failed` event. If it isn't sent again it reads 404. The balances are right.

**Cause.** Only the refund's row shows that it had succeeded, and `Restoration.book` doesn't wait until the feed has been read.

**It is open,** and no fix has been tried.

**Test.** `ResentTooSoonTest.aRefundThatFailedLateStillReadsSucceeded` is expected to fail.
