# holds-refused-after-restore

**Found by** a model's reading of this project's manual and journal.

**How it showed.** Until `--finish`, a hold's capture or cancel got 503 for 65 s after each change of leader.

**Cause.** Each leader timed the wait for the lost cluster's last request on its own.

**Fix.** The first to finish it saves that in the settings, under the cluster's id. The first call on a hold of the backup still gets one 503 while its record is read.

**Test.** `RecoveryTest.aNewLeaderDoesNotWaitAgain`.
