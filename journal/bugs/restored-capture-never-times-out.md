# restored-capture-never-times-out

**Found by** a model-run test of the fixes to restores.

**How it shows.** A hold is captured after the backup, and a capture stays pending at the gateway. The restored order isn't given up after its `timeout_s`.

**Cause.** `Reinstatement.captureOrUndo` notes that the capture was asked for, and leaves the deadline at the hold's end.

**It is open,** and no fix has been tried. The deadline should start at the resume, since one that started at the look-up could pass while the operator still waits.

**Test.** `ResentTooSoonTest.aCaptureThatStaysPendingIsGivenUp` is expected to fail.
