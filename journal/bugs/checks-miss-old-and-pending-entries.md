# checks-miss-old-and-pending-entries

**Found by** a model's reading of this project's manual and journal. Both halves were gaps in a check. No books are known to have had either fault.

## A much older second posting

**Cause.** `reconcile FILE --from` read the entries from over a day before the period only if some row had no posting. So an operation that was posted twice, weeks apart, agreed with its row.

**Fix.** It always reads them, and keeps those whose operations a filter of the file's ids lets through.

**Cost.** Its time grows with the whole journal, as without `--from`: about 70 s for [10 million rows' entries](../journal-export.md). The journal has no index by operation, and one would cost every posting a key.

**Test.** `ReconcileCommandTest.aMuchOlderSecondPostingIsADifference`.

## The pending account

**Cause.** `verify` recomputed the account from the entries, and never read the legs' own records, by which funds are released.

**Fix.** `FundsCheck` follows what the entries leave in the account for each leg. Each record of the leg must have that amount, and each such entry must be followed by a record. It changes no stored form, so it checks old books too.

**Cost.** Each entry is decoded twice. The pending legs take up to a tenth of the heap, and beyond that further passes over the history. We didn't measure either.

**Test.** `PendingFundsTest.aPendingAccountThatDiffersFromItsLegsIsFoundInAnyNumberOfPasses`. That class's other cases, and the `pending` suites, show that right books pass.
