# many-breaks-exhaust-reconcile

**Found by** a model's reading of the fix of [period-file-counts-later-break](period-file-counts-later-break.md). It was not run on a cluster.

**How it would show.** After a restore that lost some hundred thousand payments for good, `reconcile FILE` runs out of heap, with no word on why, for that period and every later one.

**Cause.** `RowBreaks` kept each break that stands for a row, of all periods, outside the limit that `FileCheck` has.

**Fix.** Of a break that is of another period, and whose operation isn't in the file, only the id is kept. With over 250,000 others the command stops, and says to split the file.

**Cost.** Such a period takes several runs.

**Test.** `RowBreaksTest.moreThanTheHeapHoldsAreRefusedOnlyInTheirOwnPeriod`.
