# recover-gives-up-during-look-up

**Found by** a model-run test of the fixes to restores.

**How it showed.** A checkout that awaited its look-up had a lost refund. `recover` exited 3 after 20 s, where the manual says that it waits.

**Cause.** The command booked once before its wait, and that booking gets 503 until the look-up is done.

**Fix.** That of [recover-counts-no-booking](recover-counts-no-booking.md): it books only after the wait.

**Test.** `RecoverCommandTest`.
