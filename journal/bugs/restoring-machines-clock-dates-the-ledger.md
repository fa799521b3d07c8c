# restoring-machines-clock-dates-the-ledger

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** After a restore on a machine whose clock was a day ahead, new sales were dated tomorrow.

**Cause.** The restore posted the outboxes' entries at its own time, and a ledger's time never goes back.

**Fix.** It uses the time of the archive's end.

**Test.** `TroubledStoreTest.theRestoringMachinesClockDatesNothing`.
