# period-file-counts-later-break

**Found by** a model-run test of the fixes to reconciliation.

**How it showed.** A row of April had the id of a row of March, and became a break: a duplicate, an adjustment, or a reserve's release. Both months' true files then failed.
If the two cancelled out, a file of March that lacked its row passed.

**Cause.** The check summed all rows and postings of one id, and then corrected the sums for each break. A break of another period was in the ledger's sum, and a resolution's direction went to the wrong row.
[fee-credit-never-reconciles](fee-credit-never-reconciles.md) and [period-file-without-break-row-passes](period-file-without-break-row-passes.md) had each added one more such correction.

**Fix.** `RowBreaks` pairs each break that stands for a row with one row of the file, and the two are compared apart from the rest of that id. A break of the period must find its row.
One of another period may take a row that the operation can spare.

**Cost.** `reconcile FILE` always lists all breaks first, and keeps their rows and postings in memory.

**Test.** `RowBreaksTest`, which also holds the cases of four tests of `FileCheckTest` that called the old corrections.
