# row-resolved-by-old-release-counts-twice

**Found by** a model's reading of the fix of [failure-row-of-unknown-type-counts-twice](failure-row-of-unknown-type-counts-twice.md).

**How it showed.** A failure's row was an `unknown_row`, and was resolved as money moved before the upgrade from 0.3. When the failure was booked too, the resolution stood, so the money counted twice.

**Cause.** The record that pairs a resolved row with its failure was written only by a resolution at the level of 0.4.

**Fix.** Each leader already reads its shard's resolved unknown rows (`ResolvedRows`). From the level of 0.4 it has each one paired that lacks the record (`PairResolved`): the break closes as `matched` if its failure is booked, and otherwise awaits it.
Until then the shard isn't at rest. The upgrade's own entry doesn't do this, since it would read every break in one step, and a restore can leave millions.

**Cost.** One command, once, for each such row, and one look-up for each resolved unknown row at a change of leader.

**Test.** `ResolvedBeforeUpgradeTest`, and `MatchingTest.aRowThatWasResolvedUnderRelease03IsPairedToo`.
