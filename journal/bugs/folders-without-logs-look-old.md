# folders-without-logs-look-old

**Found by** a model's reading of this project's code.

**How it showed.** Two nodes of three started without `log/` and `log-summary/`. They passed for healthy disks as of their last checkpoints, so writes that the third lacked would be lost with no sign.

**Cause.** Only the summary and the later log files told recovery that something was missing.

**Fix.** Without a summary, each replica counts as having lost an unknown amount. A restored folder, which has none yet, is exempt. Below the level of 0.4 it takes a missing `log/` too.

The first fix asked for both folders to be gone. A model-run test of it lost checkouts with the files blank, and with only the newest log file missing.

**Cost.** Two such folders of three halt their shards, like two empty ones, even if their logs are whole or the third has everything.

**Test.** `LostLogTest.twoFoldersWithoutTheirLogsDoNotPassForOldDisks`. We wrote it to fail before the fix, and it passed: the checkpoints in so short a run were from before the replicas had first caught up. It now runs until they have saved later ones.
