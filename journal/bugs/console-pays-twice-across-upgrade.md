# console-pays-twice-across-upgrade

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** A payout's answer was lost under 0.3.0. After the node's upgrade and a reload, the dialog gave no warning, and it was paid twice. The other way round, "safe, at any node" paid twice at a node of 0.3.0.

**Cause.** [The console's numbering](console-pays-twice-from-reopened-dialog.md) caused it: neither console knows the other's ids.

**Fix.** The dialog also shows the requests that 0.3.0 left in doubt in the browser's storage, if they have arrived. Until every node runs 0.4 it sends no refund, payout or run.

**Cost.** During an upgrade those take the command.

**Test.** `console/test/exactly-once.js`: a payout whose answer release 0.3 lost.
