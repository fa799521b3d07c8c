# both-namesakes-stop

**Found by** the simulation: seed 131 of `faults`. **Fixed.**

**How it showed.** Two live processes had one name. After the cuts healed, both stopped within 123 ms, each saying that another live node had its name. The cluster was left a node short. No data was lost.

**Cause.** `Rivalry` stopped a process at its third lost claim on any one shard. On each shard the two lose by turns, but the shards' turns are independent. One process lost first on shards 0 and 3, and the other on shards 1 and 2, so each reached the limit.

**Fix.** Only the node's first shard stops it at the third loss, and the two can't both be ahead there. The other shards stop it at the sixth, which ends a contest that the first shard has no part in.
Both could still stop if the first shard's contest ran at half the pace of another's, and both limits were reached within one turn.

**Tests.** `faults`, `namesakes` and `five-namesakes` fail if no process keeps the name.
