# leader-bug-stops-node

**Found by** a model's reading of the code, after [the same fault in `apply`](bad-command-stops-every-replica.md) was fixed.

**How it showed.** An exception in a leader's own work stopped its node, with all its other shards. That work is admitting a command, answering a query, the tick, the start and end of a term, and every timer and answer that those ask for.
The router sends a request again to the next leader, so one request that met a bug could stop every replica's node in turn.

**Cause.** Only the state machine's code was contained. Everything else reached the reactor's last handler, which stops the process because memory and disk may disagree. But a leader's work changes only its own memory, and the next leader builds that anew.

**Fix.** Each reactor has a `Bulkhead`.

| What throws | What happens |
| --- | --- |
| A command's admission, or a query | That request gets 503. The leader steps down once it has led for 10 s, which frees any room that the request took |
| The tick, or a task that is tied to the term | The leader loses its lease at once, gets no more work, and hands over at its next tick |
| Any other timer of a leader, or an answer from a gateway, a webhook or a shard | The same for every leader on that reactor, since the gateway's queues serve them all |
| The start of a term | The replica halts, since what was half started can't be ended |

A leader that has met a bug briefs no successor, because its word that a call was never sent might be wrong. Raft, storage, membership and the answers of the directory still stop the node, and so does a full heap.

| Considered | Verdict |
| --- | --- |
| Stepping down at once for a request too | A client that repeats the request would keep the shard without a leader |
| Halting the replica for every failure | A bug that depends on the state would halt all three within a second. With hand-overs the shard goes on between them |
| A guard at each of some 25 timers and callbacks | It names the shard, but the next one to be written would lack it |
| Keeping the failed leader's role until the hand-over | Built first. Its proposals were dropped while it still heard of commits, and 6 seeds of 16 halted a replica on an invariant |

**Test.** `FailingLeaderTest`, and the suite `leader-bugs`, which throws in the middle of real work under payment traffic, with every check.
