# mended-log-lets-stale-replica-lead

**Found by** a model-run test of [the mending of logs](damaged-logs-halt-needlessly.md), which caused it. It was never released.

**How it showed.** Of five replicas two were empty, two lagged, and one had the last checkouts behind a hole. One that lagged mended its log and froze. The other was elected, and confirmed checkouts were lost.

**Cause.** The damaged replica heard of the mended log, and stopped calling itself damaged. The others believed it, but still had the mended replica's report from before, and took their floors from that. Until then no log had grown without a leader.

**Fix.** A replica whose log is short says how far it once went. Each peer counts it as damaged until that peer itself knows of a log that goes as far.

**Cost.** One more message between replicas, from the level of 0.4 on.

**Test.** `RestartRuleTest.aShortLogCountsAsDamagedUntilItsCoverIsHeardOfHere`.
