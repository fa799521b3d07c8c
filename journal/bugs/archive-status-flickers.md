# archive-status-flickers

**Found by** `UpIT`, which failed now and then. **Fixed.**

**How it showed.** `archive status` exited 1 on a healthy cluster: "The archive is on, and 0 ms behind. 1 shards have yet to report that they are stored." Nothing was at risk.

**Cause.** A restore goes by the stored placement, so the archive protects the cluster only once a placement that says "complete" is stored. Nothing recorded that fact. The command inferred it from every leader having stored something in its term,
which is false again after each change of leader. Leaders move to their places for some seconds after a start.

**Fix.** The fact is a stage. The directory's leader goes from `CLOSED` to `ON` when it has stored the placement, and the state depends on no leader after that. `up` also waits for an archive that an interrupted run left half-made.

**Test.** `ArchiveStateTest`.
