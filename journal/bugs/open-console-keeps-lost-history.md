# open-console-keeps-lost-history

**Found by** a model-run test of the fixes to the restore.

**How it showed.** A tab stayed open across a restore at the same address. It paid a payout again with no warning, and gave a new refund the id of a lost one, which read "succeeded" and moved nothing.

**Cause.** The console read the cluster's history only when it signed in, so [the fix for restores](console-pays-twice-after-restore.md) didn't apply.

**Fix.** A dialog reads it as it opens, and again before it first sends. A request that is in doubt keeps its id.

**Cost.** Two more reads for each dialog.

**Test.** `console/test/exactly-once.js`: a tab or a dialog that stays open across a restore.
