# backup-of-a-drill-claims-the-present

**Found by** a model-run test on real processes.

**How it showed.** A backup of a drill's nodes was restored "as of" its own time, and lacked all since the drill.

**Cause.** A backup is dated when it is taken.

**Fix.** A standby refuses a backup, like every write that it doesn't need. `restore` prints the time up to which the backup is complete, which is earlier for a cluster that hadn't resumed.

**Test.** `RouteRulesTest.aStandbyRefusesEveryWriteButThoseThatItNeeds`.
