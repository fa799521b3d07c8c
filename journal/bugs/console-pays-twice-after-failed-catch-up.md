# console-pays-twice-after-failed-catch-up

**Found by** a model-run test of the fixes to the console.

**How it showed.** A dialog stayed open across a restore, and one of its reads then failed. The second confirmation paid again with no warning.

**Cause.** The fix of [open-console-keeps-lost-history](open-console-keeps-lost-history.md) took the new history before those reads, and kept the old one's number.

**Fix.** It drops the number with the history, so nothing is sent until the reads have succeeded.

**Cost.** None.

**Test.** `console/test/exactly-once.js`: a tab or a dialog that stays open across a restore.
