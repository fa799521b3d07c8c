# console-resolves-another-amount

**Found by** a model-run test of the console.

**How it showed.** Resolve was opened on a break of 60. Then 20 of its dispute was won, and confirming charged the seller 40, under a preview of 60.

**Cause.** A resolution named only the break, whose amount can change while it is open.

**Fix.** The call takes the `version` that was looked at, and gets 409 `break_changed` if the break has another. The console sends it.

**Cost.** One optional field. The console can't resolve a break until every node runs 0.4; the command can.

**Test.** `BreakResolutionTest.aBreakThatHasChangedSinceItWasSeenStaysOpen`, and the last test of `console/test/exactly-once.js`.
