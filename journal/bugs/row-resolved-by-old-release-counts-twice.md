# row-resolved-by-old-release-counts-twice

**Found by** a model's reading of the fix of [failure-row-of-unknown-type-counts-twice](failure-row-of-unknown-type-counts-twice.md). It is open.

**How it showed.** In a unit test, a failure's row is an `unknown_row`, and is resolved as money moved before the upgrade from 0.3. When the failure is booked too, the resolution stands, so the money counts twice.

**Cause.** The record that pairs a resolved row with its failure is written only from the level of 0.4.

**What was tried.** Nothing yet. The upgrade would have to write that record for the breaks that are already resolved.

**Test.** `MatchingTest.aRowThatWasResolvedUnderRelease03IsPairedToo`, which is expected to fail.
