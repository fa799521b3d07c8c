# console-dialog-opened-in-recovery-pays-twice

**Found by** a model-run test of the console.

**How it showed.** A dialog was opened after a restore, before the recovery had booked the lost refund or payout. Its button
paid again after the resume, with no warning.

**Cause.** The dialog read the lost history's requests only as it opened, and the console took up the new era by itself.

**Fix.** It reads them again before each request, and before it takes up an era. A new one is shown, and needs the tick.

**Cost.** One more read for each request.

**Test.** `console/test/exactly-once.js`.
