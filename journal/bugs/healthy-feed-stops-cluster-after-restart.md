# healthy-feed-stops-cluster-after-restart

**Found by** a model-run test of [the comparison after a restart](all-old-disks-deny-sales.md), on real processes. **Fixed,** but for the reads that the comparison needs.

**How it showed.** All nodes restarted beside a feed that answered each read in a second, and gained 20 rows a second. All requests got 503 for up to 49 s.

**Cause.** A page counts only if its last row comes the same when it is asked for alone. That adapter worked each row's `created_at` out anew, and it often differed by a millisecond.
The read then started again at one row a request, and doubled. The feed outgrew it, and it met the next such difference before it had caught up.

**Wrong guess.** We first blamed the probe for the feed's end, whose stride doubles one round trip at a time. The simulation, whose times never differ, didn't show the bug, and a list of the real requests did.
Two short pages would end the doubt sooner than the probe does. We kept the probe, since a proxy that cuts pages would otherwise hide a loss.

**Fix.** Two copies of a row are the same if they differ only in a whole time, in a column that nothing is booked by.

| A read takes | Rows a second | Seconds of 503 before | After |
| --- | --- | --- | --- |
| 0.5 s | 5 | 18, 23 | 8, 11, 11 |
| 1 s | 20 | 43 | 18, 16, 15 |

**What is left.** The comparison takes 10 to 20 reads in a row, so [a slow feed](slow-feed-holds-all-payouts-after-restart.md) still holds requests up. Probing several strides at once might save a few, and wasn't tried.

**Cost.** None.

**Test.** `BrokenOffPagesTest.aRowVouchesForItsPageThoughOnlyItsTimeDiffers`.
