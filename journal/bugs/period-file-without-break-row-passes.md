# period-file-without-break-row-passes

**Found by** a model's reading of the fix of [file-without-chargeback-passes](file-without-chargeback-passes.md).

**How it showed.** An unknown row of March was resolved as money out. March's file lacked it, and passed `reconcile FILE --from`. So did a file without an outside refund that had become a break.

**Cause.** With `--from`, no entry of such a break was due, since it may be posted long after its row.

**Fix.** The command first lists the breaks. The entries of one that was found in the period, for a row that the books lacked, are due whenever they were posted. A failure's row stays optional.

The tests showed three false differences beside it. An unknown row with an operation's id gave its direction to that operation's row too. A failure's row that had been an unknown one was demanded, and was rejected in a later period than its operation's. All are mended.

**Cost.** With a period, the command reads every break. A row that is found in a later period than its own, as after an outage, shows as missing there, like any late posting.

**Test.** `ReconcileCommandTest.aFileMustHaveTheRowsThatBecameBreaksInItsPeriod`, `RowBreaksTest.itExcusesNoOtherRowWithItsId` and `FileCheckTest.aFileMayHaveOnlyOneOfAnOperationAndItsResolvedFailure`.
