# console-closed-dialog-pays-again

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** A dialog's first read stalled at a frozen node. The user confirmed, closed it, and paid from a new one. When the read timed out, the closed dialog paid again.

**Cause.** [The console's numbering](console-pays-twice-from-reopened-dialog.md) caused it. The dialog took its number after the stall, and by then the browser had the other payout down as answered, so it asked for no tick.

**Fix.** A dialog goes by what had been answered when it opened, and one that is closed sends nothing.

**Cost.** None.

**Test.** `console/test/exactly-once.js`: a dialog whose first read stalls.
