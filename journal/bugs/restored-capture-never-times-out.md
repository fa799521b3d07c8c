# restored-capture-never-times-out

**Found by** a model-run test of the fixes to restores.

**How it showed.** A hold was captured after the backup, and a capture stayed pending at the gateway. The restored order wasn't given up after its `timeout_s`.

**Cause.** `Reinstatement.captureOrUndo` noted that the capture was asked for, and left the deadline at the hold's end.

**Fix.** The deadline starts at the look-up. The first guess was that it must start at the resume, since it can pass while the operator still waits. But the capture has then been pending
for longer than `timeout_s`, so the lost cluster would have given it up too. The void still waits for the resume.

**Test.** `ResentTooSoonTest.aCaptureThatStaysPendingIsGivenUp`.
