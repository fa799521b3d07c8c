# console-pays-twice-at-another-node

**Found by** a model-run test of the console.

**How it showed.** A payout was sent at one node, which was killed during the wait. Sent again at another, as the dialog advised, it was paid twice: that address had its own storage.

**Cause, fix and cost** are those of [console-pays-twice-from-reopened-dialog](console-pays-twice-from-reopened-dialog.md).

**Test.** `console/test/exactly-once.js`: held up at one node and sent again at another, and shown in a tab at another node.
