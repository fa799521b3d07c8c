# backup-fails-on-slow-disks

**Found by** a model-run test of the operator's tools.

**How it showed.** With every sync 400 ms slower and five checkouts a second, all 13 tries of `tpay backup` failed.

**Cause.** [The cut](../backup.md#the-cut) is four reads in turn. Each waits for up to two rounds of its slowest shard, which took 4 to 5 s in all, and the hold lasted a fixed 2 s.

**Fix.** A leader notes how long after its hold the request for its image came, also if that was too late. For the next minute its holds last twice that, and 12 s at most.
No message changes, and an image is still refused unless its hold is unbroken. A longer hold for everyone was not chosen: each backup that met a crash would have stopped completions for that long.

**Cost.** After a slow try, completions can wait for up to 12 s. Shards also lose their leaders now and then on such disks, which fails a try. On real processes the backup took about 35 s in two runs at 400 ms, and 77 s in one at 300 ms with ten checkouts a second.

**Test.** `SlowCommitsTest.aBackupBeginsWithinAFewTries`.
