# Fencing

**Problem.** The gateway knows nothing of terms. An owner that was frozen or cut off still has its open calls, and
would repeat them while its successor makes them too.

**Options.**

| | Cost | Outcome |
| --- | --- | --- |
| Only the shared idempotency key | none | Safe only while the gateway remembers the key. A deposed owner called it at seed 85 of `faults`. |
| A Raft round before each call | a round trip for every call and retry | Not built. It leaves the same gap between the check and the socket. |
| **The key, and a lease checked before each call** | one clock read a call; an idle shard confirms five times a second | Chosen. |

A lease lasts 600 ms from the moment that a confirmed round was *sent*. A follower helps elect nobody for 800 ms after it
last heard its leader, or after its own start. A leader that hands over ends its tenure first. Commits and reads never
use the lease. Both times were [later shortened](overlapped-rounds.md#failover), in the same ratio. The wait has since moved [from before the election to after it](early-elections.md).

**Each part removed**, with `scripts/plant-bugs.sh` on the `elections` suite. `Fence` fails a run if a node starts a
call after another was elected in a later term.

| Removed | First failing seed |
| --- | --- |
| Ending the tenure before a hand-over | 8 |
| Timing the lease from the sending, not the answer | 374 |
| The margin: a lease of 1,000 ms | 993 |
| The wait after a start | none in 2,500; 1 of the scripted `close-calls` |
| Not standing within a lease that one has renewed | none in 2,500; 1 of `close-calls` |

**On real processes.** `FailingNodeIT` freezes an owner with 210 open calls while its retries fall due, lets the others
finish them, turns the gateway's key check off, and wakes it. On a busy, shared machine:

| | Calls after waking, in three runs |
| --- | --- |
| With the lease | 0, 0, 0 |
| With the lease check removed | 0, 16, 1 |

Those runs stopped counting too early. [The review](review.md) has the figures of the test as it is now.

**Wrong guesses.** We expected hundreds without the lease, and the first test measured 0 in all seven such runs. Timers
run in order of their deadlines, and MicroRaft's heartbeat task, due within 125 ms of the freeze, deposes the leader.
Only calls due before it can leave, and that test froze the node between two waves of retries. So the lease closes a
window of about a tenth of a second. At 100,000 calls a second that is still thousands of calls.

That test also turned the key check off from the start, and one run ended with a checkout compensated for a declined
capture. The likely cause is a request that had left before the freeze, and that the successor then repeated. No fence can
recall a request, which is why the key stays.
