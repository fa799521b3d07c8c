# fee-and-its-credit-never-reconcile

**Found by** a model-run test of the fixes to reconciliation.

**How it showed.** A fee of 40 came back as a row of -40 with the same id, and was resolved as money in. The books were right, but `reconcile FILE` failed for good.

**Cause and fix.** The resolution turned round the sum of both rows. See [period-file-counts-later-break](period-file-counts-later-break.md).

**Test.** `RowBreaksTest.eachPeriodGoesByItsOwnRows`.
