# mending-replica-holds-up-a-restart

**Found by** a model-run test of 0.7.0, as a lead from reading the code. The simulation then showed it. **Fixed.**

**How it showed.** All three nodes restarted, and one had lost its index. The shard had no leader until that one had its keys again, though both of its peers were whole. With a long history that takes hours.

**Cause.** After such a restart each replica waits for a report on every peer's log, and a replica reported only once it was loaded. It also built its index in one job, so it saved no checkpoint meanwhile, and the node's log grew for all its shards.

**Fix.** A replica reports while it mends its index or history, as it already did during a replay. It has then applied less than it knows to be committed, so its report and the two checks for a fork now go by the latter.
The index is built a run at a time, and checkpoints come in between.

**Cost.** None was measured.

**Tests.** A story of `mended-files`, which finds the planted bug `mending-replica-is-silent`, and `KeyIndexTest.aLongIndexIsBuiltInSteps`. No test shows the log being trimmed during such a build.
