# mended-log-lets-stale-replica-lead

**Found by** a model-run test of [the mending of logs](damaged-logs-halt-needlessly.md), which caused it. It was never released.

**How it showed.** Of five replicas two were empty, two lagged, and one had the last checkouts behind a hole. One that lagged mended its log and froze. The other was elected, and confirmed checkouts were lost.

**Cause.** The damaged replica heard of the mended log, and stopped calling itself damaged. The others believed it, but still had the mended replica's report from before, and took their floors from that. Until then no log had grown without a leader.

**Fix.** At first a replica whose log was short said how far it once went, and each peer counted it as damaged until it knew of a log that went as far. That closed this case. After two more bugs the mending was undone, and that with it.

**Cost.** The shard halts, as it did before.

**Test.** None of its own, since the code is gone. `LostLogTest` and `damaged-logs` have the halt.
