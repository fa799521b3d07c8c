# console-swallows-next-refund

**Found by** a model-run test of the console.

**How it showed.** A refund's answer was lost. A later refund of the same amount took its id, read "succeeded", and paid nothing. A next payout run did the same.

**Cause, fix and cost** are those of [console-pays-twice-from-reopened-dialog](console-pays-twice-from-reopened-dialog.md).

**Test.** `console/test/exactly-once.js`: after a reload, and a run whose answer is lost.
