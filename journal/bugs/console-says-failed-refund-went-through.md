# console-says-failed-refund-went-through

**Found by** a model-run test of the console.

**How it showed.** The answer to a refund that was too large was lost. The corrected one got `id_reused`, and the dialog said that the earlier "did go through". It had failed.

**Cause, fix and cost** are those of [console-pays-twice-from-reopened-dialog](console-pays-twice-from-reopened-dialog.md). On `id_reused` the dialog reads the earlier request and shows its real outcome.

**Test.** `console/test/exactly-once.js`: a lost refund that failed.
