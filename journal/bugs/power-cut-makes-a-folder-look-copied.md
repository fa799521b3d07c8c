# power-cut-makes-a-folder-look-copied

**Found by** seed 14 of `closed-periods`, when another change had moved its timing. **Fixed.**

**How it showed.** After a power cut, a node took its own folder for a copy. A peer's disk had just been emptied, so their shard halted.

**Cause.** `LogSeal` records the inode of the log's newest file, without a sync. A recovery had deleted that file, which had no records, and the log had made another of the same name. The power cut then brought back the record of the first.

**Fix.** A recovery deletes the record before it deletes such a file. The log writes a new one when it opens its next file. It costs one deletion at such a start.

**Test.** That seed failed without the fix and passed with it. No test arranges the sequence, so a later change of timing may leave it uncovered.
