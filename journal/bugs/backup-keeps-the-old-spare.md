# backup-keeps-the-old-spare

**Found by** a model that read the code, and shown in the simulation. Release 0.7.0 has it.

**How it showed.** After a backup's restore, `archive keep-local` without `--spare` accepted the old cluster's spare store, which no new node had tested.

**Cause.** The restore removed the budget from the settings, and left the spare's address.

**Fix.** It removes both, so the command demands a spare and tests it. Where 0.7.0's restore has left an address, the first budget tests that. The budget still has to be set again, since it needs an archive, and the manual now says so.

**Cost.** None.

**Test.** `EitherStoreTest.aBackupsRestoreForgetsTheSpare`. No test covers an address that 0.7.0 has left.
