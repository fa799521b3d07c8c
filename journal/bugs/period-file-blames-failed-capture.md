# period-file-blames-failed-capture

**Found by** a model-run test of the clients.

**How it showed.** A capture failed before a period, while a refund was pending, and the refund was declined within the period. The period's file was right, and got a `missing_at_gateway` for the old capture.

**Cause.** The decline posts entries that name the capture. `FileCheck` then took the whole failure out of the ledger's side, although it had never counted it in.

**Fix.** A failed operation is left out altogether, unless the file has its row or its own entry is in the period.

**Cost.** None.

**Test.** `FileCheckTest.aCaptureThatFailedBeforeThePeriodIsNotMissed`.
