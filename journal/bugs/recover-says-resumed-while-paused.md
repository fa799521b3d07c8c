# recover-says-resumed-while-paused

**Found by** a model-run test of the operator's tools.

**How it showed.** A backup was taken during `tpay pause`. After the restore, `recover --finish` said "Payments are resumed.", and every checkout got 503.

**Cause.** An operator's pause rightly outlasts the restore's, but the command went by the restore's stage alone.

**Fix.** It reads the intake, and names what is still paused and the command that ends it.

**Cost.** None.

**Test.** `RecoverCommandTest.aPauseFromTheBackupIsNamed`.
