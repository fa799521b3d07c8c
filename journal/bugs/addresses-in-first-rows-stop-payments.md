# addresses-in-first-rows-stop-payments

**Found by** a model-run test of the fixes to the settlement feed, which caused it.

**How it showed.** Correct CSV had addresses of several lines in its first 100 rows, and the feed allowed 25 requests a second. After a restart no node proved its gateway, so checkouts stayed pending.

**Cause, fix and tests** are those of [stray-errors-stop-a-feed-with-addresses](stray-errors-stop-a-feed-with-addresses.md).

**What that left,** from reading: the proof reads an unfinished page again from its start. A malformed page with many doubtful rows, behind a rate limit, could still hold it up.

**Since 0.7.** A start reads no row to know its gateway, which [states its account](../stated-account.md). Only a cluster from before 0.7 reads the first rows, once, to bind it. Its level stays until that has worked, so a node can still be rolled back.

**Test.** `StatedTermsTest.aStartNeedsNoFeed`.
