# halt-names-every-replica

**Found by** a model that worked on this project, as a lead. The test below confirmed it.

**How it showed.** The log of a halted shard said that two of its replicas had lost their data, and listed all three. The runbook then asks for one of the lost folders, so the operator had to guess whose.

**Cause.** `Halt` printed the shard's assignments, since `RestartRule` kept only how many replicas counted as damaged. It also said "two" when all three were.

**Fix.** The line counts and names just the nodes that lost data, and is logged again if they change.

**Cost.** None.

**Test.** `HaltLogTest`.
