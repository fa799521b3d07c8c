# open-scheduled-run-is-searched-twice

**Found by** the simulation, when a change elsewhere moved a backup into a scheduled run. **Fixed.**

**How it showed.** After a restore, the payouts of that run were searched for twice, and once out of turn. It cost only requests.

**Cause.** `LostRuns` took it both as a run that was open in the backup, and as its schedule's earliest time.

**Fix.** Such a run gets a search of its own only once its schedule is stopped.

**Test.** `LostScheduleTest.eachTimeSinceTheBackupIsSearchedForOnceForEachSellerAndTheLatestFirst`.
