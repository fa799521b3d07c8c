# matched-unknown-row-never-reconciles

**Found by** a model-run test of the fix of [period-file-counts-later-break](period-file-counts-later-break.md), which caused it.

**How it showed.** A late failure came as a row of the provider's own type and as a callback, so the row's break closed as `matched`. The true file then failed for good.

**Cause.** Matched breaks took no row, since their rows are as a rule an operation's own.

**Fix.** A matched unknown row counts as a failure's does: the file may have it, and it is in no total.

**Test.** `RowBreaksTest.itNeverTakesTheOperationsRow`.
