# folders-without-logs-look-old

**Found by** a model's reading of this project's code.

**How it showed.** Two nodes of three started without `log/` and `log-summary/`. They passed for healthy disks as of their last checkpoints, so writes that the third lacked would be lost with no sign.

**Cause.** Only the summary and the later log files told recovery that something was missing.

**Fix.** With neither, each replica whose checkpoint names a place in the log counts as having lost an unknown amount. A restored folder's checkpoints name none.

**Cost.** Two such folders of three halt their shards, like two empty ones, even if the third has everything.

**Test.** `LostLogTest.twoFoldersWithoutTheirLogsDoNotPassForOldDisks`. We wrote it to fail before the fix, and it passed: the checkpoints in so short a run were from before the replicas had first caught up. It now runs until they have saved later ones.
