# unfinished-replica-logs-damage

**Found by** a model's reading of this project's code.

**How it showed.** A node that was killed while it made a replica logged `has no intact checkpoint` at its next start, and counted damage, which raises an alert. Nothing was damaged.

**Cause.** A new replica gets its folder and history before its first checkpoint.

**Fix.** A folder that has no checkpoint file, and that the log's summary doesn't know, starts empty in silence.

**Cost.** None.

**Test.** `LostLogTest.aReplicaThatWasBeingMadeIsNotDamaged`.
